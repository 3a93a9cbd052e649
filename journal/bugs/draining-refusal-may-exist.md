# A draining node's 503 lacked `X-Request-May-Exist`

- **Found by** an independent tester (a model).
- **Cause.** The node refused before it looked the key up. The API's own 503s for a keyed prompt, such as
  `model_retiring`, had the same gap if a group was silent.
- **Fix.** A draining node looks the key up for at most 0.5 s, and sets the header unless the key is absent. The API's 503s set it for every
  keyed prompt.
- **Rejected.** Always setting it on `draining` makes the clients turn the next node's 429 into a 503.
- **Test.** `test_draining_node_tells_whether_the_key_may_exist`.
- **Cost.** One round trip before that refusal.

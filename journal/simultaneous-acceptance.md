# One idempotency key became two requests on eight entry nodes

- **Found by:** An independent tester (a model).
- **Symptom:** A cancel or DELETE ended only one of them.
- **Cause:** Each acceptor chose random holders, and a driver ended its request without a lookup.
- **Fix:** Resume, cancel and DELETE always look up, and merge the holders. After its write, an acceptor of an
  idempotent request looks up again, so one of two finds the other.
- **Test:** `test_one_id_that_two_of_eight_nodes_accept_at_once_ends_on_both`
- **Cost:** One more lookup for each idempotent request, in the background.

# Unused tokens were refunded twice

- **Found by:** An independent tester (a model).
- **Symptom:** A key that cancelled its requests on other nodes used five times its limit.
- **Cause:** Each node that reported an outcome refunded it. After a first fix, a peer's unused tokens were still
  refunded both when it fell silent and, after its return, when the request ended.
- **Fix:** Only the node that charged a request refunds it. A peer's first report after a silence charges its unused
  tokens again.
- **Test:** `test_request_that_two_nodes_end_is_refunded_once`, `test_peer_that_was_silent_is_not_refunded_twice`
- **Cost:** None.

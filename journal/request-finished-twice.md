# A request was counted twice

- **Found by:** An independent tester (a model).
- **Symptom:** Over relay links, 25 of 40 requests whose cancel raced with their end logged `request_finished` twice.
- **Cause:** A node reported its outcome when it won on two stores, and a higher one could win there later.
- **Fix:** Each outcome has a random `outcome_id`, which its tombstone keeps. The node that created it reports the
  request when it sees that id become final.
- **Test:** `test_racing_cancels_reads_and_drivers_reach_one_outcome`
- **Cost:** If that node dies between its proposal and the decision, the request is not counted.

An independent tester (a model) found a remainder. Two nodes that accepted one idempotency key both used ballot 0 if the
answer ended before its acceptance. A decision now waits for the acceptor's second lookup:
`test_one_id_that_ends_on_two_nodes_before_its_acceptance_is_counted_once`.

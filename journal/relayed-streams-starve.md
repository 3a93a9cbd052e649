# Streams starved when their entry node lost its route to the stages

- **Found by:** An independent tester (a model).
- **Symptom:** 8 of 16 attached streams were silent for over 30 s.
- **Cause:** The holder that took a request over had no client of its own, so it parked the request.
- **Fix:** Another driver's heartbeat with `has_client` grants priority, and has no effect on which driver yields. A
  stalled driver also follows the stall timer of one that advances.
- **Test:** `test_streams_of_a_node_that_reaches_no_stage_keep_their_priority_at_the_next_driver`
- **Cost:** None.

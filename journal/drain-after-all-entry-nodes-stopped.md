# A stage's drain never ended after the entry nodes had stopped

- **Found by:** An independent tester (a model).
- **Symptom:** An entry node stopped with a request, another completed it, and the others stopped within 10 s. The drain of
  the last pipeline then waited without end.
- **Cause:** The [wait for a takeover](drain-during-a-takeover.md) restarted whenever no entry node replied.
- **Fix:** It no longer restarts once all entry nodes but one have counted no request.
- **Test:** `test_drain_ends_if_the_entry_nodes_stop_after_they_completed_a_released_request`
- **What remains:** If two stopped before that count, they may be a request's only holders, so the drain waits for an entry node.

# Draining all entry nodes stranded a request without a client

- **Found by:** An independent tester (a model).
- **Symptom:** The last node could not record the outcome alone, so the request never expired and its drain never ended.
- **Cause:** The last store but one stayed only for streams with a client.
- **Fix:** `stagewire drain` waits for every unfinished request if fewer than two stores would remain.
- **Test:** `test_drain_commands_of_all_stores_let_a_request_without_a_client_finish`
- **Cost:** That drain lasts as long as those requests. If all drains begin within one round trip, no node runs them, and
  each drain asks for another entry node.

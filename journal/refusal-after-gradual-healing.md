# An entry node that returned from isolation failed the others' queued requests

- **Found by:** An independent tester (a model).
- **Symptom:** An idle entry node was cut off for 75 s, and reached the stages 4 s before the other entry nodes. All 24 requests that
  were queued without a client on the healthy side then ended with `stage_unavailable`.
- **Cause:** The node had taken them over, and counted its isolation as their stall. Only the real driver's heartbeat corrects that
  timer, but that driver yielded first. A status read on the node could also decide while only a third holder answered.
- **Fix:** A driver that reaches a pipeline does not yield to one with a longer stall. A holder passes the shorter timer on, both to the
  other driver and in lookups that the real driver does not answer.
- **Test:** `test_queued_requests_survive_links_that_return_in_any_order`. With 40 seeds, 16 of 80 cases failed before, and none after.
- **Cost:** One more field in a lookup's reply. Two drivers may coexist for one more heartbeat.

# An entry node that returned from isolation failed the others' queued requests

- **Found by:** An independent tester (a model).
- **Symptom:** An idle entry node was cut off for 75 s, and reached the stages 4 s before the other entry nodes. All 24 requests that
  were queued without a client on the healthy side then ended with `stage_unavailable`.
- **Cause:** The node had taken them over, counted its isolation as their stall, and deferred the refusal while a holder was silent.
  Gossip from the stages that the holder was alive ended that deferral before the holder answered. The simulator showed two twins: the
  real driver could yield before its heartbeat had corrected the timer, and a status read could decide while only a third holder answered.
- **Fix:** A holder is cut off until it answers. A driver that reaches a pipeline does not yield to one with a longer stall. A holder
  passes the shorter timer on, both to the other driver and in lookups that the real driver does not answer.
- **Wrong guess:** That the twins were the cause. With only those fixed, 7 of 8 runs on real processes still failed; now 0 of 4 do.
- **Test:** tests/entry/test_gradual_healing.py
- **Cost:** One more field in a lookup's reply. Two drivers may coexist for one more heartbeat.

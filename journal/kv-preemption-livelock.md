# Streams beyond the KV capacity preempted each other after every token

- **Found by:** An independent tester (a model).
- **Symptom:** After a pipeline was lost, 0 of 2 streams completed in 120 s, with 10 preemptions.
- **Cause:** A stream could preempt after waiting 10 s, which the other's replay had always used up.
- **Fix:** An attempt decodes for twice the time of its fetch and replay before it can be preempted. Both complete in 53
  s.
- **Test:** `test_streams_beyond_the_kv_capacity_complete`
- **Cost:** A waiting stream's pause can be longer.
- **Turns that could be in time were late:** A pause was four replays long, so it exceeded 30 s for replays of over 7.5 s.
  An attempt now yields after half of its replay time or more, at the last moment at which the other can be in time. That
  covers two streams with replays of up to 11 s (`test_two_streams_take_turns_in_time_if_their_replays_allow_it`). They
  finish later, because they replay more often.
- **Rejected:** Yielding after a quarter. It kept pauses under 30 s for replays of 13 s (that test's last case, now expected to
  fail), but left so little time for decoding that the two streams above needed 111 s.
- **What remains:** With room for one of N streams whose replay takes R, each pause includes N replays, so no schedule is in
  time if N x R exceeds 30 s. That is so in `test_streams_beyond_the_kv_capacity_resume_in_time` (expected to fail), where R
  grows from 14 to 18 s. Only the longest wait is considered, so three or more streams can also be late below that bound.

## Many streams took turns with no margin

- **Symptom:** One of two full pipelines was lost, and streams paused for 29.5 s.
- **Cause:** After 10 s, all waiting streams took their turns together. The last then waited for all the others' replays.
- **Fix:** A stream yields only when the other's replay can start, and the turns begin once the wait plus all waiting replays
  exceeds 20 s. In `tests/pipeline/test_kv_turns.py`, the longest pause fell from 24.4 to 16.0 s. On real processes, in one run each, it
  fell from 29.5 to 18.2 s for interactive streams, and from 28.4 to 25.3 s for batch.
- **Cost:** More turns: 77 instead of 55, and the last stream finished after 119 s instead of 102.

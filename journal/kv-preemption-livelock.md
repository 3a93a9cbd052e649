# Streams beyond the KV capacity preempted each other after every token

- **Found by:** An independent tester (a model).
- **Symptom:** After a pipeline was lost, 0 of 2 streams completed in 120 s, with 10 preemptions.
- **Cause:** A stream could preempt after waiting 10 s, which the other's replay had always used up.
- **Fix:** An attempt decodes for twice the time of its fetch and replay before it can be preempted. Both complete in 53
  s.
- **Test:** `test_streams_beyond_the_kv_capacity_complete`
- **Cost:** A waiting stream's pause can be longer.
- **What remains:** That pause can exceed 30 s (`test_streams_beyond_the_kv_capacity_resume_in_time`, expected to fail).
  With room for one of N streams, each pause includes N replays: 25 s for two of 12 s, which leaves a sixth of the time
  for decoding, and 37 s for three. No schedule keeps the promise in general.

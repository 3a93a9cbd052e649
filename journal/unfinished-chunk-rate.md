# An almost idle pipeline refused a prompt that "would wait 822.2 s"

- **Found by:** An independent tester (a model), once. Reproduced in the simulator and on real processes.
- **Symptom:** At the start of a backlog, the time for one position read 0.2 s instead of 1 ms, and a prompt got 429.
- **Cause:** If no chunk finished between two heartbeats, the achieved rate charged that whole interval to one position.
- **Open.** A candidate fix makes `CostTracker.record_prefill` divide by at least the positions of the oldest bulk chunk in
  `MicroBatcher.in_flight`. On real processes it cut the refusals from 7 of 17 to 0. It is not applied, because the simulated
  load tests have not finished with it.
- **Test:** `tests/pipeline/test_prefill_rate.py`, expected to fail.

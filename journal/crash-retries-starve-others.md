# A request that crashed the only pipeline failed all other requests

- **Found by:** The project's own tests, in the simulator. Reproduced on real processes.
- **Symptom:** With a stage that restarted after 25 s or more, the other streams ended with `stage_unavailable`. With 10 s,
  they paused for 40 s.
- **Cause:** After each restart the fatal prompt ran at once, while the streams were still fetching their KV blocks.
- **Fix:** After an outage, requests start in the order of their crash counts, and streams before prompts at an equal count.
  Each rank waits 0.5 s longer, or up to 2 s while inputs queue. A stream's first crash delays nothing. The wait is no stall.
- **Test:** `test_streams_advance_between_the_crashes_of_their_only_pipeline`
- **Cost:** After an outage of over 4 s, a prompt that was being computed starts 0.5 to 2 s later, and up to 10 s later
  after three crashes.
- **What remains:** Prompts that shared the first crash have the same rank, and share the second. So does a stream whose
  fetch or replay takes over 2 s.

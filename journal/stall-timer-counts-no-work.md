# A request without progress was never refused

- **Found by:** The project's own records. An independent tester (a model) found the blocked path.
- **Symptom:** No token and no error for 14 minutes when stage 0 could not reach a later stage, and none in 120 s when
  the stages restarted every 9 s under a prompt of 12 s.
- **Cause:** The stall timer stopped whenever the attempt's pipeline returned heartbeats.
- **Fix:** Stage 0 reports the attempts for which, and ahead of which, nothing is computed or fetched, and their time
  counts. So does the time of an attempt whose successor starts no later than it did, up to a quarter of the timeout,
  and except for the first fault. This time triggers no takeover, because another entry node would meet the same
  pipeline. The restarting stages now give `stage_unavailable` after 73 s.
- **Test:** `tests/pipeline/test_progress.py`
- **Cost:** One more message for each attempt. A fetch waits at most 10 s for a silent source.
- **Wrong guess:** Planned moves counted too at first. After an outage of 40 s, a prompt that moved between queues then
  failed just before its turn.

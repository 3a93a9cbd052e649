# The test of a late replacement failed on saturated cores

- **Found by:** The project's CI.
- **Symptom:** `test_streams_resume_within_5_seconds_of_a_replacement_that_joins_40_seconds_late[prefill]` took 6.35 s.
- **Cause:** Its logs show the new epoch after 0.9 s, and every interrupted stream resuming within 1.3 s. Four prompts still
  needed their prefill, which ran at about 900 positions/s, because seven other clusters shared the machine (load average 45).
- **Fix:** `.ci/run` gives that file a phase of its own. The test's limits and workload are unchanged.
- **Cost:** About a minute of CI.

# Open: a run of 64 stages on one core slowed down sixfold

- **Found by:** `test_8_pipelines_on_one_core_accept_only_prompts_that_start_in_time`, once, on commit 0e92872.
- **Symptom:** The cluster made 10 tokens/s instead of about 60, and a first token took 59 s. All 16 accepted streams completed
  with the right text. No node was declared dead, and no request was taken over or restarted.
- **Cause:** Unknown. The run did not record whether anything else used that core. Six further runs of that commit passed, with
  longest first tokens of 16 to 25 s, as did six of ac5511a, with 15 to 20 s. Those runs do not rule out a regression.
- **Fix:** None.
- **Test:** Its limits on time are unchanged, and expected to fail now and then. An incomplete or wrong stream still fails it.

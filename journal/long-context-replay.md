# A long context whose KV blocks are all lost needs over 30 s (open)

- **Found by:** The project's own records.
- **Symptom:** Two streams of 28,000 tokens resumed 56 s after a stage and the holder of its copies were killed
  together.
- **Cause:** The next token depends on the KV row of every earlier position. 56,000 positions at 0.8 ms are 45 s of one
  stage's device, in any order.
- **Fix:** None is possible once every copy is lost. Any number of copies can be, and a limit on the context would
  refuse prompts that an idle cluster serves. The cases in which a copy could have survived are
  [fixed](kv-copies-unused.md), and an advancing replay is not refused.
- **Test:** `test_long_context_resumes_in_time_after_all_of_its_blocks_are_lost`, expected to fail.

# Transient forward errors failed a request that advanced

- **Found by:** An independent tester (a model).
- **Symptom:** With errors in 1% of the passes, a prompt of 16,000 tokens ended with `generation_failed`.
- **Cause:** Failures were summed until the next token, and the second discarded all progress by bypassing the cache.
- **Fix:** A stage reports the positions of the failed pass. Only consecutive failures at one position count, and the
  third bypasses the cache. Twenty failures without progress also end a request.
- **Test:** `test_long_prompt_survives_errors_at_random_positions`
- **Cost:** None.

# The prefix cache confirmed an expired prompt

- **Found by:** An independent tester (a model).
- **Symptom:** 62 s after a `store: false` request, its DELETE was 404, but the same key and `user` still got 96 cached
  tokens for its prompt. They now get 0.
- **Cause:** Only a DELETE affected the cache. KV blocks were found until they were evicted.
- **Fix:** Each attempt and each standby copy carries its request's lifetime. A stage lets other requests find a block
  only until the last request that used it has expired. An unfinished request still finds the blocks that it retains.
- **Test:** tests/pipeline/test_cache_expiry.py
- **Cost:** A `store: false` conversation that pauses for over 60 s is prefilled again, and so is any other after
  `retention_s`. Two messages have one more field. Expired blocks stay in memory until they are evicted.
- **Rejected:** Retiring the namespace at each expiry, which would cost an active `store: false` conversation its whole
  cache once a minute.

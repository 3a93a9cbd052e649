# A `store: false` request that waited for 120 s replayed blocks that were in memory

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** Its client returned after 130 s, and waited 43 s for the next token, with no fault.
- **Cause:** Its blocks had [expired for other requests](expired-prompt-cache.md). After the retention of 120 s, the stage
  no longer knew whose they were.
- **Fix:** A block remembers the unfinished requests whose retention timed out, and those still find it. It is evicted as
  before.
- **Test:** `test_requests_that_wait_longer_than_the_retention_still_find_their_expired_blocks`
- **Cost:** 8 bytes for each block, and the ids of up to 128 such requests.

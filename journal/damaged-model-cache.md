# Damaged cached files changed answers

- **Found by:** An independent tester (a model).
- **Symptom:** With 1 MiB of zeros in its weights, a stage joined and changed the text. After a power loss left empty
  files, a node never started again.
- **Cause:** The commit was the identity, and the cache was trusted.
- **Fix:** Every Hub file is compared with its ETag, a SHA-256 or a Git blob id, and downloaded again if it differs. The
  ETag comes from the cache's link, a record or the Hub. The model API's checksums were the first choice, but a mirror
  omitted them.
- **Test:** `test_damaged_cached_file_is_refused_offline_and_downloaded_again_online`
- **Cost:** Each load hashes the stage's shards.
- **Later:** [Copied caches](copied-model-cache.md).

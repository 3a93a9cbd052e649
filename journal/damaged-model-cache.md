# Damaged cached files changed answers

- **Found by:** An independent tester (a model).
- **Symptom:** With 1 MiB of zeros in its weights, a stage joined and changed the text. After a power loss left empty
  files, a node never started again.
- **Cause:** The commit was the identity, and the cache was trusted.
- **Fix:** Every Hub file is compared with its ETag, a SHA-256 or a Git blob id, and downloaded again if it differs. The
  ETag comes from the cache's link, a record or the Hub. The model API's checksums were the first choice, but a mirror
  omitted them.
- **Test:** `test_damaged_cached_file_is_refused_offline_and_downloaded_again_online`
- **Cost:** Each load hashed the stage's shards, until [checksums of chunks](weight-loading.md) replaced that.
- **Later:** [Copied caches](copied-model-cache.md).

## A rate limit ended a node

- **Symptom:** One 429 at the lookup ended a node with an empty cache. With a cache that had only the tokenizer, the
  node took that for the repository, and reported "has no model.safetensors" for ever.
- **Cause:** Every failure of the lookup counted as being offline, and a cache's listing counted as the Hub's.
- **Fix:** One retry loop around the lookup and around each file, for 408, 429 and 5xx. A cache's listing is marked as
  partial, and a missing file that a load needs makes the node ask again. That includes `tokenizer.json`, without which
  the last stage had no grammars under an unchanged fingerprint. A recorded commit id is not looked up again.
- **Not chosen:** The library's own retries cover downloads only, five times, without jitter or a message, so a response
  hook ends them. A time limit would only turn the wait into a restart, which sends more requests.
- **Not tested:** Downloads through Xet, whose client has its own retries. A stage repeats a failed load.
- **Tests:** `tests/model/llama/test_hub_retries.py`

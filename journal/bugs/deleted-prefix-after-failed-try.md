# A deleted prompt stayed in the prefix cache if an earlier try of its key had failed

**Found by** an independent tester (a model), in the fix of [deleted-prefix-after-retry](deleted-prefix-after-retry.md). After the DELETE, a
new request had `cached_tokens` 384 of 400.

**Cause.** A try computes its prompt in the scope's namespace while it is being written. That write failed in a partition, and the retry got
a private namespace. So no record named the namespace that had the blocks.

**Fix.** A record keeps its scope. The DELETE of a keyed request with a private namespace retires the scope's current namespace.

**Test.** `test_delete_of_a_private_retry_retires_the_namespace_of_its_failed_try` in `tests/api/test_cache_privacy.py`.

**Cost.** Such a DELETE needs one more read, and drops the scope's cached prefixes as any other does.

# A deleted prompt stayed in the prefix cache after a retry

- **Found by** an independent tester (a model), and the project's own records.
- **Symptom.** After a DELETE with 200, a new request had `cached_tokens` 96: after the heal if the retry had continued
  without a majority, and on the other side if the key had run on both.
- **Cause.** The retry's own record, with another namespace, was stored with the outcome. And each run of a key had a
  shared namespace that only its own side could retire. The erasure of a duplicate retired none, and waited for every
  group of the shard.
- **Fix.** A driver adopts the stored record. A retry without a majority, and a run that may be a second one, have a private
  namespace, and the DELETE of such a run gets 503 until the other is erased or excluded. Every erasure retires its
  namespace, and a blocked third group delays none.
- **Rejected.** Only a private namespace on the minority leaves the majority's run cached after the minority's DELETE.
  Only a 503 would refuse every DELETE while two nodes are down.
- **Tests.** The last three of `tests/entry/test_unknown_keys.py`.
- **Cost.** While a group has no majority, best-effort prompts of its shard use no prefix cache, and cannot be deleted if they
  have a `user` or another cache scope.

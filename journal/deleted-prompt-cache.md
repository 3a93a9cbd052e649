# The prefix cache confirmed a deleted prompt

- **Found by:** The project's own records.
- **Symptom:** After DELETE, the same prompt still had 96 cached tokens.
- **Cause:** A DELETE did not affect the cache namespace.
- **Fix:** The namespace contains a generation, which a DELETE raises on all reachable entry nodes before it writes its
  tombstone. It also contains the oldest entry node's id, so that none recurs after all have stopped.
- **Test:** tests/api/test_cache_privacy.py
- **Cost:** A DELETE takes one more round trip, or 1 s beside a silent entry node, and costs its user or salt all cached
  prefixes. The blocks stay in the stages' memory until they are evicted.
- **Rejected:** Telling every stage to drop the blocks: that is 480 calls for each DELETE, a stage can miss one, and
  copies may be in flight.
- **See also:** [missed-delete-cache.md](missed-delete-cache.md).

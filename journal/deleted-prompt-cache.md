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
- **What remains:** Generations are only in memory. A node that missed the DELETE brings the old namespace back if all
  others restart together before it returns (`test_deleted_namespace_does_not_recur_from_a_node_that_missed_the_delete`,
  xfail). Writing the generations to disk with the tombstone would close that, and has not been tried.

# The first prompt after a partition found a deleted prefix

- **Found by:** An independent tester (a model).
- **Symptom:** After 2 of 6 partitions, the first prompt on the node that had missed a DELETE had the deleted prompt's cached tokens.
- **Cause:** The node reached a second store up to 1 s before the next report of cache generations.
- **Fix:** A node with no current report from any peer gives each request its own namespace.
- **Test:** `test_deleted_namespace_is_not_assigned_directly_after_a_partition`
- **Cost:** Those requests use no cached prefix, and leave none for a next turn.
- **Open:** That second remains after a partition of under 3 s or a pause, and if several nodes were cut off together (the same
  test, marked `xfail`). Closing it needs a round trip to the other entry nodes before every prefill.

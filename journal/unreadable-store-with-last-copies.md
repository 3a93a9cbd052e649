# The drain of a node with a hung disk succeeded although it had the last copies

- **Found by:** The simulator, with seed 910384.
- **Symptom:** One of two entry nodes was drained, the other's disk hung, and two new nodes started. `stagewire drain` then
  reported success for the hung node, and no running node had its requests.
- **Cause:** An unreadable store relies on its peers' repairs, which assumes a second copy of each request. Empty stores
  have trivially finished theirs.
- **Fix:** For each holder that has left the roster, the store must have seen its rows replicated since, or that holder drain
  beside a third store.
- **Test:** `test_unreadable_store_drains_after_another_drain_only_if_that_left_a_second_copy`
- **Cost:** If another holder crashes for good while a disk is unreadable, that node's drain waits for the disk.

# Draining the last stores revived a request that a crashed one still had

- **Found by:** The simulator, with seed 921003.
- **Symptom:** A request was deleted while one holder was down. The other two were drained, and the first returned with it.
- **Cause:** The last active store treated its tombstones as obsolete, although a store was lost.
- **Fix:** It waits for another store while one is lost.
- **Test:** `test_last_store_hands_over_a_tombstone_that_a_lost_store_needs`
- **Cost:** [The last drain can wait for 7 days](last-drain-waited-for-a-lost-store.md).

# Draining the last stores revived a request that a crashed one still had

- **Found by:** The simulator, with seed 921003.
- **Symptom:** A request was deleted while one holder was down. The other two were drained, and the first returned with it.
- **Cause:** The last active store treated its tombstones as obsolete, although a store was lost.
- **Fix:** It waits for another store while one is lost.
- **Test:** `test_last_store_hands_over_a_tombstone_that_a_lost_store_needs`
- **Cost:** After a crash, the drain of a cluster's last entry node can wait for up to 7 days, even if that node missed no tombstone,
  as a tester (a model) showed. SIGTERM still stops it.

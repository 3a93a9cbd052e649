# A node with a hung disk did not drain after an earlier crash

- **Found by:** An independent tester (a model).
- **Symptom:** `stagewire drain` waited for as long as another store was lost, which is an hour, or 7 days with two. It
  named no remedy.
- **Cause:** Such a node relies on its peers' repairs, which miss a request that it shares with a lost store alone. It
  assumed that of every lost store.
- **Fix:** It remembers the lost stores since whose loss all of its rows have had a second copy. The message says what
  to do.
- **Test:** `test_unreadable_store_drains_beside_a_store_that_was_lost_earlier`,
  `test_unreadable_store_does_not_drain_with_the_last_copy_of_a_dead_store`
- **Cost:** None.

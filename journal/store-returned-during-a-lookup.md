# A node served a deleted answer while its partition healed

- **Found by:** An independent tester (a model).
- **Symptom:** For one second, 19 of 100 reads after an acknowledged DELETE got the text.
- **Cause:** A lookup counted the stores that were active at its start, and those that were lost at its end. One that gossip
  made active in between was in neither set, so the node did not count as alone.
- **Fix:** It counts the currently active stores too.
- **Test:** `test_lost_store_that_becomes_active_during_a_lookup_does_not_expose_a_deleted_answer`
- **Cost:** Those reads get 503.

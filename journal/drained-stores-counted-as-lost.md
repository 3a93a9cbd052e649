# Two entry nodes that drained together counted as crashed

- **Found by:** An independent tester (a model).
- **Symptom:** The third node answered 503 for its own requests, and after their replacement for unknown ids.
- **Cause:** A drain that left fewer than two copies marked its store as lost, to prevent a 404 while the last holder is
  silent. Two lost stores may be alive across a partition.
- **Fix:** A complete `stagewire drain` retires a synced store. [Another rule](last-copy-on-a-silent-store.md) prevents
  that 404.
- **Test:** `test_two_stores_that_drain_together_are_not_lost`
- **Cost:** None.
- **Wrong guesses:** It first retired the store also while a third one was absent. A tester (a model) showed that this one
  then denied or served requests alone, so the store stays lost in that case
  (`test_store_that_missed_a_drain_and_a_delete_does_not_serve_alone`).

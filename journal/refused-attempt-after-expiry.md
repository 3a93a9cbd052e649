# A refused attempt revived an expired request

- **Found by:** An independent tester (a model).
- **Symptom:** A cut-off entry node whose clock was 15 s ahead recorded idempotent prompts alone. Their retries completed
  elsewhere and expired. After the partition, up to 7 of 20 ran again, and were `completed` instead of 404.
- **Cause:** Two wall clocks made the attempt look like a later request with the same id, which outranks an expiry's tombstone.
- **Fix:** A copy that no two stores are known to have recorded is not fetched over a tombstone, and an isolated node does not
  run it. If it has no driver and all of its holders answer, a lookup that also finds a tombstone erases it.
- **Test:** `test_refused_attempt_on_a_clock_that_is_ahead_does_not_revive_an_expired_request`
- **Cost:** Such an id is 503 while an active store is silent.
- **Wrong guess:** The merge cannot apply this rule, because the row of an accepted request may list only its own store.

# A key at its limit reserved capacity

- **Found by:** An independent tester (a model).
- **Symptom:** Another key got 429 on an idle cluster.
- **Cause:** The quota was checked after the reservation.
- **Fix:** It is checked first.
- **Test:** `test_submissions_beyond_the_limit_of_a_key_reserve_no_capacity`
- **Cost:** None.

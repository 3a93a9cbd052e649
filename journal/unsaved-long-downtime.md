# A delete on a full disk expired the answers from before a long downtime

- **Found by:** An independent tester (a model), by reading the code.
- **Symptom:** Shown in a unit test only: the store's answers were gone at its next start.
- **Cause:** The full disk had not saved the downtime. The tombstone's later time then counted as run time.
- **Fix:** The first write after a long downtime saves the clock in the same transaction.
- **Test:** `test_delete_on_a_full_disk_after_a_long_downtime_does_not_expire_other_answers`
- **Cost:** None.

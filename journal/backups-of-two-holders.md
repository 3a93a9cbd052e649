# Backups of two of three holders brought an expired answer back

- **Found by:** An independent tester (a model).
- **Symptom:** An answer had expired on all holders. Two were restored from backups 3 hours later, and it was
  `completed` again.
- **Cause:** Only a store in `recorded_on` can deny an answer, since another may never have fetched it. A holder that a
  repair added was not listed there.
- **Fix:** Each store saves how far its peers have acknowledged its feed. After a long downtime, a holder that had
  acknowledged the row counts as having recorded it.
- **Test:** `test_backups_of_the_first_two_holders_do_not_restore_an_expired_answer`
- **Cost:** One more metadata write a second under load.
- **What stays:** Backups from before the third holder had the answer are backups of all its holders, which restore it
  by design.

# After a long outage, one restored backup made the intact disks erase their answers

- **Found by:** An independent tester (a model).
- **Symptom:** All entry nodes were down for 3 hours, and one was restored from a backup. The 12 answers that were later than
  the backup became 404, although two disks had them.
- **Cause:** A holder that had recorded a request and lacked it counted as having erased it. A backup has the same store id.
- **Fix:** A lookup reply has the times of the store's last long downtime, which for a backup starts when it was made. A disk
  that stopped before the request could expire has not erased it, and a delete would have left a tombstone. Beyond 7 days,
  for `store: false`, and once it has run for `retention_s` again, the disk must have stopped before the outcome.
- **Test:** tests/entry/test_restored_holder.py
- **Cost:** One more field in a lookup reply. The rule compares two nodes' wall clocks from before the downtime, and tolerates
  a difference of `retention_s`, or none in the last three cases. It can only prevent an erasure.
- **Wrong guesses:** Ignoring every denial would let old backups [bring expired answers back](backups-of-two-holders.md).
  Two downtimes in quick succession first counted as one for every request. A tester (a model) showed that this revived
  requests that were deleted between them, so they now do only where an expiry is the one possible erasure.
  That tester also showed that a backup which started before the other holders, after a shorter downtime, still erased their
  answers. Downtimes of over 60 s are now reported.
- **Still open:** A store reports one downtime. Within `retention_s` of it, a short one is not reported, because that would replace the longer
  one. If the short one was a restore, holders that return over `retention_s` + 1 hour later still erase some answers, which by the wall clock have
  expired (`test_answer_survives_a_backup_that_is_restored_soon_after_another_downtime`). Later, a short one does replace it, with
  the same effect. For a holder that a repair had added, that is a regression: in 0.4.1 it could not deny an answer. [A list of downtimes](restore-beside-another-downtime.md) failed.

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
  A store first reported [only one downtime](restore-beside-another-downtime.md).

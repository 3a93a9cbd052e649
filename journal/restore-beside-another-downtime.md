# Open: a restored backup with a second downtime erases answers on intact holders

- **Found by:** An independent tester (a model), in the fix of [backup-erased-intact-copies.md](backup-erased-intact-copies.md).
- **Symptom:** One entry node was restored from a backup, and later rebooted. The other holders returned after 3 hours, and
  erased the answers that the backup lacked. A backup that was under 60 s old did the same.
- **Cause:** A store reported one downtime, so a reboot replaced the restore, and short downtimes had to be ignored.
- **Tried:** In 5d5fa0c, a store reported its last 32 downtimes, however short. That fixed the young backup, and
  [three outages](uptime-between-downtimes.md). A tester (a model) then showed four regressions on real processes, so it was undone:
  - A rolling restart counted as time in which nothing expired, although the other holders ran. A backup then revived answers.
    With restarts of over 60 s, it still does.
  - Restarts under a clock that was ahead let a backup revive deleted answers.
  - A short restart hid the restore from holders of 0.4.2, and a rollback to 0.4.2 misread the metadata.

  With equal clocks, the answers of the first symptom only became 503 instead of 404.
- **Test:** `test_answer_survives_a_backup_that_is_restored_soon_after_another_downtime` (`xfail`)
- **Rejected:** Feed cursors prove that a disk was rewound, but not that it has not erased the request since. The latest
  `finished_at` that a store has erased would be exact, but one outcome from a clock that was ahead would raise it for good.

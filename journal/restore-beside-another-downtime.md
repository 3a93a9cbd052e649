# A restored backup with a second downtime erased answers on intact holders

- **Found by:** An independent tester (a model), in the fix of [backup-erased-intact-copies.md](backup-erased-intact-copies.md).
- **Symptom:** One entry node was restored from a backup, and later rebooted. The other holders returned after 3 hours, and
  erased the answers that the backup lacked. A backup that was under 60 s old did the same.
- **Cause:** A store reported one downtime, so a reboot replaced the restore, and short downtimes had to be ignored.
- **Fix:** A store keeps and reports every downtime, however short. Beyond 32, it drops the shortest, so a crash loop hides none.
- **Test:** `test_answer_survives_a_restored_holder_that_has_another_downtime`,
  `test_answer_survives_a_backup_that_is_restored_soon_after_another_downtime`
- **Cost:** A lookup reply without a copy grows by about 30 bytes for each restart of its store, up to 1 KB. One metadata key is
  replaced; the format version stays 3.
- **Rejected:** Feed cursors prove that a disk was rewound, but not that it has not erased the request since. The latest
  `finished_at` that a store has erased would be exact, but one outcome from a clock that was ahead would raise it for good.

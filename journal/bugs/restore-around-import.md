# A restore of backups from before and after the import erased answers

**Found by** an independent tester (a model). Three of four backups preceded the import, and the fourth followed it. After a restore
of all four, 35 and 59 of 200 answers were on no disk.

**Cause.** The fourth backup listed the others as finished, so they discarded their old rows. The registers of the groups without the
fourth store were in no backup.

**Fix.** A store always imports its rows: see [second-upgrade-discards.md](second-upgrade-discards.md). That still failed after a
downtime over `retention_s`, because a finished store counted as one that had let the request expire. A row on a store that has finished
before was imported then, so until its tombstone can end, a missing register means lost disks. Finished stores are no evidence there if the group may have lost registers: see [old-backup-revives-erased.md](old-backup-revives-erased.md).

**Test.** `test_backups_from_before_and_after_the_import_restore_every_answer`.

**Cost.** None measured.

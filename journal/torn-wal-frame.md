# A torn write prevented an entry node's start

- **Found by:** An independent tester (a model).
- **Symptom:** With garbage in the first commit after a checkpoint, as a power loss can leave it, the node exited with
  "is newer than the database beside it".
- **Cause:** The [check for inconsistent backups](older-database-beside-wal.md) read frames that SQLite discards.
- **Fix:** It verifies each frame's salt and checksum, and counts only complete commits, as SQLite's recovery does.
- **Test:** `test_torn_first_commit_does_not_prevent_the_start`, `test_crash_during_a_checkpoint_loses_nothing`
- **Cost:** Usually one commit is verified. After a crash during a checkpoint, the whole log of up to 16 MiB is.

# An older database beside a newer write-ahead log lost rows silently

- **Found by:** An independent tester (a model).
- **Symptom:** A node that was restored from a file-by-file copy of a running node was healthy in 3 of 4 trials. In two,
  it lacked up to 31 rows and kept up to 10 deleted requests, and never fetched them.
- **Cause:** SQLite applies any valid log to any database. The log had the newest feed cursors, while the rows of the
  checkpoint between the two copies were in neither file.
- **Fix:** Each commit writes its number to `PRAGMA application_id`. A node compares the two files before SQLite opens them,
  and refuses to start unless the log has the database's last commit or the next one.
- **Test:** `test_database_that_was_copied_before_a_checkpoint_is_refused_beside_the_later_wal`,
  `test_wal_that_was_copied_one_checkpoint_before_its_database_is_refused_or_loses_nothing`, tests/entry/test_wal_continuity.py
- **Wrong guesses:** The number first counted checkpoints. A log that was copied just before its database's checkpoint then
  looked like a crash before the truncation. That check also [refused torn logs](torn-wal-frame.md).
- **Still open:** A checkpoint can change the database file while it is being copied
  (`test_database_that_changed_while_it_was_copied_is_refused_or_consistent`). Its pages carry no version, so only a checksum of
  the whole file would show that: the test's file passes `PRAGMA integrity_check`. Such a checksum would also refuse a file with
  one flipped bit, which today costs one row and may be the only copy of the others.
- **Cost:** The log is read once more at the start, and every commit writes the first page.

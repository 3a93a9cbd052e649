# An older database beside a newer write-ahead log lost rows silently

- **Found by:** An independent tester (a model).
- **Symptom:** A node that was restored from a file-by-file copy of a running node was healthy in 3 of 4 trials. In two,
  it lacked up to 31 rows and kept up to 10 deleted requests, and never fetched them.
- **Cause:** SQLite applies any valid log to any database. The log had the newest feed cursors, while the rows of the
  checkpoint between the two copies were in neither file.
- **Fix:** `PRAGMA application_id`, which each durable commit already set, counts the checkpoints. A node compares the two
  files before SQLite opens them, and refuses to start if the log is more than one checkpoint ahead.
- **Test:** `test_database_that_was_copied_before_a_checkpoint_is_refused_beside_the_later_wal`
- **Wrong guesses:** A tester (a model) noted that an older log passed, and that one damaged frame could prevent the start.
  A log from two or more checkpoints before the database is now refused too, and a generation needs two frames.
- **What remains:** Found by reading the code, and not reproduced. A log that was copied one checkpoint before its database
  passes, because a crash before the truncation leaves the same generations. So does a newer log in which only one of
  several frames of the first page has the new generation.
- **Cost:** The log is read once more at the start. Copies from earlier releases, and a database file that changed while
  it was copied but precedes no later log, are not detected.

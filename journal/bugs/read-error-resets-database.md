# A read error discarded an intact database

**Found by** an independent tester (a model). With `pread64` failing with EIO for 3 s on three nodes, all three renamed
their intact databases and continued empty. 401 of 401 requests got 503, and `status` listed no problem.

**Cause.** SQLite turns EIO into `SQLITE_CORRUPT` before Python sees it. The store started a repair at once, met the same
EIO, and took the second failure for proof.

**Fix.** A report of corruption is only a suspicion. `Store._confirm_damage` repeats the operation, and reads every byte of
the database and its write-ahead log with `os.pread` after each failure. An `OSError` there ends the attempt: the store
stays unwritable, keeps its incarnation, and retries with the repair's backoff. Only three failures with clean reads between
them count as damage. The rule covers the start, the check that renews the incarnation, and the repair that leads to a reset.
A database that failed to open is opened again by the next transaction; it used to count as damaged for good.

**Options that failed on paper.**

- The error code: the virtual machine maps `SQLITE_IOERR_CORRUPTFS` to `SQLITE_CORRUPT`, and `sqlite3_system_errno` is not
  exposed.
- Checking a copy in memory is exact, but needs the size of the log in memory.
- One clean read: an error that ends between the failure and the read would pass for damage. Repeating is not a proof
  against independent errors on each read either, but a real kernel serves the next attempt from the pages just read.

**Twins.** The importer ignored a disk error at its start, and then imported rows without their saved tokens and
completions. `OldStores.prepare_rows` now keeps the store silent until that step has succeeded.

**Tests.** `tests/request_log/test_read_errors.py`, and `test_read_error_at_the_start_does_not_lose_a_saved_completion`. The
simulated disk now fails reads as SQLite does (`is_unreadable`, `failing_read_count`).

**Cost.** Real damage reads the file up to six more times before the reset. A sector that stays unreadable keeps its store
unwritable until the operator replaces the disk, where the reset used to step around it.

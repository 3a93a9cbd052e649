# Intermittent read errors discarded intact databases

**Found by** an independent tester (a model).

**How it showed.** For 15 s, 1 in 100 reads failed with EIO on three entry nodes. All three reset their databases and salvaged
no row, and 400 of 400 answers got 503 for good.

**Cause.** SQLite reports EIO with the code of a damaged file. The store took three failed checks, each followed by a successful
read of the file, as proof of damage. A check makes thousands of small reads and that read about 30 large ones, so a low error
rate failed only the checks. The twin was the salvage, which skipped a row after one failed read.

**Fix.** The disk thread clears `errno` before a transaction, and reads it after a report of damage. EIO makes the report a
`ReadError`, at any error rate. The salvage uses the same test, and tries a row 16 times. The earlier confirmation stays, since
a later failed system call can overwrite `errno`.

**What failed.** Retrying a whole page of the salvage, with `errno` read after the connection had closed, was replaced by the retry
of one query. Two other ideas were rejected untried. Page-sized reads in the confirmation only lower the odds. A check on a copy in
memory needs as much memory as the file.

**Test.** `tests/request_log/test_intermittent_read_errors.py`.

**Cost.** One `ctypes` call for each group of transactions, because `sqlite3` does not expose `sqlite3_system_errno`.

# A hung backup destination blocks the store (open)

**Found by** an independent tester (a model), by reading.

**Cause.** SQLite's backup writes the destination on the store's only disk thread. No fix was attempted.

**Test.** `request_log/test_blocked_backup.py` (strict xfail).

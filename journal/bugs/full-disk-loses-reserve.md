# Another program took a full disk's reserve

**Found by** an independent tester (a model). The reserve shrank to 0 bytes, and another node's reboot then blocked every group.

**Cause.** Each use unlinked the reserve file, and each checkpoint truncated the write-ahead log. The other program took that space.

**Fix.** The write-ahead log is preallocated. With under 32 MiB free it is overwritten with zeroes, header first, instead of being
truncated, and a stop keeps its file as `requests.sqlite3-wal-reserve`. The database grows by moving 64 KiB at a time from the reserve file.
The whole reserve is freed only if a commit does not fit in the empty log, which also serves copy-on-write filesystems and
a directory that was already full before the upgrade.

**Rejected.** Free pages inside the database as the reserve: every backup would grow, and ordinary writes would need a check to leave them.
Overwriting the log on every disk: two more fsyncs for each erasure.

**Tests.** `request_log/test_disk_reserve.py`, and `test_contended_disk.py`, whose other program retries every millisecond.

**Cost.** 4 MiB more for each data directory. Emptying the log takes 3.1 ms instead of 0.8, and a commit 0.75 ms as before (three alternating runs).
On a copy-on-write filesystem the old weakness should remain; none was tried.

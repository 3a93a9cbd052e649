# On a full disk, one large answer stopped the expiry of all others

**Found by** an independent tester (a model). With an answer of 5 MiB, 60 of 60 expired requests stayed on three full disks.

**Cause.** Erasing a row writes its zeroed pages to the write-ahead log, and the reserve has 4 MiB. Each pass began with that row, and failed.

**Fix.** After a failure, the pass is repeated without large rows.

**Test.** `tests/request_log/test_large_erasures.py`.

**Cost.** A second failing transaction in each pass on a disk that cannot write at all.

**Open.** The large row itself stays, and its DELETE gets 503, until space is freed (an expected failure). Erasing it in steps needs a format
that stores a body in parts, because SQLite rewrites a whole value. That was not tried.

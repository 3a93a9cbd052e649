# The first start on a full directory of format 4 exited

**Found by** an independent tester (a model). With 9,000 tombstones on a full disk of 8 MiB, the node exited with
`database or disk is full`. 0.5.0 serves and erases there.

**Cause.** The migration built two indexes, which can exceed the reserve.

**What failed.** A first change only named the required space in the error.

**Fix.** The migration leaves both indexes to the disk probe, which builds them before the store becomes writable. Until then, a scan of the
group in an older index confirms each absence, so no check is given up.

**Tests.** `request_log/test_format_4_upgrade.py`.

**Cost.** While the indexes are missing, a batch with an absent key scans its groups. The directory has format 5 at once, so
0.5.0 no longer opens it, as after any upgrade.

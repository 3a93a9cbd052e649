# `backup` accepted a damaged database

**Found by** an independent tester (a model). With a flipped bit in a row or an index, `backup` exited with 0.

**Cause.** It ran only `quick_check`, which knows no checksum and compares no index with its table.

**Fix.** The command checks the copy with `integrity_check`, and then its definitions, rows, groups and digests, in the
copy's own format version. The node does none of that work.

**Not checked.** The checksums of `metadata`. A node reports such a value and continues, and never rewrites some of them, so
its backups would fail for ever.

**Test.** `test_backup_of_a_damaged_database_fails`.

**Cost.** About 15 µs for each small row.

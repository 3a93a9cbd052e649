# A damaged index cannot be rebuilt on a full disk (open)

**Found by** an independent tester (a model). The store neither answers nor erases until space is freed.

**Cause.** SQLite rebuilds an index in one transaction, so all of it must fit in the write-ahead log: about 50 bytes for each row.

**Why it is open.** SQLite has no incremental rebuild. A rebuild without a journal needs no space, but a crash during it can leave a
free list that names pages in use, which risks the intact rows. That was judged worse than waiting, and was not built.

**Test.** The `xfail` `test_damaged_index_that_exceeds_the_reserve_is_rebuilt_on_a_full_disk`.

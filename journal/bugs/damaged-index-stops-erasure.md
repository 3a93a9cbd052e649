# A damaged index entry ended a store's maintenance

**Found by** an independent tester (a model). Once the affected request expired, the node used a whole core, kept deleted
content on its disk, and stayed unwritable after an fsync error.

**Cause.** The expiry loop repeated while one index listed a key that the other did not find. The same task truncates the
write-ahead log and recovers the store.

**Fix.** The lookup now detects the damage. Each page of an expiry or a deletion also compares its entries with their rows,
which covers the reverse case, and an entry whose row id names another row. The loop ends if a page repeats.

**Tests.** `test_idle_store_repairs_itself_and_keeps_erasing` and `test_entry_that_names_another_row_deletes_nothing`.

**Cost.** One lookup by row id for each erased row, in a page that is read anyway.

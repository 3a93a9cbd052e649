# The first start on a full directory of format 4 exits (open)

**Found by** an independent tester (a model).

**How it showed.** With 9,000 tombstones on a full disk of 8 MiB, the node exited with `database or disk is full`. 0.5.0 serves and erases there.

**Cause.** The migration builds two indexes, which can exceed the reserve.

**What changed.** The error names the free space that the upgrade needs. Nothing is lost, and 0.5.0 still opens the directory.

**Why it is open.** Those indexes confirm every absence, so a node without them would have to scan the table for each lookup, or give
up that check. Neither was built. Erasing first frees nothing if the rows are tombstones, which only a view change drops.

**Test.** `test_full_disk_of_format_4_names_the_required_space`, and the `xfail` `test_full_disk_of_format_4_opens`.

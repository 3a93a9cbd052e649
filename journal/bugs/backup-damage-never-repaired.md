# `backup` reported damage that the node never repaired

**Found by** an independent tester (a model).

**How it showed.** After one flipped bit in the header of an empty index's page, every backup failed, and the node reported nothing.

**Cause.** Only SQLite's check of the whole file sees such damage. It ran on the copy, and on the node only after a failed query.

**Fix.** A backup that finds damage tells the running node, which then runs that check and repairs its file. The periodic pass does
not run it, because it would block the disk's thread for the whole file.

**Test.** `test_node_repairs_the_damage_that_a_backup_finds`.

**Cost.** The store answers nothing during that check. The backup of a stopped node still only fails.

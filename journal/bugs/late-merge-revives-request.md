# A merge revived a request whose tombstone the losing history had dropped

**Found by** the project's own records: 2 of 400 random disasters, with tombstones of 20 s.

**Cause.** A merge imports rows, and a dropped tombstone is no row.

**Fix.** An installed member of an open view has every request that was created up to its watermark, so one that it lacks was
erased. It saves that time with its segment. Before the import deletes any row of the segment, it lists the rows of a majority of
the winning view, and writes a tombstone for each one that is that old and that the segment lacks. A closed history does so up to
its closing, unless it has lost a majority of its disks.

An erasure by absence can lose data, so these cases erase nothing:

- A closed group in a crash loop accepts requests that no other history has, by a clock that may be behind. Their nonce has a bit for it.
- A repair or a salvage may have dropped rows of the segment. Both reset the time.
- The first version forgot that a store deletes its running rows if the winner is known to have them. It now keeps them.

The tombstone's reason is `expired`: `deleted` would also erase a later use of the key in another group. The existing listing of rows
omits proposed outcomes, so `ListRequests` is a new operation.

**Tests.** `test_delete_survives_a_merge_that_comes_after_its_tombstone_was_dropped`, and
`test_dropped_tombstone_erases_no_request_that_the_lost_history_has_or_never_had`. The model has the rule, and 0 of 3,000 disasters fail.

**Cost.** After such a merge, each member of the losing side reads the group's rows once on a majority of the winner.

**Open.** If the losing side has lost a majority of its disks, it may have missed the request, whose only copy the winner then has.
No merge can tell the two cases apart without keeping tombstones for ever. An xfail in `test_history_merge.py` shows it.

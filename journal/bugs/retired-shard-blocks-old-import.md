# Old rows were not imported while their shard had no active group

**Found by** an independent tester (a model).

**How it showed.** After an upgrade from 0.4.3, a reboot of all entry nodes and two idle hours, one node was restored from its old
copy. Its ids got 503, and deleted text stayed on its disk until a new prompt reached each shard.

**Cause.** A closed group retires without a successor, and the importer wrote to the retired group, whose registers are always absent.

**Fix.** The importer then creates a group, as a prompt does.

**Test.** `test_old_rows_are_imported_although_their_shard_has_no_active_group`.

**Cost.** None.

# A running node did not repair the damaged row that `backup` had reported

**Found by** an independent tester (a model). After one flipped bit, nine backups in a row failed, until the periodic pass reached that row.

**Cause.** The node answered the report with SQLite's own check, which knows no row's checksum.

**Fix.** A store that suspects damage runs the backup's whole check.

**Test.** `test_node_repairs_a_row_whose_checksum_only_a_backup_has_checked`.

**Cost.** That check, during which the store does not answer, also hashes every row.

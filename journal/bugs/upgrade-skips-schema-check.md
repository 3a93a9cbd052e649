# A damaged schema of format 4 stopped the node

**Found by** an independent tester (a model).

**How it showed.** After one flipped bit in the schema page, the first start exited with `no such table: main.registers`. 0.5.0 recovered.

**Cause.** The migration ran before the check of the tables' definitions, and its error did not count as damage.

**Fix.** The check comes first, against the definitions of the file's own version.

**Test.** `test_format_4_database_without_a_table_is_reset`.

**Cost.** None.

# A damaged trigger was never repaired

**Found by** an independent tester (a model). After one flipped bit in a trigger's text, the store passed its write test each
second, and failed each outcome with "no such column".

**Cause.** Only the tables' columns were compared with the intact schema, and the error counted as transient.

**Fix.** At its start, a store compares the text of each trigger and index. The repair recreates those that differ, and
rebuilds the digests. If SQLite cannot parse the text, the database is reset, and the salvage now ignores that definition
(`writable_schema`). Before, it reached no row.

**Test.** `test_damaged_definition_is_restored`.

**Cost.** One transaction at the start.

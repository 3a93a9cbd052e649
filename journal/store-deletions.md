# What a store deletes, and its proof

Several recoveries took missing evidence for an answer, and then deleted something. This lists every place in the disk layer
and the import that deletes, replaces or ignores a row or a file. The deletions of view changes are in the entries on groups.

## Files

| Place | What goes | Proof |
|---|---|---|
| `Store.open`, `Store._recover_database` → `damaged_files.rename_database` | The database, by a rename | The load or the repair failed three times, and every byte was read after each failure. The store becomes unproven or gets a new id, so it answers for nothing. Its intact rows are copied into the new database, and the file stays. |
| `DamagedFileCleaner` → `damaged_files.erase_file` | `requests.sqlite3.damaged-N` | Every group has all its members proven and is not in doubt, and no import waits. A group predates the reset, or `retention_s` has passed since. |
| `WriteAheadLog.truncate` | The write-ahead log | SQLite truncates it only after a complete, fsynced checkpoint. A read error raises first. |
| `WriteAheadLog.truncate` | The unallocated bytes of leaf pages | The page was just read from the checkpointed file, and its header excludes them. |
| SQLite's recovery | Frames after the first invalid one | They were never fsynced, or the marker's number exceeds the database's, and the store is unproven. `check_wal_continuity` refuses a log of another checkpoint. |
| `SizeLimiter.release_reserve` | The reserve | It has only random bytes. |
| `create_backup`, `serve_backups` | A partial copy, and the socket | The source is unchanged, and the destination never existed. |

## Rows

| Place | What goes | Proof |
|---|---|---|
| `Store._repair_database` → `tables.repair_tables` | Rows and group states | They were read, and failed their checksums. The store is unproven, and its votes say that it has lost rows. |
| `salvage_rows` | Rows are left in the damaged file | They are damaged, unreachable, without a group, or in an old format. Every group is first marked as having lost rows. |
| `Store.pop_metadata` | A value is ignored | It failed its checksum or its decoding, and an event says so. A damaged `previous_version` still marks old data. |
| `Store.write_metadata(key, None)` | One value | Its owner asks for it. |
| `Importer.import_request` → `old_rows.delete_rows` | A request's old rows | A majority has the register. That was merged from these rows, or has an outcome, or the rows have none. |
| `old_rows.merge_saved_progress` | Saved tokens | The same transaction moves them into their rows. The rest belong to a row that is gone, damaged, ended or another request's. |
| `old_rows.erase_expired_rows` | An old answer's content | Its remaining retention has passed while this store ran. A tombstone stays. |
| `Importer._write_register` | An imported request's content | An old store has the tombstone of its DELETE. |
| `merge_copies` | A copy that is older than an expiry's tombstone | That tombstone. |

## Inferences that are no proof

| Place | What goes | Why |
|---|---|---|
| `merge_copies` | A request that is older than its retention, by the wall clock or the import group's horizon | A store that had it no longer does, or only drained stores have it, or its holders answered and it has one copy. Formats 1 and 2 left no tombstone, and every tombstone ends. A holder that missed the write looks the same. |
| `Importer.import_request` | A request that its damaged rows leave undecidable | No store is silent, and `retention_s` has passed. No further evidence can come. |
| `Importer.import_request` | The old rows of a key that has run again under a new id | A group has one register for each key. It takes a key that was accepted while all its old stores were missing. |

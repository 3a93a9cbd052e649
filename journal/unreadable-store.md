# An unreadable store kept new entry nodes unhealthy

- **Found by:** The project's own records, and an independent tester (a model).
- **Symptom:** While one disk returned EIO, its replacement reported `entry_node_syncing`. Damage to SQLite's structures
  stops a node from starting.
- **Cause:** A failed call counted as nothing to wait for, but a failed read did not.
- **Fix:** Health does not wait for an unreadable peer. A failed read also makes a store unwritable, so its copies are
  repaired and `status` names it.
- **Still open:** Structural damage prevents the start, with an error that names the remedy
  (`test_log_with_a_damaged_page_opens`). Renaming the file and starting a new store was tried and undone. A tester (a
  model) showed that SQLite reports one transient EIO as corruption, so intact copies were discarded, and that the
  renamed file kept deleted prompts for ever. A repair in place failed too: zeroing 87 of a log's 118 pages, one at a time,
  prevented the start, and neither `REINDEX` nor `VACUUM` repaired any of them.
- **Test:** `test_unreadable_store_does_not_keep_a_new_store_unhealthy`
- **Cost:** None.

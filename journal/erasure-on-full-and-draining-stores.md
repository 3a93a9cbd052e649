# Full and draining stores kept deleted content

- **Found by:** An independent tester (a model).
- **Symptom:** A draining node acknowledged a DELETE and kept the row. Saved checkpoints kept a deleted request's tokens
  for 10 s on its driver, and on a full disk until it had room.
- **Cause:** A draining store wrote nothing and followed no feed. A driver stayed in the checkpoints until its own write
  ended, and a full disk could not rewrite them.
- **Fix:** Full and draining stores write ballots, outcomes and tombstones to their rows, and follow the feeds for them
  with a cursor that acknowledges nothing. A driver is removed as soon as it sees an outcome. An unwritable store
  deletes its checkpoints.
- **Test:** `test_draining_store_erases_a_request_that_was_deleted_while_it_was_cut_off`,
  `test_full_disks_erase_a_deleted_request`, `test_full_disks_record_the_outcome_of_a_running_request`
- **Cost:** If all holders restart with full disks, an unfinished request's tokens are generated again.
- **Wrong guesses:** A full store first truncated its write-ahead log before every decision, which defeated group
  commit. A tester (a model) found that.

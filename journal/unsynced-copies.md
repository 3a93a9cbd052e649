# A stale copy looked synced beside a new store or a damaged tombstone

- **Found by:** An independent tester (a model).
- **Symptom:** A node that had missed a DELETE and a cancel restarted beside a new node, and served and ran those
  requests. A stale copy also replaced a tombstone with one flipped bit.
- **Cause:** A new store counted as synced with every store. A fetch omitted a damaged row silently, and any copy could
  restore one.
- **Fix:** A store inherits the unsynced stores of a peer that it fetches from. A pause, a failed write or an omitted
  row also makes a peer unsynced. A damaged row is restored only from a tombstone, or once every other store has
  answered.
- **Test:** `test_new_store_does_not_make_a_stale_copy_look_synced`,
  `test_stale_copy_does_not_replace_a_damaged_tombstone`
- **Cost:** If one holder restarts and two stores stay down, their requests get 503 and do not run, until those stores
  return, are replaced at their addresses, or `retention_s + stall_timeout_s` passes.
- **Open:** That cost is shown by `test_request_on_one_surviving_disk_continues_beside_nodes_at_new_addresses`, which is
  expected to fail. [full-restart-after-two-losses.md](full-restart-after-two-losses.md) has the argument.

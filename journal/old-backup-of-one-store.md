# One node's old backup brought erased requests back with their text

- **Found by:** An independent tester (a model).
- **Symptom:** One of three stores was restored from a backup of 4 hours. The requests that had been running at the backup, and
  had since expired, were `request_expired` instead of 404, each with about 100 tokens of its answer.
- **Cause:** Their tombstones had expired too, so the copies looked like unfinished requests that no other store had.
- **Fix:** In part. A request that ends with `request_expired` keeps no tokens. The manual says to start such a node empty.
- **Test:** `test_expired_request_has_no_text`; `test_old_backup_of_one_store_leaves_an_erased_request_unknown` (`xfail`)
- **Cost:** After a long downtime of all holders, the partial text of an unfinished request is no longer readable.
- **Why the status stays:** The other holders deny a request in the same way if they were restored from backups that precede
  it. Dropping the copy on their denial would then end an accepted request in silence.
  [Saved acknowledgements](backups-of-two-holders.md) do not help: they show that a peer once had the request, and not
  whether it erased it or was restored too.

# Two full stores stayed lost after successful drains

- **Found by:** An independent tester (a model).
- **Symptom:** Two entry nodes with full disks each crashed, restarted and were drained. Unknown ids were then 503.
- **Cause:** A full store cannot sync after a restart, and an unsynced store is lost after its drain: with an old disk, it may
  lack a request that now only a peer has. Its earlier crash then prevented its retirement.
- **Fix:** It is retired once the peers that it had not synced with answer, and all stores have finished their repair.
- **Test:** `test_store_that_drained_unsynced_is_retired_unless_that_peer_is_absent`
- **Cost:** None.

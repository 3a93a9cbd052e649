# After two entry machines were lost, a rolling restart made every request 503

- **Found by:** Two independent testers (models), in the fix for [unsynced copies](unsynced-copies.md).
- **Symptom:** Reads got `entry_node_syncing` for an hour and orphans were not taken over, while `status` was healthy.
- **Cause:** The rule applied to requests that the silent stores never held, and each process forgot with whom it had
  synced.
- **Fix:** The rule needs a silent store among the holders. Peers pass on the silent stores that they were synced with.
  `status` names the addresses that a store waits for.
- **Test:** `test_rolling_restart_keeps_the_requests_of_two_crashed_stores_readable`, and
  tests/entry/test_late_replies.py
- **Cost:** None.

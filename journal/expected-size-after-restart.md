# A restart of all entry nodes reset the expected size

- **Found by:** The project's own records.
- **Symptom:** A missing pipeline was no longer reported.
- **Cause:** The peaks were only in memory.
- **Fix:** Each entry node saves them in its data directory. It uses them only if no peer has been running since they
  were saved, so a stale file reverts no drain.
- **Test:** `test_expected_size_outlasts_a_restart_of_all_entry_nodes`
- **Cost:** Nodes that are removed while all entry nodes are stopped count as missing for 24 hours.

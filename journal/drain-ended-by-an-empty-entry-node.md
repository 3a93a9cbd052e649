# Open: an entry node that holds nothing ends the last pipeline's drain

- **Found by:** An independent tester (a model).
- **Symptom:** A stage's drain waited for a request. All its holders were killed, and a new entry node started. The drain exited
  with 0, and the request failed with `stage_unavailable` after the holders had returned 20 s later.
- **Cause:** The drain waits for stopped entry nodes only until any entry node has replied for 10 s.
- **Fix:** None was tried. The stage cannot tell holders that restart from holders that the new node replaces. Waiting for
  their addresses would never end after a replacement, and a longer timeout would only move the limit.
- **Test:** `test_drain_waits_for_the_stopped_holders_although_a_new_entry_node_replies` is expected to fail.

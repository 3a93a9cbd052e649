# A node that had just been cut off answered 429

- **Found by:** `test_entry_node_with_no_reachable_peer_accepts_nothing`, once, on saturated cores.
- **Symptom:** The first prompt after a partition got 429 instead of 503 `insufficient_entry_nodes`.
- **Cause:** By reading, since that run's response was not kept: the stores were checked only before admission, which can wait
  5 s for a stage 0 that is unreachable but seems slow.
- **Fix:** The stores are checked again before a 429 from admission.
- **Test:** `test_node_that_is_cut_off_while_it_waits_for_admission_names_the_missing_stores`
- **Cost:** None.

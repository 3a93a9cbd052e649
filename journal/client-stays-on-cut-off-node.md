# With two entry nodes, clients stayed on the one that was cut off

- **Found by:** An independent tester (a model).
- **Symptom:** 4 of 8 requests through the proxy failed with `stage_unavailable`, although the other node had finished them.
- **Cause:** A client moves only to a healthier node. Without its only peer, each node answers `insufficient_entry_nodes`.
- **Fix:** A 503 from `/health` says whether the node has a ready pipeline, and clients rank such a node higher.
- **Rejected:** Hedging on an equally unhealthy node. Every stream would move back and forth while a stage is missing.
- **Test:** `test_stream_leaves_a_cut_off_node_for_its_only_peer`, `test_call_leaves_a_cut_off_node_for_its_only_peer`
- **Cost:** If no node is healthy, a new prompt first goes to a node with a pipeline, which may have to refuse it.

# A killed entry node's streams blocked their key

- **Found by:** An independent tester (a model).
- **Symptom:** For 2.5 s after the kill, a key with no open stream got `stream_limit_exceeded`.
- **Cause:** The node's last report counted until it expired.
- **Fix:** From the failure of a peer's connection until its next report, its streams and their unused tokens do not
  count.
- **Test:** `test_streams_of_a_dead_entry_node_stop_counting_before_its_report_expires`
- **Cost:** After a reset between two live entry nodes, a key can exceed its limits for up to 1 s. A silent node's
  streams still count for 3 s.
- **Rejected:** Waiting for the member's death, which still took 1.2 s.

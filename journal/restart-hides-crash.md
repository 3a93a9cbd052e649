# A restart made `status` forget a crash

- **Found by:** An independent tester (a model).
- **Symptom:** After a crash and a routine restart of another node, the cluster was "Healthy" at its reduced size.
- **Cause:** The drain lowered the expected size, and the node's return counted as the crashed node's replacement.
- **Fix:** A node that joins at a drained address restores the size. So does one at a new address within 5 minutes of a
  drain that followed a crash.
- **Test:** `test_restart_of_a_healthy_node_hides_no_crash`
- **Cost:** A replacement at a new address within 5 minutes of a permanent drain leaves one node reported as missing.

# `status` said "Healthy" with a full disk

- **Found by:** An independent tester (a model).
- **Symptom:** New requests had only two copies, and nothing named the node.
- **Cause:** The entry nodes' reports lacked the state of their stores.
- **Fix:** A store that is unwritable, is still copying or waits for a dead store is a warning with an address and a
  remedy.
- **Test:** `test_store_problem_of_another_entry_node_degrades_the_cluster`
- **Cost:** None.

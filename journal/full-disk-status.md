# `status` said "Healthy" with a full disk

- **Found by:** An independent tester (a model).
- **Symptom:** New requests had only two copies, and nothing named the node.
- **Cause:** The entry nodes' reports lacked the state of their stores.
- **Fix:** An unwritable store, or one that is still copying, is a warning with its address and a remedy.
- **Test:** `test_store_problem_of_another_entry_node_degrades_the_cluster`
- **Cost:** None.

# A node that was paused during a DELETE restored the deleted prompt's cache namespace

- **Found by:** An independent tester (a model).
- **Symptom:** One entry node was paused during a DELETE, and the other two restarted with SIGTERM. The deleted prompt then had
  96 cached tokens on every node.
- **Cause:** A peer that had left needed no [further report](missed-delete-cache.md) if one had arrived in the last 3 s. After a
  pause, reports from before the DELETE arrive.
- **Fix:** A report shows its own age. A leaving node marks its last one, and a report counts as later than a node's start
  only if it lists that node.
- **Test:** `test_deleted_namespace_does_not_recur_from_a_node_that_was_paused_while_the_others_left`
- **Cost:** Two more fields in `GenerationReport`. If a last report is lost, all cached prefixes may be discarded once.

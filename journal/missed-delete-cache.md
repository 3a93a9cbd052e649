# A node that missed a DELETE restored the deleted prompt's cache namespace

- **Found by:** An independent tester (a model).
- **Symptom:** One entry node was cut off during a DELETE, and the other two restarted before it returned. On real
  processes, the deleted prompt then had 96 cached tokens again. It now has 0.
- **Cause:** Generations are only in memory. The restarted nodes adopted the survivor's older origin and its generations.
- **Fix:** A DELETE is lost only with two processes. When an entry node starts, each other one expects a further report
  from every peer at another address. If one stays silent or is replaced first, it creates an origin that outranks all
  earlier ones.
- **Test:** `test_deleted_namespace_does_not_recur_from_a_node_that_missed_the_delete`,
  `test_deleted_namespace_does_not_recur_after_both_of_its_nodes_are_lost`
- **Cost:** Every cached prefix is discarded once when a crashed entry node is replaced at a new address, or when one
  starts during a partition. A rolling restart, a drain and a partition alone discard nothing.
- **Rejected:** Writing the generations to disk, which fails with full, hung or replaced disks.

# Stage nodes were orphaned after their seeds had been replaced

**Found by.** An independent tester (a model).

**Symptom.** After the entry nodes had been replaced one at a time, a restart of the new ones left them without any
stage node, for ever.

**Cause.** A new process at a dead peer's address was joined only if that address was a configured seed.

**Fix.** Nodes remember the addresses of the last 32 entry nodes, including those that left cleanly. They ping them as
seeds while no configured seed, or no entry node, is alive. The address of a stage node still joins nothing when it is
reused.

**Tests.** `test_stage_nodes_rejoin_restarted_entry_nodes_that_are_not_their_seeds`.

**Cost.** A second cluster with the same key can be joined at a former entry node's address, as at a seed's. Nothing
but the key tells that cluster's first entry node from a replacement with an empty disk.

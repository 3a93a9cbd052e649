# A planner that restarted during a partition took the other side's numbers

**Found by.** An independent tester (a model).

**Symptom.** One side formed pipelines 0, 4, 8, 12 and 16. The other, whose entry nodes had been restarted one at a time,
formed 1, 2, 3 and 4.

**Cause.** A planner's sequence of numbers follows from its rank among the entry nodes. It counted only those that it had
seen alive, so a restarted one saw no partition.

**Fix.** The dead entry nodes that it learns of from its peers count too.

It stays open when the sides know different entry nodes: one joins at a new address during the partition, or the records
of the dead have expired. Sides that cannot communicate need sequences that were assigned before the partition. A new
node has none, and cannot take over a dead node's, since that one may only be cut off. Numbers derived from node ids
would avoid that, but would give pipelines numbers of many digits after each ordinary replacement of an entry node.

**Tests.** `test_planner_that_starts_during_a_partition_chooses_no_number_of_the_other_side`. Its cases with new addresses
are expected to fail.

**Cost.** A restart no longer ends the [gaps in new numbers](two-chains-one-number.md) that follow an entry node's death.

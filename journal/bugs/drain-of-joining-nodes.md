# Groups chose drained nodes as their majority

**Found by** an independent tester (a model). Five new entry nodes were drained while they joined two others. The drains succeeded, and up to 37 of 64 groups got
503 until `forget`.

**Cause.** A store that had staged a successor's rows was no member yet, so it exited.

**Fix.** Such a store is needed until it learns the successor. A draining store stages no view of a group of which it is no member. The acceptor
checks that, so a staging is ordered either before the drain's next look at the disk, or refused.

**Test.** `test_drain_of_joining_nodes_blocks_no_group`.

**Cost.** The drain can take one more view change.

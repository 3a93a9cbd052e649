# Five entry nodes needed `forget` after one loss during a partition

**Found by** an independent tester (a model). Two nodes were cut off and accepted prompts, and one of them was lost. The unfinished requests got 503 until `forget`.

**Cause.** A view of two needs both votes.

**Fix.** A first view of two gets a third member, from a majority that the creator does not reach. A store is proven in a first view without
having seen it, so the protocol is unchanged. The two are its majority, and after the partition either one and the third are. The view
keeps that member until it is 10 minutes old, when it must change to drop tombstones.

**Rejected.** An automatic `forget` would let both members continue alone, and end one request differently. An arbiter in another group is
safe, but a replaced member would still answer reads alone.

**Test.** `test_five_nodes_survive_one_loss_during_a_partition`.

**Cost.** If one of the two reboots, the group waits for the partition's end, and new prompts go to another group. One member alone no
longer answers for finished requests. After a partition of over 10 minutes, the view has two members, as before.

# A partial partition created a group for nearly every prompt

**Found by** an independent tester (a model). One of five entry nodes reached only one other, which reached all. The 64 groups became 635, and half of
the prompts got 503.

**Cause.** The node created a group with its one peer, which at once changed it to five members. The creator had no majority of those.

**Fix.** A status reply lists the stores that its sender reaches. A shard's further group keeps its members while they are all
healthy, and some node reaches a majority of them but not of the preferred stores. That node need not be a member: with many stores, a
creator does not choose itself. A view of two is never kept, because it survives no loss.

**Rejected.** A limit on a shard's groups would refuse prompts that two stores can record. So each clean partition still adds a
group to each shard that gets a prompt, until that group's tombstones end.

**Test.** `test_partial_partition_creates_a_bounded_number_of_groups`. On real processes, 600 of 600 prompts without a key got 200, with
128 groups. A caller's own `Idempotency-Key` gets 503 on that node, because it [may have run](key-runs-twice.md) in the other group.

**Cost.** Such a group has three members instead of five while the partition lasts. A status reply has 17 more bytes for each entry node.

# A refused key runs twice after a restart (open)

**Found by** an independent tester (a model). In a partition of a young cluster, one side refused 20 keys that ran on the other. After one
of its nodes restarted, it ran 11 to 16 of them again. 0.5.0 does so without a restart.

**Cause.** The refused prompt has already created a group for its shard, and `EntryCensus` takes every group that is older than its process
for one that all nodes share.

**Not attempted.** Marking a view that was created while other nodes competed should do. There is no expected failure yet.

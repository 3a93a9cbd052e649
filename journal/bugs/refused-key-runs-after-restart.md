# A refused key runs twice after a restart

**Found by** an independent tester (a model). In a partition of a young cluster, one side refused 20 keys that ran on the other. After one
of its nodes restarted, it ran 11 to 16 of them again. 0.5.0 does so without a restart.

**Cause.** The refused prompt has already created a group for its shard, and `EntryCensus` takes every group that is older than its process
for one that all nodes share.

**Fix.** A shard's first group gets generation 1 instead of 0 if most members of any group are silent. While that lasts, a restarted node
trusts only the shards that have had generation 0. This needs no new field, and the other side's group is preferred after the heal.

**Test.** `test_refused_key_stays_refused_after_its_node_restarts` in `tests/entry/test_entry_census.py`.

**Cost.** A node that starts while a group is blocked refuses callers' own keys in the shards that began during an earlier outage.

**Open.** If the partition precedes the first prompt, no view tells of the silent nodes, and a restart forgets their number. Counting the
silent seeds instead would refuse own keys for good in a cluster that starts with two of five. An expected failure in the same file shows it.

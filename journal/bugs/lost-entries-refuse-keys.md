# New keys got 503 after crashes in turn, and a key ran twice after a restart

- **Found by** an independent tester (a model), in the fix of [key-runs-twice](key-runs-twice.md).
- **Symptom.** A young cluster shrank from five entry nodes to two, with a repair after each crash. Then 15 of 20 own keys and
  17 of 20 DELETEs got 503 without an end. And after a restart of a partition's smaller side, 14 to 17 of 20 keys ran on both sides.
- **Cause.** For a shard without a group, `EntryCensus` compared the nodes that answer with the most that ever did. No crash lowered
  that number, and every restart reset it.
- **Fix.** The groups of the other shards decide. A node refuses while most members of any group are silent, and otherwise accepts.
  Views are durable, drop lost nodes by consensus, and have a majority on one side at most. The count decides only before the first group.
- **What failed.** Also lowering the count when a node dies while most answer. An existing test showed that it then takes one half of
  four nodes for a majority, after one of them has returned on the other side.
- **Rejected.** Creating all 64 groups at the start: empty groups would block, and need `forget`.
- **Tests.** `tests/entry/test_entry_census.py`.
- **Cost.** One blocked group stops own keys in the shards without a group, also on the larger side, until it returns or is forgotten.
- **Remains.** Before the cluster's first group, equal halves both accept, and the crash of half of the nodes blocks until they are
  replaced or the others restart.

# Importing formats 1 to 3, and backups

## Problem

An old id names no group. Its copies are on any three stores, any two of which could end or delete it. After a full stop,
the nodes start in any order, and some never.

## Where an old request goes

| Option | Result |
|---|---|
| Import only while the shard has one group | Rejected. Nodes that start in any order create several, and a group retires only once it is empty, after `retention_s` + 1 hour. One node also cannot tell that no other group exists. |
| Look the id up in all known groups, and import into the preferred one | Rejected. Two holders that know different groups both import it, and an unfinished request then has two outcomes under one id. |
| The lowest old store chooses | Rejected. If that machine is late, no old id works. |
| **Paxos among the old stores chooses one group for each shard** | Chosen. It takes 60 lines, and runs once. |

The first three were only argued. The chosen value has the views and not only their ids: a crash right after the choice
could otherwise leave a group that no disk knows. No group retires while an old store is pending.

After that choice, an import is an ordinary creation of a register, so it can be repeated and raced. The old rows are read
first and deleted last. A reader that finds none therefore finds the register, and no step needs a checkpoint.

## Which stores must answer

A write was acknowledged after two fsyncs, so all stores but one have seen it. Waiting for all would be simpler, but one
late machine of 64 would then block every old id. Three cases need more:

- With two old stores, the choice needs both. One of them may have continued with a node that the other never met.
- Nodes that were stopped one by one hand their requests to the last. It is never the excused one.
- Two stores that the old roster calls lost could accept requests behind a partition, so absent ids wait for them.

The state is a set union that travels with the status exchange, so that a node with an empty disk has it before it counts
a peer as responsive.

## Stale copies

Formats 1 and 2 left no tombstone at an expiry, and every tombstone ends. A copy counts as expired if its wall-clock age
exceeds its lifetime and a store in `recorded_on` lacks it. That alone misses an unfinished row, whose `recorded_on` often
names only its own store. So a sole copy of that age is expired too, once none of its holders is missing. The wall clock
alone erases nothing: a long stop, or a clock that is ahead, keeps every answer that its holders agree on.

## Results

- Data that d8d7149, 7aa0ddd and 1249c53 wrote under load, on 2, 3 or 5 nodes, stopped by SIGKILL, by SIGTERM at once or
  by SIGTERM in turn: ten runs, each with a SIGKILL of all nodes just after the new start. No answer, cancel, DELETE or key
  was lost. One run had SmolLM2-135M with logprobs.
- In one of them, three answers that d8d7149 had delivered while its nodes stopped were imported as unfinished. They ran
  again, to the same text. The likely cause is an outcome that no two stores had recorded.
- `run_interrupted_migration`: 200 further seeds on 2 to 9 stores and 2 seeds on 64 pass.
- Rows of 4 KB on three real nodes, on 3 to 5 cores of a shared host whose load average reached 111: 10,000 in 10 s, 20,000
  in 22 s and 100,000 in 192 s, all with one expiry time except the second. That is 0.55 ms of CPU a row on each node at
  20,000. Why the largest run was slower for each row was not isolated. The file did not grow.
- Keyed prompts took 75 to 180 ms at the median meanwhile, against 15 ms, and none failed. Pages of 48 rows instead of 128
  gave 76 ms instead of 106, but took 38 s instead of 22, so they stay at 128.

## Backups

| Option | Result |
|---|---|
| The node copies into its data directory, and the command moves the file | Rejected. It needs twice the space on the disk that must not fill. |
| The node suspends checkpoints, and the command copies the file | Rejected. Deleted content would stay in the write-ahead log for the whole copy. |
| **The node runs SQLite's backup API into the destination** | Chosen. Its cost is that the node's sandbox must allow that directory. |

The progress callback runs the queued transactions on the same connection, which SQLite applies to the copy too. A rollback
restarts the copy, and a full disk has one each second, so after a restart the copy runs without pauses. 405 MiB took 2.6 s,
during which prompts took 24 ms at the median and 188 ms at most.

The marker is named after the directory's inode, which a later directory can reuse. The copy's incarnation is therefore
cleared, so that no marker proves it.

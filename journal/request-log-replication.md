# Replicating and repairing the request log

## Problem

A request has three holders among any number of entry nodes. Copies must return after a lost, old or full disk, with a
million retained rows and no scan at start-up or in steady state. A node cannot tell that its own disk is old.

## Options

Only the last was built, so the first two have no numbers.

| Option | Verdict |
|---|---|
| Compare digests of id ranges | Each pair of stores shares different rows, so each pair needs its own digests, kept current or rebuilt by a scan. |
| Place copies by rendezvous hashing, with no holder column | Each join moves data, and a different view of the roster changes the placement of every row. |
| Explicit holders and a change feed | A reader keeps its cursor on the same disk as its rows. An old disk has an old cursor, and fetches exactly what it lost. Repair only adds a holder to rows, through an index. |

## Wrong guesses

- **404 when all stores but one deny the id.** The silent store can share a request with a store that joined, or
  rejoined, behind the same partition. The simulator gave a false 404 in 4 of 600 seeds. A 404 now needs every store.
- **Retire a store as soon as its copies are repaired,** about 2 s after it falls silent. Short partitions then retired
  live stores, and 1 of 1,500 seeds still gave a false 404. Retirement now also waits for membership to declare the
  death. Closing the case entirely needs a majority for roster changes, which would stop acceptance on two survivors.
- **A new node is healthy once it has read its peers' feeds.** After a silent loss the peers had not noticed yet, so the
  feeds were empty. A test that replaced each node as soon as the last was healthy lost every copy. A new store now
  waits until silent peers have timed out and the others report no repair pending.
- **Tokens go to the holders chosen at acceptance.** Repair updated the rows and not the driver. At the third entry
  crash on real processes, streams at tokens 120 to 185 restarted from 0, with gaps of 20 to 38 s. A driver now
  replaces a lost holder at its next heartbeat. The same schedule (8 pipelines, 120 streams, 4 crashes, one run on a
  loaded host) then gave a gap of 273 ms at the median and 554 ms at most, against 379 ms at most with no fault.
  With 8 entry nodes and 6 crashes, at a load average of 112 on 32 cores, it gave 498 and 839 ms against 649 ms.
- **The in-memory list of holder sets sees every write.** Holders merged from a peer's feed bypassed it, so repair
  missed those rows and they decayed to one copy. The simulator found it.
- **A replica can be dropped on hearing of an outcome.** With every disk full, no store had recorded the outcome, and
  the request stayed queued for ever. Only a stored outcome drops it now.
- **Probe peers on the repair connection.** After a heal it recovered before the connection that carries writes, so a
  healthy node refused prompts. Probes and writes now share a connection.
- **A takeover always inherits the stall timer.** A client that moved to a cut-off holder was refused 44 s after its
  last token. A `Last-Event-ID` ahead of the driver now resets the timer once.

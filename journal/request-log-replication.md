# Replicating and repairing the request log

This is the design up to release 0.4.3. [request-log-groups.md](request-log-groups.md) replaced it.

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

## Narrowing the false 404

The simulator exempted a false 404 in 3 of seeds 0 to 999, and the documents said that only a majority could remove it.
Scripted tests (`tests/entry/test_lookup.py`) showed three cases that need none.

| Case | Change |
|---|---|
| Two stores were retired one after the other, then accepted a request together. | A repaired store is now *lost*, and a 404 tolerates one. The cost: after two crashes, unknown ids get 503 for up to `retention_s + stall_timeout_s`. |
| One of those two was then replaced at its address. | Retiring each store as soon as its address answers would leave one lost store, which has the request. Lost stores retire only once all have stopped. |
| Two nodes were declared dead before their store ids arrived. | Each counts as a lost store. Blocking every 404 would last 20 minutes after one failed start. |

- **Wrong guess: these cases are the simulator's seeds.** All three seeds were cold starts, in which nodes form separate
  groups for a second or two. Delaying a 404 for a node's first 5 s, unless it sees a ready pipeline, removed one.
  Seeds 0 to 2,999 now have 8, all in the first 1.5 s, on a side with a ready pipeline. An unconditional delay was not
  tried, because it slows the 404 of a healthy cluster. Nor was a delay while a seed address has not answered.
- One lost store and one unknown node look exactly like the loss of one node, so that case remains as well.
- **Replacing each node at its own address lost copies.** The new node knew its predecessor only as a tombstone, so it
  did not wait for it to time out, and was healthy while the others still counted the old store. After silent losses
  of 3 or 5 nodes in turn, requests had fewer than three copies. In 12 more of the 18 variants, unknown ids got 503,
  because two stores were silent at once. A new store now waits up to 6 s until no stopped store is active.

## Asking the seeds before a 404

23 of 10,000 seeds still had an exempted 404. Entry nodes find each other only through a seed, so a seed knows of any
group that can accept a request. None of the rejected options was built.

| Option | Verdict |
|---|---|
| A store id or a time in the request id | An idempotent id is a function of the key and the body alone, so it can carry neither. |
| A checksum in the id, to tell issued ids from invented ones | It changes idempotent ids, so a retry would miss a request stored by 0.1.0. The id's format already separates most invented ids. |
| 503 for some seconds after the start | It covers only short partitions. |
| Ping the seeds, and require the same membership digest | Chosen. It adds two round trips to a 404, and replaces the delay in a node's first 5 s. |

A request accepted behind a seed that fell silent at time T cannot expire before T + `retention_s`, so that is how long a
silent seed prevents a 404. The cost: for that time, well-formed unknown ids get 503 on a cluster whose seed is merely
down, even if that seed is its only lost store. The test of the one tolerated lost store therefore kills nodes that are
no seeds. Waiting for drained seeds too was tried, and broke the 404 after a rolling replacement in 7 tests.

## A failure that a later token disproves

The first guess was that the stored record needed the failure's token count. It does not, if a merge never combines
`stage_unavailable` with a longer token list. Unfinished copies and such failures now form one total order, by token count
and then by failure, so merges stay associative and the `precedence` column keeps its meaning. Tokens in memory are
merged before a peer's failure is written.

If only the client has the later tokens, its `Last-Event-ID` restarts the request. The next failure records that count in
an optional field of the outcome, so repeating the same resume restarts nothing.

## A lookup after a cancel

A driver answered lookups from memory, and applied a cancel only after its own fsync, which two other stores could
precede. With an fsync of 0.5 s it reported `running` after the acknowledgement. A driver now asks the other stores too,
which costs one round trip, and a lookup waits up to 1 s while two stores that may hold a cancel have not answered.

## Review of changed fault tests

| Change | Verdict |
|---|---|
| eb25533, full disk | As strict: the same 120 pages and assertions, now through the production limiter. |
| 6229e0f, stall timer | Stricter: the same assertion on the driver, and a 503 for the lookup. |
| a8846ad, blocked link; 45b9966 | Stricter: the busiest pipeline, one more link, two more assertions. |
| a8846ad, missing stage | Weaker: no kill during a prefill remained. The original test resumed in 3.0 s on 32 shared cores and failed with 7.3 and 9.4 s on 2, because its 5 s included whole prefills. Its timing and workload are back as a second case. There, 5 s applies to streams with a token (1.25 s on 2 cores), and the `resume` promise to the others. |
| `_backdate_last_token` | The rule is right, but sampling added up to 0.5 s to the tolerance. That is removed. |
| Cancel acknowledgement | Right: a cancel that returns `failed` acknowledges nothing. |
| 0d45a14, disk destruction | Weaker than needed: it spared every disk while an outcome had one copy. It now spares only that copy's disk. |
| 0d45a14, mutation seeds from 300 to 1,000 | Weaker, but it measures the simulator and not the system, so it stays. The two rare mutations are found at seeds 83 and 193. |

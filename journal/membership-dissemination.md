# Gossip, anti-entropy and scale

## Problem

A claim must reach 99% of 496 nodes within 2 s, a cold start produces about 2,000 record changes in a few seconds, and a
datagram holds fewer than 10 records. Gossip to random members would mostly use idle paths, whose first packet can be
late by seconds. Piggybacking on one probe per second is too slow.

## Design

- A node forwards each new rumour once, to the 8 peers that most recently exchanged a probe with it. Those paths are in
  use and known to work, and they cost no extra traffic. The cost of a rumour per node does not depend on N.
- The first batch leaves at once, then at most 4 batches per 100 ms. The queue keeps one rumour per member, and 256
  besides the node's own. No gossip timer runs at rest, so a node wakes 3 times a second.
- An accusation carries no record, and applies only to the same incarnation. It cannot attach old claims to a new one.
- Every ack carries a 64-bit digest of the live members, which is updated in O(1). Two mismatches in a row start an
  exchange over TCP of the buckets that differ, out of 256. An exchange that moves 8 or more records is followed by
  another after 250 ms, so bulk changes travel over TCP and not through the rumour queue.
- Tombstones are kept for 20 minutes and copied, with their age, only for the first 10. The addresses of the last 256
  dead peers are pinged for ever, by node id.

## Scale

`python -m benchmarks.membership_scale --scenarios scale --nodes 500 1000 5000`, on 0.5 ms round trips. The simulator
charges no time for CPU work. Views are preloaded, and 100 nodes run a `Registry`, which sends no messages. The table has
the worst of 3 seeds, and 1 seed at 5,000 nodes.

| Nodes | 500 | 1,000 | 5,000 |
|---|---|---|---|
| At rest, bytes/s sent per node | 238 | 238 | 237 |
| 1 claim to 99% (s) | 0.002 | 0.002 | 0.002 |
| 48 claims to 99% (s) | 0.30 | 0.30 | 0.30 |
| The same, a quarter behind relay links (s) | 0.61 | 0.63 | 0.71 |
| KB sent per node for the 48 claims | 57 | 57 | 57 |
| 1 silent crash declared everywhere (s) | 8.8 | 8.2 | 7.3 |

At 496 nodes, until every node has every current record:

| Case | Seconds, per seed | KB sent per node |
|---|---|---|
| Cold start, seeds last, 3 claim changes per node within 2 s of joining | 3.5, 3.7, 3.6 after the last start | 950 |
| A third cut off for 90 s | 1.5, 1.8 after healing | 383 |
| Halves split for 5 minutes | 1.2 after healing | 369 |
| All 8 seeds replaced | 0.6, 0.3, 0.3 | 12 |

No node saw a death on its own side of a partition. A cold start of 1,000 nodes took 3.9 s and 1,891 KB per node (1 seed):
that traffic is linear in N, because every node must learn every record. A cold start of 5,000 was not run.

Real processes (`python -m benchmarks.membership_processes`: 496 forked processes with membership and registry only,
encrypted, on 32 cores shared with other work) converged 3.1 and 3.4 s after the last one listened, with 80 CPU-seconds in
total. At rest each used 0.13% of a core. An earlier version took 5.4 s and 145 CPU-seconds in its one run; the runs were
not alternated, so the difference is not attributed.

## A claim's way to its neighbours

`python -m benchmarks.membership_scale --nodes 480 --scenarios neighbours_pinned neighbours_free` runs 480 whole stage
nodes. It kills 1 or 48, starts their replacements together 15 s later, and counts the round trips from each claim until
the predecessor, the successor and stage 0 resolve it. Links lose nothing. The target is 2. The median is 0.5 in every
run, and so is the maximum for a single claim. The table has the maximum for 48 claims.

| Design | Pinned, 10 ms | Pinned, 300 ms | Free, 10 ms | Free, 300 ms |
|---|---|---|---|---|
| A claimant notifies those three (seed 1) | 17.7 | 3.3 | 0.5 | 0.5 |
| A holder also sends two new holders each other's records (seed 1) | 11.5 | 2.3 | | |
| A claimant also notifies its whole pipeline (seeds 1 to 3) | 1.0 | 1.0 | 1.0 | 1.0 |

Two pinned nodes that join together have never heard of each other, and no planner introduces them. The second design
met the target at 160 nodes, but when one of the two was stage 0 they notified no common member. A pipeline with no
surviving holder still depends on gossip.

## Wrong guesses

The first probe orders were an affine map and a rotation of the member indexes. Both are permutations, but with an even
member count both can preserve parity for several periods, and the contact graph then has two components. With
rotations, a departure missed its 0.5 s limit at 24 nodes in 9 of 10 seeds. Each period's order is now a single cycle.

## What breaks first beyond 5,000 nodes

These are estimates from the figures above.

1. **The rate of change.** With 2 batches in an interval, gossip carried about 150 records/s for the whole cluster. Above that, anti-entropy takes
   over, and each exchange sends whole buckets, so a cold start or a healed partition costs O(N) per node and exchange.
   The fix is to exchange `(node id, incarnation)` lists before records, under a digest tree that grows with N.
2. **The seeds.** Each join costs a seed a TLS handshake and a full table, about 0.7 MB at 5,000 nodes. A seed could
   answer with the address of a random member instead.
3. **Full views.** Every node holds every record and runs a timer for every suspect. A stage needs only its pipeline,
   its standbys and the entry nodes, so the last step is partial views, with full ones on entry nodes only.

## The batch rate bounded a partition's detection

Each suspect takes three rumours with reporters and one of its death. Seconds until the median node had declared 99% of the
deaths, when 495 simulated nodes lost 330 or 165 at once, with one seed:

| Batches per 100 ms | 165 remain | 330 remain |
|---|---|---|
| 2 | 4.5 | 3.3 |
| **4** | 3.9 | 3.1 |
| 8, and a queue of 1,024 | 3.8 | |

A node of the 330 sent about 700 datagrams at both rates. The other figures of this file are for 2 batches.

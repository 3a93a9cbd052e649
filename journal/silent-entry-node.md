# Detecting a silent entry node from measurements

## Problem

The client waited for 120 ms of silence and then 200 ms for a probe, so a silent entry node cost over 320 ms before a
resume began. The target for the whole gap is 350 ms, with tokens 75 ms apart.

## Design

- The silence that causes a probe is 1.5 times the 90th percentile of the node's last 32 intervals between chunks. The
  probe's deadline is 1.5 times that percentile of its round trips. Probes have their own connection.
- A suspicion starts a hedge and leaves the original connection open, so a mistake costs work and no time.
- An estimator that learns from every late answer was rejected unbuilt: two 3 s pauses would make the next detection take
  4 s. Stalls raise the deadline by at most 200 ms.

## Measurements

3 pipelines, 3 entry nodes, `chat`, 1 KiB activations, 7 silent losses a run. The nodes are the same in each pair, and only
the client differs. The 32-core machine was shared, with a load average of 25 to 90, and tokens took 80 to 150 ms, so only
the comparison means much. "Takeover" is the first new attempt after each fault, in milliseconds from the fault.

| Pair | Takeover, 0.2.0 client | Takeover, new client | Gap p50 / p99, 0.2.0 client | Gap p50 / p99, new client |
|---|---|---|---|---|
| 1, earlier scheduler | 300 to 459 | 103 to 261 | 634 / 805 | 512 / 795 |
| 2 | 404 to 491 | 83 to 354 | 856 / 1,182 | 1,709 / 2,260 (the cascade below) |
| 3 | 361 to 454 | 105 to 231 | 805 / 1,019 | 575 / 797 |
| After the fix, unpaired | | 139 to 268 | | 553 / 1,294 |

In an instrumented run the client suspected the node 88 to 156 ms after the fault. No run met 350 ms: the takeover and the
first token took most of the rest. A kill, which needs no detection, gave p99 gaps of 601 to 1,565 ms on this machine.
With a third of the cluster cut off, the p99 was 2.8, 3.4 and 3.5 s. In the last two, the slowest streams waited until
their entry node, which the client could still reach, answered 503.

Without faults, for 30 s each at a load average of 70: no takeover with 220 ms tokens, with 1.6 s tokens, with 16,000-token
prompts or with one entry node behind a relay link. With all three behind one, two stalls of over 90 ms caused 16 takeovers
among 61 requests. With 200 to 400 ms between the client and a scripted entry node, 186 requests caused no hedge.

## What failed

The first version caused a cascade. A survivor that takes over 40 streams stalls for longer than the 50 ms deadline, so
the client suspected it too and resumed them again on the third node: 233 takeovers in one run of kills. Now the deadline
is 1 s for 2 s after any move, and the same run had 117. A client that moved no stream does not know of the takeover, and
can still hedge away from a survivor.

Probing only a wholly silent node missed the streams of a cut-off node whose other streams still flowed. A stream that is
silent for 500 ms now causes a probe, and moves if the node answers 503. This did not change the measured p99.

## Stalled, not lost

With saturated cores, live entry nodes lost 56 to 189 requests in runs of 120 streams. Reproduced with 8 pipelines on 3
cores: all 19 takeovers had the reason `resume`, so the client caused them, and the holders' 2 s timeout caused none. Every
node's probes took 0.3 to 1.7 s, while the deadline was 0.05 to 0.3 s, and the client left whichever node answered last.

Raising the deadline for all would slow the detection of a lost machine. A TCP connect separates the two cases, because
a starved process's kernel still accepts it. Only such a node now waits, for twice the longest stall of any node in the
last 5 s. Two further runs had 5 and 0 takeovers; the 5 came within a second of each other, in the cold burst. The cost:
a frozen entry node is left after 200 ms at the earliest, not 50 ms.

## Spreading takeovers

`targets.py entry-kill`, 4 pipelines, 5 kills, one run each, on a shared machine:

| Pacing | From the first takeover to the last | Gap p99 |
|---|---|---|
| A lock, which admits one for every two loop iterations | 41 in 260 ms; 22 in 89 and 102 ms | 477 ms |
| Up to 10 ms in each iteration | 59 in 119 and 173 ms; 20 in 22 ms | 374 ms |

A takeover needs about 1.5 ms under the profiler, so the lock's waits dominated. In both runs all streams of a killed
node went to one survivor. The previous kill's replacement reported `entry_node_syncing` for 6 s: every outcome of the lost
store's requests is a new change, so under load some peer always trailed some feed, and the store was never retired.
In the simulator, with 10 outcomes a second, the replacement was healthy after 5.6 s. Faster syncs alone gave 2.4 s, and also
using the status from the latest sync gave 0.4 s.

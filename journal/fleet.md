# The cost-based scheduler on 496 machines

Stages ran on two-core virtual machines with free placement, under closed-loop `chat` with 15 streams per pipeline. The
network is a tunnel in user space that shares those cores, and the median stage lost 4 to 7% of a core to steal time. Each
figure is one run.

## Tuning on 6 pipelines

| Commit | Result | What followed |
|---|---|---|
| d2c99c4 | 829 tokens/s, 72% of the roofline. 112 rebalancing moves for 178 requests. | Smoothed costs. |
| d2c99c4 | After a failover, the target pipeline emitted nothing for 4 to 10 s. A short replay waited for the window that prompts kept full, and every token waited behind it. | Short replays have their own window (75c9887). A kill's longest gap fell from 8.0 s to 384 ms. |
| 75c9887 | The confirmation rejected two real link groups. 587 tokens/s, and one first token after 30.2 s, which fails `resume`. | A floor for chunks, tighter admission, and the survey changes below. |

Variants alternated every 15 s on one cluster, for 28 to 48 s each. Differences under 10% are unresolved.

| Commit | Chunk in positions; other change | Tokens/s | Gap p50, p99 (ms) | First token p50 (s) |
|---|---|---|---|---|
| c0df7b5 | Adaptive (8) | 857 | 89, 211 | 1.28 |
| | 4 | 850 | 90, 202 | 1.13 |
| | 4; 2 frames in flight per link | 909 | 89, 139 | 1.77 |
| | 4; 4 frames | 849 | 92, 166 | 1.40 |
| | 8; 2 frames | 840 | 91, 158 | 1.79 |
| | 2; 4 frames | 765 | 92, 155 | 2.64 |
| 75c9887 | Adaptive (4) | 754 | 103, 233 | 1.35 |
| | 8 | 701 | 105, 272 | 1.71 |
| | 8; Reno instead of BBR | 774 | 98, 244 | 1.34 |
| | 8; the timer always spins | 787 | 97, 248 | 1.42 |
| | 8; KV copies every 0.3 s (with a fifth fewer prompt positions) | 863 | 93, 222 | 1.36 |

The first guess was that queues on the links left stages idle. A smaller window shortened the gaps and delayed first
tokens, but left the throughput within the noise. A 5 ms pass took 5.25 ms at the median stage and 5.8 ms at p90, and a
0.05 ms position took 0.09 to 0.15 ms. The slowest of 8 stages thus bounds a pipeline near 80% of the roofline.

## The link survey

The 496 machines formed two groups of about 200, with a median of 169 MB/s inside and 52 MB/s between. About 100 more had
mostly slow links.

| Version | Result |
|---|---|
| 12ff903 | No result after 75 s. In a test, the slow hosts' probes lower the threshold and restart the classification. |
| Threshold fixed after 256 probes, 64 probes at once, up to 16 groups | Classified in 45 s, then rejected, although the confirmation skipped groups too small for a pipeline. It chose all others equally, and most were noise. |
| Up to 8 groups; the confirmation chooses hosts equally, and needs 22 of 32 probes | Grouped in 45 s, with 2,006 probes. Run 1 used this. A fixed threshold mixed 6 equal groups in a test, so 9831032 only leaves out surplus slow rates. |
| The same, under load | One slow link restarts the survey. It ran 5 more times in 11 minutes, and 967 names were reassigned. |
| 18a80e4: 32 random links are probed before a restart | Run 2. The first survey of 3 sites ended 30 s after the start. Single sites were still surveyed 3 more times in 5 minutes, two of them during or after the partition. |

## Full size

Both runs had 16 stage machines beyond 60 pipelines, 9 entry nodes and 6 clients on four-core machines, and 900 streams. Run 1
was 12ff903 with the third survey version, and no `--site`. Run 2 was 9312bce with three sites. It had 61 pipelines,
although `pipeline_count` was 60; that was not traced. Single stage faults were 3 s apart and lasted 20 s. Replacements
started on the same machine. nftables made the silent faults.

| No fault | Target | Run 1, 60 s | Run 2, 50 s | 0.2.0, pinned by link rate, on other machines |
|---|---|---|---|---|
| Tokens/s; share of the roofline | 90% | 6,916; 60% | 7,585; 65% | 8,690; 76% |
| 429s | None | 0.1% | None | |
| First token p50, p99 (s) | 0.6, 2.5 | 2.0, 16.8 | 1.4, 10.3 | 1.2, 4.9 |
| Longest gap of a stream, p99 (ms) | 250 | 818 | 975 | |
| Ring time p50, p90 (ms) | | 36, 107 | 39, 84 | 23 |
| Rebalancing moves per request | | 0.43 | 0.21 | |

A survey ran during run 1's window. Pipelines had 0 to 30 streams, and the cause of that spread was not traced.

| Fault (count) | Target p99 | Run 1: p50, p99 (ms) | Run 2: p50, p99 (ms) |
|---|---|---|---|
| Kill (7; 4) | 300 | 315, 949 | 333, 991 |
| Drain (7; 4), one of a spare in each run | 300 | 359, 1,158 | 332, 940 |
| Rolling replacement (7; 4) | 300 | 356, 1,610 | 339, 11,592; 2,108 without the gaps of the later partition |
| Silent loss (5) | 450 | 439, 704 | |
| Pause (5) | 450 | 495, 1,240 | |
| One-way cut (5) | 450 | 522, 1,605 | |
| Hung stage (5) | 450 | 408, 1,652 | |
| Failing stage (5) | 450 | 390, 959 | |
| Entry node killed (3) | 350 | 498, 1,720 | |
| Entry node lost silently (3) | 500 | 559, 2,357 | |
| 48 stages and an entry node at once (2) | p90 1,000; p99 3,000 | p90 1,527; p99 2,706 | |
| A third cut off for 60 s (1; 1) | 3,000 | 459, 15,328 | 560, 10,832 |

Only the mass loss's p99 meets its target. A stream's longest gap without any fault already had a median of about 300 ms. In
run 1, most streams counted under kills, drains and rolling replacements were moved by the planner's regrouping.

- **Mass loss.** Each broke 32 pipelines, and 55 of a possible 56 were ready after 5 to 8 s. From 5 to 10 s the rate was 75% of
  the earlier one, or 80% of what 56 pipelines could deliver. It reached 90% of that after 10 to 15 s.
- **Partition.** 94 streams in run 1 and 50 in run 2 waited over 3 s. In run 2, 48 of them began on the entry nodes that were cut
  off. Standbys avoid the primary's site but ignore the entry node's, so both copies can be out of its reach.
- **Promises.** No stream failed, and neither run had a false death. In run 1, `stagewire verify` fails `resume` for 2 of
  17,347 streams: prompts of 4,876 and 4,081 tokens got their first token after 41 and 31 s. Each moved twice from silent
  pipelines. `durability`, `output` and `epochs` pass in both runs, and `resume` passes for the 8,378 streams of run 2,
  which had no silent stage faults. `refusal` is untested. [scheduler.md](scheduler.md#what-went-wrong) has the cause and
  the fix (5a2fe4a), and that of the partition's tail (9435e88). Neither was measured again at this size.

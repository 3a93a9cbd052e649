# A scheduler that stays stable at full size

## Problem

Release 0.3.0 made 84% of a bare ring's tokens/s on 12 pipelines, against 90% for 0.2.0. With 480 processes on one host it
collapsed, and on one core its first tokens took 85 s. [scheduling-gate.md](scheduling-gate.md) has the gate, which failed.

## What was replaced

| Deleted | Now |
|---|---|
| `ReserveCapacity`, and `Intake`'s own choice of a pipeline | The first attempt is the reservation, and stage 0 may decline it. |
| `burst_factor`, `entry_count` in estimates, the assumed position time, `is_stale` | One check against the rate that finished work confirms. |
| The decode share that fell with lateness | Two constant shares. |
| Deadlines on the decode lane, and short prompts on it | Three FIFO queues. |
| Two rules for moves | One, against the median pipeline. |
| Abandoning a silent pipeline after eight timeouts | The hedge races until one attempt has a token. |
| The timer's spin | A queued pass. |

The scheduler did not shrink: see [the last section](#size).

## The data path on real machines

12 pipelines on 96 two-core machines, 9 entry nodes, pinned stages, closed-loop `chat`, 30 s for each run. Each row is one
run, and a block is one sequence of runs. Equal code varied by 5% between blocks, so only larger differences count. The
switches are in commit 765449d and its predecessors. Times are ms.

| Variant | Tokens/s | First token p50; p99 | Gap p99 | Longest gap p99 | CPU µs |
|---|---|---|---|---|---|
| **All first prompts at full length** | | | | | |
| Bare ring | 1,970 | 966; 28,531 | 135 | 330 | 70 |
| 0.2.0 | 1,752 | 1,431; 7,796 | 161 | 302 | 255 |
| New routing and a fixed share | 1,577 | 970; 10,863 | 234 | 415 | 315 |
| And one queued pass | 1,653 | 961; 12,913 | 227 | 643 | 287 |
| And a ring window of 96 positions, against about 290 | 1,695 | 1,371; 16,094 | 184 | 311 | 283 |
| And no link windows | 1,742 | 1,342; 14,958 | 163 | 305 | 271 |
| The same with 64 positions and a share of 1/2 | 1,611 | 7,530; 20,321 | 127 | 247 | 284 |
| **Short first prompts; 128 positions; no link windows** | | | | | |
| 0.2.0 | 1,867 | 1,125; 3,539 | 144 | 288 | 265 |
| Base | 1,866 | 926; 3,586 | 183 | 378 | 296 |
| A quarter of the progress messages | 1,870 | 920; 4,387 | 173 | 340 | 295 |
| Chunks of 8 | 1,867 | 930; 3,541 | 172 | 612 | 297 |
| One standby | 1,886 | 901; 5,088 | 172 | 934 | 284 |
| A share of 1/2; of 1/5 | 1,857; 1,828 | 1,011; 868 (p50) | 180; 196 | 400; 381 | 287; 307 |
| **Next block** | | | | | |
| Base | 1,772 | 959; 3,844 | 202 | 349 | 321 |
| At most 2 chunks between two tokens | 1,831 | 1,057; 4,622 | 172 | 308 | 322 |
| Stage 0 paces 1,600 positions/s | 1,749 | 978; 3,889 | 225 | 628 | 337 |
| Link windows | 1,711 | 974; 3,888 | 199 | 532 | 339 |
| No queued pass | 1,692 | 921; 3,951 | 215 | 533 | 334 |
| **Any queued pass starts at the previous one's end** | | | | | |
| Bare ring | 2,137 | 864; 10,261 | 110 | 406 | 73 |
| 0.2.0 | 1,858 | 1,117; 3,872 | 151 | 275 | 270 |
| Base | 1,849 | 925; 4,249 | 186 | 356 | 318 |
| The window of 0.3.0; with link windows | 1,757; 1,789 | 887; 915 (p50) | 232; 188 | 345; 343 | 324; 332 |
| At most 2 chunks, and fewer progress messages | 1,947 | 998; 4,351 | 163 | 334 | 312 |
| Chunks of 8, and 160 positions | 1,952 | 861; 3,747 | 151 | 298 | 293 |
| **Chunks of 8, one lap in flight, sending counts in the share** | | | | | |
| A share of 1/3, with and without link windows | 1,864; 1,835 | 921; 878 (p50) | 155; 191 | 539; 403 | 295; 293 |
| A share of 1/5, likewise | 1,925; 1,934 | 914; 885 (p50) | 151; 152 | 283; 286 | 305; 297 |
| Chunks of 16 | 1,811 | 903; 3,037 | 201 | 1,141 | 290 |
| **Free placement; receiving counts too** | | | | | |
| 0.2.0, pinned | 1,785 | 1,106; 3,826 | 191 | 590 | 278 |
| A share of 1/3 | 1,863 | 1,060; 4,615 | 172 | 483 | 325 |
| A share of 1/4, and a horizon of 24 tokens against 48 | 1,914 | 1,032; 3,685 | 166 | 302 | 317 |
| A share of 1/4, and no queued pass | 1,780 | 1,149; 4,710 | 171 | 333 | 315 |

So the queued pass gains about 5% by itself (1,653 against 1,577; 1,772 against 1,692), and without it the rate equals that
of 0.2.0 (one run). The link windows cost nothing measurable, and stay because KV copies need them.

**The missing 8%.** A trace of every micro-batch on every stage found it. With no prefill, each ring made 190 to 197
tokens/s. During prefill, which is 60% of the time, it made 110 to 140. Tokens crossed links in 1 to 8 ms while chunks took 4 to
50, so tokens did overtake. They queued at one stage instead, for 17 to 27 ms: the one whose machine was busiest with the
network's tunnel, and woke 1 to 2.4 ms late. A position is 0.05 ms on the device, but about 0.3 ms of that process's time, and the
share counted only the former. A large window fed that stage more chunks than it could forward between two tokens.

Wrong guesses: that the acknowledgements, the progress messages or the second standby cost the rate; that tokens waited in
link queues, so that pacing would help; and that one queued pass is enough. A chunk's pass is too short to hide anything, so
the token behind it must be queued too. Counting every wake delay as a fixed cost made busy machines batch 2 tokens, which
cost their rings a quarter, so only the part that exceeds a pass counts.

**Kills.** The worst gaps, 570 to 750 ms, were streams that chose the empty pipeline that had just been rewired, and waited
for its handshakes. A fetch is now priced at four round trips. With a credit of their own for replays, which had waited out the
prompts' debt at every stage, the p50 and p99 fell from 320 and 568 to 235 and 359 ms (0.2.0: 213 and 415). The two changes were
measured together.

## Free placement on two link groups

Another cluster's 104 stage machines formed groups of 65 and 39, with slower links between them. Method as above, with 4 kills
after each run. The bare ring made 2,154, 1,986 and 2,005 tokens/s there.

| Commit | Tokens/s | 0.2.0, pinned, in turn | First token p99 (s); that of 0.2.0 | Change |
|---|---|---|---|---|
| 75fabca | 1,777, 1,555, 1,761 | 1,895, 1,808, 1,799 | 5.4, 8.7, 8.6; 4.8 | The load began before the regrouping had ended. |
| 9bd52d2 | 1,795, 1,810, 1,805 | 1,852, 1,828, 1,795 | 5.8, 8.0, 5.3; 4.7 | A later start, smaller chunks on slow links, and waits priced by their square |
| d3f5538 | 1,694, 1,679 | 1,803 | 7.2, 10.1; 4.6 | Only device time counts in the share. |
| 6921e85 | 1,803 | | 7.0 | The larger of the device's and the process's time counts. |

The first run of 9bd52d2 failed `verify`: the script stopped 4 s after the load, while 3 prompts were still queued. Later runs
allow 12 s. With 8 spares, 75fabca made 1,817 tokens/s against 1,761 (one run each, within the noise).

## The share, on one host

The gate's comparison with 0.3.0 ran late, and ecc95a7 failed it: `chat` first tokens took 465 and 1,811 ms (p50, p99) against
328 and 1,205, for 5% more tokens/s and longest gaps of 138 against 196 ms. The share added the sending time to the device's,
although the queued pass overlaps them. Single runs of `chat --duration-scale 0.3`:

| What counts in the share | First token p50; p99 | Tokens/s |
|---|---|---|
| 0.3.0 | 285; 906 | 1,502 |
| The sum (5.5% steal time) | 479; 1,947 | 1,492 |
| The sum, with a share of 1/2 | 241; 787 | 1,526 |
| The device alone, which cost 6% on real machines | 221; 758 | 1,524 |
| The larger of the two, which stays | 283; 1,251 | 1,512 |

The squared wait also applied to replays at first, and failed `test_replays_leave_a_standby_that_lost_the_same_stage`. That
case is near the cluster's capacity: its last stream resumes after 29 to 34 s over six seeds, and after 30 s with the test's.
Replay shares of 4/5 to 7/8 gained 1 to 2 s, and an earlier move nothing. Its 25,000 prompt positions and their tokens are
slower than the 100 MB/s that the bound in the guarantees assumes.

## The final runs

Commit 9950dcf. The 12 and the 60 pipelines ran at the same time, on separate machines with three link groups (47, 31, 18 and
203, 179, 98 hosts). Times are ms, and the first token is p50; p99.

| Pipelines | Version | Tokens/s | First token | Longest gap p99 | Kill gap p99 | Survey |
|---|---|---|---|---|---|---|
| 12 | New | 1,646 | 1,515; 10,163 | 410 | 926 | Rejected |
| 12 | New | 1,884 | 1,099; 5,985 | 598 | 470 | Confirmed |
| 12 | New | 1,744 | 1,477; 9,468 | 448 | 449 | Rejected |
| 12 | 0.2.0 | 1,864, 1,787, 1,811 | 1,419; 4,530 (medians) | 296, 337, 313 | 387, 391, 294 | Pinned |
| 12 | Bare ring | 2,054, 1,846, 1,989 | | | | Pinned |
| 60 | New | 8,136 | 1,606; 9,973 | 489 | 447 | Rejected |
| 60 | New | 7,990 | 1,658; 11,580 | 677 | 1,087 | Rejected |
| 60 | New | 8,406 | 1,555; 9,851 | 570 | 534 | Rejected |
| 60 | 0.2.0 | 9,154, 8,691 | 1,423; 4,655 and 1,658; 5,339 | 414, 615 | | Pinned |
| 60 | Bare ring | 9,817 | 1,027; 13,822 | 562 | | Pinned |

Parity is missed: the rate is within 4% at 12 pipelines, but the times are not within 10%. Every rejected survey had reached the
limit of 8 groups, where there were 3. The guess that the confirmation was too strict for a harmless split was wrong: comparing
its probes by rank, instead of with the threshold, rejected the survey too (8,008 tokens/s, one run), and was not kept. So the
classification itself is probably noise, perhaps because 64 probes at once share their hosts' bandwidth. Fewer were not tried.

In the partition, the clients ran on the entry nodes' hosts, so a third of them were cut off too. Clients on the smaller side had
a p90 gap of 38 to 46 s. Those on the larger side had 5.5 to 6.1 s, and 8 of their 1,793 streams waited over 30 s. The four
worst streams continued at the heal. That their clients could reach no holder is an inference, and was not checked.
That history fails `verify`. Its first `resume` violation, of 31.4 s, is a stream that an entry node on the smaller side took over, and
moved three times in 3 s. Another prompt had no token yet when the script stopped. Neither was traced further.

On one host (three runs against 7aa0ddd), the final rule's `chat` first token is 350; 1,473 ms against 322; 1,261, so its p99 still
fails the gate's 10%. d3f5538 had 262; 978.

## Saturated cores

`benchmarks/saturation.py --output-tokens 128` on 16 cores of a host whose other cores were busy. One run each.

| After | Tokens/s | Sockets | Takeovers | Note |
|---|---|---|---|---|
| Fixed standbys, minimum round trips, lazy lanes | 1,062 and 126 | 128,000 | 1,500-2,500 | 0.2.0 with the same client: 1,030 and 199,000 sockets |
| A sample of 12 pipelines; moves against the median | 900 | 111,000 | 1,155 | Moves fell from 860 to 99. |
| The client counts outstanding probes as stalls | 1,740 | 58,000 | 113 | The first run in which all 900 completed in time |
| A client that waits for its quorum is attached; one bulk lane | 2,083 | 31,000 | 1 | 450 preemptions had each fetched from new peers. |

The largest cause was outside the nodes: the resuming client left each slow entry node for the one that answered first, and
submitted again. After that, a stage's CPU time was 47% micro-batches, 17% KV copies, 9% heartbeats and 6% datagrams. Three more
loops were in there: slow links switched on the copying of single rows, made chunks shrink to one position, and caused a ping
every 2 s.

The gate's own case has 512 tokens. On 9950dcf and 16 cores, with tests running on the other 16, it failed: 38,154 sockets, and one
false death during the start. All 900 streams completed and passed `verify`, at 1,937 tokens/s, with 177 moves, 55 takeovers and 32
preemptions, which probably opened the extra connections. A second run, also beside other work, was stopped unfinished after 7
minutes. [starved-nodes.md](starved-nodes.md) continues this section and the next.

## One core

8 pipelines and 40 clients with 1,000-token prompts. The core's speed varied by a factor of two between runs.

| Rule | Accepted in 45 s | Longest first token (s) |
|---|---|---|
| Each pipeline counts with at most the prompt's length, and a slow estimate raises the limit | 21, 14 | 44, 52 |
| The limit ignores that estimate, which sharing inflates | 14 | 70: four prompts joined one stale pipeline |
| The same with whole chunks | 21 | 68 |
| Every prompt counts | 26, 15 | 30, 46 |
| The rate is averaged over 2.5 s | 31, 26, 31 | 36, 31, 27 |
| The pipeline's own queue counts once for each busy pipeline | 36, 18, 26, 26 | 25, 36, 23, 23 |

In the run with 36 s, acceptance itself took 23 s: 40 waiting prompts ranked the pipelines ten times a second, on an entry node
with a few percent of a core. They now back off.

The final rule counts a started prompt whole, and limits an input's own time. On an otherwise idle host it accepted 28 prompts in
time, twice, with first tokens of at most 21 and 22 s. With the host's other cores saturated, this core ran at about half that
speed, and the test failed: 13 to 19 accepted, and 28 to 44 s. An entry node then gets 2% of a core, so that the lookup before
admission takes 1 to 3 s, the quorum write 2 s, and acceptance up to 21 s. The stages' CPU time was 17% pass ends, 16% datagrams,
12% received batches, 7% acknowledgements and 6% heartbeats, and the idle cluster alone takes 28% of the core. Not tried: a gossip
interval that grows with a node's stalls, and an admission deadline that starts before the lookup.

## Size

The scheduler has about as many lines as in 0.3.0, and the expectation of fewer than 0.2.0 is missed. Routing's deletions were
offset by the decline, `abandoned` and the expiry of estimates. Each further candidate was switched off alone:

| Switched off | Result |
|---|---|
| The achieved prefill rate | `test_slow_model` fails, and one core's first tokens took 57 s against 44. |
| Probing idle links again | `test_pipeline_that_was_slow_receives_prompts_again` fails. |
| The refusal of much slower pipelines, with the hedge credit per token | `test_burst_on_every_entry_node_keeps_first_tokens_within_the_promise_and_links_busy` fails. |
| Progress messages; the latency from the fastest token; the fetching rule for moves; the postponed queue limit | The simulated tests pass. Each came from a case on real processes that was not run again, so they stay, at about 30 lines in all. |

What 0.3.0 added to 0.2.0 is mostly health checks, cost fitting, row copies and link windows, which tests require.

## With the new link survey

Commit 1c6246a on 8 pipelines, which was all that the remaining machine time allowed. The stages formed two groups of 32, and both
surveys found them in 10 s, with one host ungrouped. Two alternating pairs, 25 s and 3 kills each, all of which pass `verify`:

| Version | Tokens/s | First token p50; p99 | Longest gap p99 | Kill gap p99 | CPU µs |
|---|---|---|---|---|---|
| New | 1,264, 1,267 | 857; 3,563 and 799; 3,790 | 310, 332 | 390, 324 | 270, 300 |
| 0.2.0, pinned | 1,277, 1,273 | 886; 3,150 and 928; 4,052 | 298, 284 | 417, 267 | 238, 251 |

The rate, the first tokens and the kill gap are at parity. The longest gap is 10% worse, and the CPU time 17%.

## One host, on the final scheduler

Commit 718c866 in turn with 7aa0ddd, seeds 9300 to 9302, in ms. `chat` has the p99 of the longest gap.

| Case | Gap | Gap, 0.3.0 | First token p99 | First token p99, 0.3.0 |
|---|---|---|---|---|
| `chat` | 173, 148, 186 | 223, 201, 190 | 1923, 1112, 945 | 1572, 1258, 1138 |
| `kill` | 263, 175, 179 | 328, 212, 212 | 1889, 1947, 1905 | 2462, 1344, 2484 |
| `drain` | 170, 150, 189 | 220, 194, 224 | 2125, 2217, 2023 | 2028, 1289, 1457 |
| `rolling` | 181, 167, 156 | 242, 192, 232 | 1663, 1587, 1559 | 2409, 2415, 1937 |
| `silent-loss` | 305, 243, 260 | 351, 304, 277 | 2888, 2605, 3113 | 2526, 1886, 2791 |
| `pause` | 319, 273, 258 | 292, 344, 328 | 2699, 1249, 1720 | 1481, 1097, 1600 |
| `one-way-cut` | 305, 326, 2637 | 720, 359, 338 | 1666, 2185, 2367 | 2815, 3112, 2537 |
| `forward-hang` | 344, 319, 295 | 473, 399, 337 | 2560, 2022, 2237 | 1816, 2746, 2474 |
| `entry-kill` | 317, 374, 440 | 524, 397, 359 | 1277, 1351, 1442 | 1854, 1189, 1458 |
| `entry-silent-loss` | 496, 510, 489 | 607, 530, 486 | 1738, 1560, 1550 | 1717, 1734, 1465 |
| `mass-loss` | 456, 402, 450 | 774, 678, 803 | 2390, 1371, 1598 | 2175, 2907, 1349 |

**The one-way cut's 2.6 s** recurred in 2 of 26 further runs (seeds 9403 and 9404), and not in four with its own seed. Each time a
single stream waited. It was hedged within 0.2 s, onto the pipeline whose own cut had healed 1 s before. The probable cause, which
is not confirmed, is a KV fetch over a connection that is still in TCP's retransmission backoff, with a timeout that the cut's
ring time has inflated. It is not fixed, and 0.3.0 has too few runs to show whether it does the same.

**`mixed`** has a p50 first token over all users of 5,778, 5,769 and 6,061 ms, against 5,222, 7,385 and 8,255. That figure is unstable: with
three other seeds, abe8ffb had a median of 4,543 against 1,472. The `chat` users had 366, 358 and 393 against 470, 463 and 533.

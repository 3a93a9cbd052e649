# An entry node's work follows its own traffic

## The problem

Every first stage sent every status to every entry node, and routing spread each node's streams over all pipelines. So a
node's messages grew with the cluster, and more entry nodes did not divide them. At 38c6a48, with 500 pipelines, 64
entry nodes and 117 streams on each, a simulated node received 11,615 messages a second for 1,500 tokens: 5,383 statuses,
and 2,300 `Tokens` that only showed progress. It used 97% of a core. (0.4.3 used 270%, with its old request log.)

The figures below are from `benchmarks/scheduler_scale.py` and `benchmarks/entry_cpu.py`. The host was shared and loaded,
and one case drifted by a third within minutes, so message counts are more reliable than times.

## What a node knows

| Option | Result |
|---|---|
| Views of a subset only, and a lookup on demand | Not built. A takeover, a cached prefix, a standby and `/v1/cluster` each name a pipeline outside the subset, and each would need a wait and a timeout. |
| Views of all pipelines. Changes of state arrive at once, and only load and progress age. | Chosen. Stage 0 already declines an attempt whose assumptions are outdated, so an old view is safe to use. The connections remain: two for each pipeline. |

A node gets every status of the pipelines where it has attempts. The others share about 120 a second. With up to 12
pipelines nothing changes.

## Keeping the attempts on few pipelines

Subscriptions alone gain nothing while 112 streams use 53 of 60 pipelines. With 60 pipelines and 8 nodes:

| Rule | Pipelines for each node | Statuses/s | `Tokens`/s | Streams on a pipeline |
|---|---|---|---|---|
| 38c6a48 | 52.5 | 656 | 2,176 | 13 to 16 |
| A pipeline without an attempt counts one more stream | 55.6 | 621 | 2,283 | 14 to 16 |
| The same, and only the newest statuses are candidates | 53.2 | 587 | 2,252 | 13 to 16 |
| The same with two more streams; with three | 42.9; 29.8 | 485; 354 | 1,941; 1,706 | 13 to 17 |
| A fixed home range, and one; two; three more streams outside it | 54.6; 36.8; 22.6 | 604; 424; 292 | 2,391; 1,988; 1,640 | 13 to 16 |
| The same with jitter on the status intervals, two; three | **17.9**; 15.1 | **262**; 232 | **1,520**; 1,447 | 13 to 16 |

Three guesses were wrong:

- That a preference for used pipelines would organize itself. Each exception becomes a used pipeline, so the set only grows.
- That one stream is a preference. Loads differ by one most of the time, so it only makes ties.
- That the newest status is new. All pipelines had been asked at the same moment, and reported in step. While the load
  rose, every outside pipeline then looked lighter.

The cost is an imbalance under uneven traffic. With all 900 streams at one node and three more streams, the pipelines had
12 to 18, against 14 to 16. So it is two, and less wherever that would slow tokens by over a quarter: with one stage,
a second stream halves the rate, and 120 streams had shared 68 of 240 pipelines.

At 500 pipelines the median for moves came from statuses up to 4 s old. A rising load then moved 1,337 of 9,075
streams. The median now uses only recent statuses.

A request for a status first made stage 0 send one to all its subscribers. With 64 nodes asking, that doubled the rate.

| 500 pipelines, 64 nodes, one run each, side by side | 38c6a48 | 8d418a1 |
|---|---|---|
| Pipelines for each node | 105 | 18 |
| Messages a second: all; statuses | 11,615; 5,383 | 2,300; 373 |
| Streams on a pipeline | 13 to 18 | 13 to 17 |
| First token: p50; p99 (s) | 0.157; 0.64 | 0.154; 0.70 |
| CPU time | 104.5% | 31.5% |

These two times leave out the simulated disk's copy of its database at each commit, which the 97% include. The host was busier. With the
copies, the new code used 43 to 47% before the last fix.

## CPU time for each token on real processes

| 900 streams, 8 nodes, 60 pipelines; 32 cores with about half stolen | µs for each token, three alternating runs |
|---|---|
| 38c6a48 | 556, 579, 593 |
| e402b34 | 399, 425, 442 |
| e402b34 without token slots | 395, 467, 438 |

The same commit needs 330 µs on a quiet machine, so only the ratio of 0.73 carries over. **The aim of a third is missed.**

Single runs with 16 pipelines and two loaded nodes, counting only those two:

| Change | µs for each token |
|---|---|
| Subscriptions, and progress to the members within a budget | 238 to 198 |
| Steady streams checked twice a second, no allocation for a token, a cheaper stream limit | 265 to 238 |
| Tokens in common slots of 10 ms; of 20 ms | 238 to 207; 194 |

The slots' gain did not show on the large machine. They add up to 12 ms to a gap, which broke a fault test's limit of
150 ms, so a node asks for them only above 600 tokens a second.

What remains, from a profile of that small case at 290 µs:

| Work | µs for each token |
|---|---|
| A token: wake-up, read, decryption, the stream, the driver, the event and its write | 70 |
| A request at its node: parsing, admission, calls to the log | 35 |
| A request at the other members: three calls to each, every one a task, a transaction and a change of thread | 65 |
| Heartbeats and progress of requests, and their checks and saves at the members | 40 |
| Statuses and ticks at the loaded nodes | 25 |
| Statuses, ticks, reports and gossip at the six idle nodes | 55 |

No part is over a quarter. The code runs on cold caches: a saturated node needs 17 µs for a token and 4 ms for a request,
which is 35 µs for each token of `chat`. So the time for each token falls as the load rises, and closing the gap at
this load means waking less often, which is latency. Batching the log's calls is the largest step left.

## Not changed

- Admission in an outage still asks every entry node. It asks only for a prompt that its own node would accept, and the
  rule accepts about 20 s of replay for the whole outage.
- The rate of finished prompts is now stage 0's counter. The difference of two statuses missed every prompt between them.
- Planners beyond the second still plan while a pipeline is missing, once in the delay after which they would act.
  Without that, two planners that cannot connect to the only spare would leave it unused.
- A request still reads the pipelines that have an unfinished prompt, and copies the list of usable ones.

## A prompt hid a stalled token connection

On 160 machines, one pipeline's streams paused for 1.1 s with no hedge. The suspects were the new status intervals and a
lag of the entry nodes, but those had none. The stages' counters showed 600 positions of a prompt in that second. Prompts
have their own connections, and their chunks counted as progress while that of the tokens awaited a retransmission. A
chunk now counts only while no token is overdue. The simulated gap fell from 2.2 s, the prompt's length, to under 0.5 s.

## Periodic work of a busy node

On 480 machines, nine entry nodes used 4.6 cores for 8,300 tokens/s. The guess was the request log. `perf` showed 69% of the time in
the interpreter, 14% in the kernel and 2% in SQLite. The host lost up to 85% of its CPU time, which made sampled profiles useless. So
`benchmarks/scheduler_scale.py` ran with a profiler whose clock counts calls and returns: 60 pipelines, 9 nodes and 8,100 tokens/s.

| Thousands of profiler events a second on one node | Before | 55f5392 | Change |
|---|---|---|---|
| Sending progress to the members | 124 | 43 | With over 50 requests, only the heartbeats carry tokens. |
| Receiving it from other nodes | 86 | 33 | The same, and no comparison without an overlap. |
| Checking the followers | 65 | 16 | `heard_at` is a field, and no generator runs. |
| Saving their progress | 43 | Under 7 | One running driver needs no ranking of reports. |
| Predicting token times | 88 | 24 | Again only once a cost has changed by 2%. |
| Tokens | 87 | 88 | |
| All | 863 | 571 | |

The first change has a cost. If a request's entry node and both ends of its pipeline are lost together, and its client sends no token
ids, up to 0.5 s of tokens are generated again instead of 0.25 s.

**A third fewer calls saved far less CPU time.** `entry_cpu.py --pipelines 20 --entries 5 --loaded-entries 3 --idempotency-keys` on four
cores of a shared host, with and without 55f5392, in three alternating pairs:

| | Without | With |
|---|---|---|
| µs of all entry nodes for a token | 303, 340, 344 | 314, 303, 333 |
| As a multiple of the stages' time, which shows the host's speed | 0.67, 0.65, 0.67 | 0.61, 0.63, 0.61 |

The removed work ran in loops, on warm caches. Each message runs on cold ones, so the count overstates the former.

What remains:

- **2,080 messages a second for 900 tokens.** A node uses 30 pipelines, also on real machines, because a prompt's wait outweighs the home
  range. Each sends 10 statuses, and a sign of progress every 25 ms. Halving that rate would save an estimated 2%, and delay the
  detection of a silent fault.
- **The request log** makes 56 transactions a second, of 1 ms each on its thread. A third are the promises for idempotency keys, which Paxos
  needs. Sending publications with the next call would save under 2% of the messages, so it was not built.
- **The disk.** A commit wrote nine pages of 4 KiB: the first page, two of the metadata, two of indexes, and the rows. Updating the
  metadata in place saves one. That is about 2 MB/s. The other three quarters of the 10 MB/s on real machines were counted for the whole
  machine, and were not traced. The nodes waited for their disks 1% of the time.

# A takeover attaches to the running attempt

## Problem

Stage 0 ended the attempts of an entry node whose connection it lost. Each takeover then opened a new attempt on every
stage, replayed up to a block, and waited one lap for its first token. On 480 machines, the loss of an entry node paused
its streams for 2.6 s, while that of a stage no longer showed. A member often took a request over before its client
resumed elsewhere, so it moved twice.

## The measurement came first

The report charged a gap to every fault that had ever touched the stream, including the gaps of the warm-up and of the next
fault. A fault now gets the gaps from its start until 5 s after its end. A gap that spans the next fault counts whole
under both only if the stream had not recovered in between. What no fault explains is reported as the other gap.
**The figures below are therefore not comparable with those of [fault-gap.md](fault-gap.md).**

`benchmarks/fault_steps.py` splits a gap into its steps. A gap is the age of the last token at the fault, which is up to
one token time, plus the time until the next token. No design can shorten the first part.

## Options

| Option | Why not, or why |
|---|---|
| The checkpoint names the attempt, and a message of its own attaches | A miss costs a second round trip, and a node that attaches twice cannot tell old tokens in flight from new ones. |
| The new driver takes the attempt from the old one | A client's hedge, or a partition, leaves two drivers with clients. They would take it from each other in turn. |
| Members attach at the reset, before the clients arrive | It helps only if the client then picks that member. |
| **`OpenAttempt` attaches if it can, and an attempt has several readers** (chosen) | A miss is an ordinary open, in the same round trip. A false suspicion computes nothing twice. |

Stage 0 compares the bytes of the input, the sampling parameters and the cache namespace. So an attachment is right
even if the hint is stale, or if two groups accepted one key with different prompts. The table of attempts belongs to one
epoch. Outcomes still come only from the log, so readers need no fencing: two drivers already could not disagree.

- A finished attempt stays until a reader confirms its end. Otherwise the streams that end during the takeover
  regenerate their last tokens, and with 256 tokens a stream those are the p99.
- An attempt without a reader first yielded its KV capacity, as it used to by ending. A prompt that arrived before the
  resume then evicted it: 5,098 replayed positions in the test. It now keeps its class for its 5 s. The cost: after a
  reset between two live nodes, the old attempt runs for 5 s beside its replacement, as it does after a silent loss.
- Members waited 0.5 s for a client. A fixed 2 s was still a cliff, because a storm of 900 resumes can take longer, and
  the members then doubled the work of the late node. The wait now grows while that driver's other clients arrive.

## What each change gained

The host was shared and loaded, so only differences within a row count.

| Change | Measurement | Before | After |
|---|---|---|---|
| Attach | From the takeover to the next token, median, `entry-kill` with 3 pipelines on 4 saturated cores; one run each | 75 ms | 35 ms |
| | Repeated work in those runs | 0.5% | 0.0% |
| Progress within a budget | Cores of the driver of 900 streams; of each follower. One run each | 0.56; 0.12 | 0.46; 0.07 |
| The client resumes the oldest token first | `entry-kill` p99, 120 streams on 8 pipelines of 2 stages; two alternating pairs | 351, 317 ms | 312, 225 ms |

**Progress.** Members got every token within 10 to 50 ms, because a takeover recomputed what they lacked. They now get 400
updates a second from each node, and the heartbeats. If the pipeline is lost together with the entry node, the new
driver therefore regenerates up to 0.1 s of tokens with 40 streams on that node, and 0.5 s with 200 or more.

**Order.** One client process handled all resumes step by step: all connects, then all requests. The entry node was idle
meanwhile, and the stream with the oldest token was as likely to be last as any. Releasing one resume in each iteration of the
loop would fail on a busy loop, so any backlog leaves in eight. The first version waited after marking the node
unreachable. A probe in flight then marked it healthy again, and the resume went back to it.

## Results

`chat`, 3 entry nodes, 120 streams, three faults of each kind in a run. The p99 fault gap is in milliseconds, from
alternating runs with seeds in order. The client is the new one in every run. Every run passed `verify`.

| 8 pipelines of 2 stages, 1 KiB activations, 4 cores of a loaded host | 38c6a48 | Attached |
|---|---|---|
| `entry-kill` | 365, 253, 402 | 216, 205, 165 |
| `entry-silent-loss` | 568, 429, 334 | 282, 288, 275 |
| Longest gap of the streams without a fault | 175, 162, 149 | 132, 133, 143 |

| 8 pipelines of 8 stages, 32 virtual cores | Target | 0.4.3 | 514fd88 |
|---|---|---|---|
| Seconds for which the virtual cores waited for their host | | 803, 298, 391 | 571, 410, 14 |
| `entry-kill` | 180 | 679, 467, 581 | 868, 443, 321 |
| `entry-silent-loss` | 350 | 1,798, 589, 1,029 | 484, 835, 404 |
| `kill` | 170 | 1,051, 183, 496 | 805, 209, 209 |
| `silent-loss` | 250 | 835, 441, 323 | 392, 471, 257 |
| Longest gap of the streams without a fault | | 715, 204, 496 | 535, 346, 237 |

**No target is met in the second table,** and only its last run had its cores. Even there, streams without a fault paused for
longer than two of the targets. An earlier series ran two such clusters at once, with waits of 65 to 960 s, and showed only the load.

900 streams of one killed entry node, all resuming on one other: 3.0 and 3.8 s at 38c6a48, with 1,300 takeovers in the first run,
against 1.9 and 3.0 s with 900. Runs on a quieter host gave 1.5 to 1.6 s. The target of 1 s is missed.

## Where the time goes

Median and maximum, in milliseconds after the fault, in that last run:

| Step | `entry-kill` | `entry-silent-loss` | `kill` | `silent-loss` |
|---|---|---|---|---|
| Last token (median) | -43 | -44 | -14 | -20 |
| The client has seen the reset | 55, 90 | | | |
| Taken over, or new attempt | 150, 258 | 291, 337 | 36, 50 | 133, 176 |
| Attached | 158, 263 | 302, 339 | | |
| Next token | 163, 266 | 322, 344 | 135, 187 | 180, 219 |

- **`entry-kill` is the CPU time of the resumes.** The attachment takes 8 ms. Before it, each resume costs the client
  about 0.8 ms and the entry node 1 to 2 ms, and 40 to 70 arrive together. The profile is flat: the read, the query and the new
  driver take 30%, HTTP 25%, the tokens of the streams that have resumed 15%, and garbage collection 5%. In the storm, the
  client also needs 0.3 s before its first request arrives, and a token takes 0.14 s.
- **A wrong guess:** that the read waits for the disk thread to get the interpreter lock. The main thread's CPU time and
  its wait for a core add up to the wall time, so reads from memory would gain little.
- **`entry-silent-loss` is detection.** The first resume came after 90 to 160 ms on the small cluster. Why it took twice as long
  on the large one is not traced.
- **`kill` is one lap.** The simulator has no CPU time, and gives at most 158 ms for `kill` and 250 ms for `silent-loss`
  (8 pipelines, links of 4,000 activations/s, 10 faults each): up to 90 ms since the last token, and 30 to 85 ms for a replay
  that waits for the running pass at each stage. Real processes add 36 ms until the attempt starts and about 50 ms to the lap.
  Two things could shorten that, and were not tried: replays travel in chunks of 2 to 4 positions even when 20 arrive
  together, and an idle pipeline attracts the streams although its copies are two blocks behind.
- **The new request log and `kill`.** Three earlier pairs were slower than 0.4.3 (522, 281, 222 against 449, 235, 177 ms). No
  step of a stage's failover calls the log, and the old report made that figure the longest gap of a stream's whole life.
  With the new report, the two runs of the second seed had spanning gaps of 125/167/182 ms (p50/p90/maximum), against
  130/154/183 ms in 0.4.3. So no difference shows, but this noise would hide one of 40 ms.

# Keeping the promises on starved nodes

Commit c8e3ab0 failed two gate cases on a host that was slower than the one it had passed on: a false death among 488 processes,
and a first token after 39 s on one core.

## The false death

The dead node was an entry node that streamed tokens throughout. Its event loop took 0.7 s for an iteration, and read 64 datagrams in
each, fewer than gossip delivered. It heard of its suspicion after 13 s. A poll now reads the whole backlog, and only rejected datagrams
end it early. The first guess, that the gossip of stall times saturated the cores, was wrong: it is 0.2% of their time there, and 6% on one core.

| `benchmarks/saturation.py`, one run each | c8e3ab0 | With the first four rows of the next table |
|---|---|---|
| 32 cores: false deaths; takeovers; first token p99 | 1; 7; 17.1 s | 0; 0; 4.9 s |
| 16 cores: sockets; takeovers; first token p99 | 24,476; 12; 11.3 s | 22,669; 4; 10.8 s |

The 38,154 sockets of the earlier 16-core run came with other work on the remaining cores, and did not recur.

## One core

Runs were made side by side, each on a core of its own, which slows all of them as a busy host does. A core's speed varied by a factor of
two within a batch and between batches, so only large differences count. The limits are 15 prompts and 30 s.

| Change, added to those above | Runs that pass | Accepted in 45 s | Longest first token (s) |
|---|---|---|---|
| None | 3 of 5 | 10-20 | 26-36 |
| Chunks grow with the ring's queueing | 0 of 5 | 7-16 | 30-42 |
| No latency pings from a stalled planner | 3 of 5 | 12-18 | 25-40 |
| A prompt is hedged after 1 s, and a client waits 4 stalls instead of 2 | 6 of 7 | 13-28 | 22-31 |
| KV copies in fewer frames | 7 of 7 | 19-29 | 20-26 |
| The moves of [mass-replay.md](mass-replay.md) | 19 of 20 | 16-38 | 20-31 |
| A starved node does not hedge prompts | 10 of 11 | 22-36 | 20-33 |
| Nor moves them | 11 of 11 | 18-37 | 20-28 |
| The attempt that has got further wins | 21 of 22 | 21-30 | 20-34 |
| Starvation is read from the dispatcher's timer | 7 of 7 | 24-35 | 20-29 |
| A starved node admits with a margin | 15 of 15 | 20-32 | 19-24 |

The first two changes show no gain by themselves. They stay because they remove frames and pings that slowness had caused.

Bulk bytes were 15% of the core. The rest was the cost of messages, so the count of frames and duplicated prompts decided the result.
Each of the first prompts was computed two or three times: its pipeline fell silent when the core saturated, the hedge went to an idle
pipeline, and that one's estimate was better until it had the prompt. One prompt changed pipelines five times. A copy's frame had
shrunk to one block of 4 KiB, each with an acknowledgement, because a busy receiver looks like a slow link.

Three entry nodes each filled the cluster's queue before they saw the others' attempts, so 6 to 8 prompts ran where 4 were planned.

| Tried against that | Result |
|---|---|
| Withdraw an attempt if older ones appear in the statuses | No fewer prompts at once, and more discarded work |
| Halve the queue while the membership record shows stalls | Fewer accepted, and the same longest wait. That record shows starvation seconds late. |
| Always count the prompt's own time | `test_burst_on_every_entry_node_keeps_first_tokens_within_the_promise_and_links_busy` fails: links idle behind long prompts. |
| Always keep the margin that stays | 15-22 s, but 120 prompts on idle pipelines get 429s. So it applies only under starvation. |

## Throughput of 480 processes

It equals that of 0.2.0, against a target of 1.3 times. The stages' CPU time is 41% pass ends (with the send), 15% reads, 11% received
micro-batches and 6% heartbeats, and two thirds of the micro-batches hold one token. Batching helps all pipelines together, but hardly the one that
decides. With 300 output tokens (one run each), counting the wake delay twice made 4,820 tokens/s against 4,230, and forcing full batches
on a ring with long queues 4,440. The former was not kept: the busiest real machines are just below its threshold, and batching there had
cost their rings a quarter.

## The share of prompts

The process's time had counted whole, and made one-host first tokens later than in 0.3.0. `chat`, seeds 9100 to 9102, in ms:

| Weight of the process's time | First token p50 | First token p99 | Longest gap p99 |
|---|---|---|---|
| 0.3.0 | 380, 312, 345 | 1,276, 1,058, 2,001 | 195, 199, 198 |
| 1 | 348, 316, 327 | 1,238, 1,370, 2,062 | 193, 161, 156 |
| 0.7 | 314, 267, 295 | 1,126, 1,039, 1,647 | 175, 158, 160 |
| 0.5 | 317, 255, 271 | 1,073, 1,070, 1,691 | 179, 188, 180 |

It is now 2/3. This is a tuned constant: a weight of 0 had cost 6% of the rate on real machines.

## Hedging a prompt beside streams

Waiting 1 s before every prompt's hedge made the p99 first token of `silent-loss` a third worse than in 0.3.0 (2,139 against 1,608 ms).
A pipeline with streams has a calibrated silence timeout, so 6aa85ee hedges its prompts at once. With other seeds, the p99 is then 14%
worse (2,888 against 2,526 ms), which still misses the gate's 10%. The ranges overlap, so the gain itself is not established.

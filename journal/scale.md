# From 29 to 980 machines

Stages ran on 1-core virtual machines and entry nodes on 2-core ones. Their network is a tunnel in user space that
shares that core. Each line is one run.

## The link binds

A plain TCP chain through 8 machines carried 503 to 531 activations/s on 29 machines, 236 to 945 (mean about 590) with 60
chains at once, and 849 on 2-core machines. `chat` needs 5.7 positions per token, so 60 pipelines are bounded near 6,200
tokens/s before any encryption or compute, against 11,300 for the configured delays.

## Runs

| Machines | Commit | Run | Result | What followed |
|---|---|---|---|---|
| 29 | 3732306 | `decode` | 93.9% of the roofline; a 5 ms sleep woke 200 µs late | The timer expires early and spins. |
| 29 | 3732306 | `chat` | First tokens after 12 s (p50) and 61 s (p99), with prompts served in rotation | Shortest remaining first. |
| 38 | 94b127e | `churn` | Prompts waited 53 s on one slow pipeline | Routing by backlog. |
| 499 | c3d787f | `decode`, pinned | 10,997 tokens/s; 11 to 28 streams per pipeline | Routing ignores slowdowns below 1.5. The 980-machine run shows no gain from that. |
| 499 | c3d787f | `chat` | 3,390 tokens/s; 149 waits over 30 s | Tighter admission. |
| 499 | e75a587 | `decode`, free, two sites | 8,140 tokens/s | The load began while the planner regrouped by site, and regrouped pipelines stayed empty. A slow pipeline's streams now get a fast standby. The same cluster made 10,900 two minutes later. |
| 499 | e75a587 | A third cut off for 90 s | 60 pipelines ready 12 s after the heal began, 10,700 tokens/s after 20 to 25 s | The planner moved 130 nodes while members revived; it now waits 2 s. Two entry nodes also crashed on a missing attribute, in a commit that had not been type-checked. No stream was lost. |
| 499 | 39b8900 | `churn`, 10 minutes | 9,565 of 9,565 streams right; 95 waits over 30 s | See below. |
| 980 | 40155e9 | `decode`, pinned | 21,659 tokens/s | One pipeline took 14 s to form, after a blocked link. The log has 2 `member_dead` events, both outside the load. |
| 499 | 38c842c | `decode`, free | 11,038 tokens/s (92.0%) | See below. |
| 499 | 38c842c | `chat` | 5,376 tokens/s; longest first token 23.0 s | [Late binding](backlog.md). |
| 499 | 38c842c | `churn`, 10 minutes | 13,336 of 13,336 streams right; 4,902 tokens/s; longest wait 20.7 s | `stagewire verify` passes on all three. |

## What still misses at 38c842c

- **`decode`.** Pipelines with 17 or more streams made about 190 tokens/s, so a 5 ms pass takes 5.26 ms on these machines
  and 95% is the ceiling. Those with 13 streams made about 182, because 8 hops of 2 to 5 ms leave stages idle. Two had only
  5 and 6 streams. Starting each pass at its predecessor's deadline would hide late timers, but outputs could then be
  closer together than the configured delay, so it was not built.
- **Gaps in `churn`.** Waits without a fault already have a p99 of 330 ms, because activations queue in the tunnel. A
  kill's gap was 401 ms at the median and 887 ms at p99, over all pipelines. Fast ones were not reported apart.
- **One wait of 5.5 s** followed a move off a slow pipeline, in the warm-up just after the relay delays began. It was not
  traced.
- **Declined attempts.** Stage 0 declined 1.6 attempts for each request. Each costs one round trip and one copy of the
  prompt.

The raw chains carried 242 to 742 activations/s in this cluster, 496 on average, which bounds `chat` near 5,220 tokens/s.
They ran for 4 s, through other groups of machines than the pipelines, so 103% of that bound only means that links bind.

## The waits over 30 s in `churn` at 39b8900

- 89 were first tokens. 52 were accepted in the first 85 s, when admission still had a floor of 8 streams per pipeline.
  Most of the others were prompts of about 4,000 tokens, which need 16 s at the mean rate of 260 positions/s with no
  other prompt in the way.
- 6 were in mid-stream, 30 to 32 s, before the first fault. The five that were traced had all been moved for
  `slow_pipeline` onto one pipeline, which probably had a long backlog. Such a move is no longer made.

## A false alarm

With 50 ms allowed for clock skew, `stagewire verify` reported three stages processing up to 64 ms into a later epoch.
One machine's clock was about 115 ms behind: in both epochs its stage 6 logged its start 120 ms before stage 5, whose
heartbeat it needs. With `--clock-skew-ms 200` the history passes. So across machines, this check cannot see an overlap
shorter than the skew. On one machine and in the simulator it needs no allowance.

## 480 processes on one machine

At ec49d2b, on 32 cores with 900 streams, one run of 30 s each: `decode` made 6,776 tokens/s, and `chat` 1,895 with 68% of
submissions refused and a longest first token of 22 s. Neither had a false death or a broken promise.

## Not done

`churn` is compared with `chat`, which has neither relays nor saturated cores.

## The next size, in the simulator

**Three sites of 480 stages,** 140 ms apart, with 18 entry nodes and 1,800 streams. Two machines vanish during the warm-up, and then a site does.
One run, of 22 CPU minutes and 8.3 GB:

`python -m benchmarks.mass_faults site-loss --sites 3 --pipelines 180 --entries 18 --site-delay-ms 70 --streams 10 --kv-bytes 16 --link-rate 2000 --delay-ms 15 --prompt-divisor 24 --prefill-delay-ms 0.05 --warmup 8 --loss-interval 3 --duration 7`

| | Measured |
|---|---|
| Tokens/s; the devices' limit | 11,913; 12,000 |
| Requests at their entry node's site | All |
| A stream's longest gap during the single losses: p50; p99; longest (s) | 0.15; 0.18; 0.41 |
| The site's 600 streams, of which 0.5 s is the client's detection: p50; p99; longest (s) | 1.10; 1.38; 1.45 |
| Attempts after the site's loss | 600 takeovers, 594 for silence, 10 moves |
| An entry node suspects all 486 machines; has declared them dead (s) | 4.6; 6.0 |
| Refusals; failed streams | None |

A stream continues within 1 s of its client's detection. Nearly every takeover first tries to attach to its pipeline at the lost site, and leaves it once that is
silent. Gossip's batch rate was still 2 in this run ([membership-dissemination.md](membership-dissemination.md)).

Commit cf7cff4 made 11,919 tokens/s in the same run, and its site's streams paused for 1.79; 2.23; 2.27 s. That is slower, and was not traced. With 9 pipelines,
both versions have a median of 1.0 s, and a longest gap of 1.1 to 1.9 s depending on the seed.

**4,000 nodes** (`python -m benchmarks.membership_scale --nodes 4000 --scenarios scale`, also at that rate, and `benchmarks/planner.py 4000`):

| | Measured |
|---|---|
| A node's traffic at rest | 250 bytes/s |
| 48 claims reach 99% of the nodes; with a quarter behind relay links (s) | 0.30; 0.76 |
| Every node has declared one silent machine dead (s) | 4.0 |
| A plan for one vacancy; for 10% lost; for a cold start (ms) | 5; 20; 36 |

What these runs omit:

- CPU time, TCP's congestion control, and disks' speed. A process never runs late.
- The 2,000 long conversations. Prompts are a 24th of `chat`'s, KV rows have 16 bytes, and a token takes 15 ms. With whole prompts, the run passed
  9 GB in its second loaded second. So it shows detection, routing and takeovers, and nothing about copying large KV state between sites.
- Real clients. The simulated one leaves a lost entry node after a fixed time.
- A mass loss among 4,000. Every node verifies every death itself, so 400 deaths are 1.4 million verifications, and 15 CPU minutes simulated under 3 s of them.

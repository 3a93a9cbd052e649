# When to move a stream

Superseded by [scheduler.md](scheduler.md).

Each rule in `entry/failover.py` and `entry/router.py` answers a failure that a run showed.

**Copies that never arrived.** In the first simulated kill, 0.4 s after start-up, the gap was 280 ms and both streams
replayed all 1,020 positions. One stage's first copy message had been lost, and one missing block makes all later ones
useless. The sender waited 1 s before it copied again. With 0.2 s, the same test stays under 100 ms.

**Entry nodes in step.** Each entry node rotated through the same standbys from the same start, so a dead pipeline's
streams all went to one other. Each now starts at a random offset.

**A replay storm.** Wrong guess: one sample at twice the standby's token time is enough to move a stream. On a host with
load average 65 (8 pipelines, 120 `chat` streams, 16 faults), that gave 336 moves for 213 requests, and the run repeated
48% of its work. A move now needs 2 s of evidence and fetches what the standby lacks from the old pipeline. The same run
also lost tokens at takeovers, which was fixed separately, so the gain of this change alone is unknown. After both, a
run with 6 pauses at load average 158 made 28 moves and repeated 4.8%.

**Routing by token time alone.** On 1-core machines a chain carries 520 activations/s, and less with a saturated member.
Sixty `chat` prompts at once were spread evenly, and those on the slow pipeline waited up to 53 s for a first token while
the others had finished. Stage 0 now reports its prefill backlog and measured time per position. Routing counts them,
waiting prompts move to a pipeline that would finish in half the time, and admission closes behind a backlog. The first
threshold (20 s, and always 8 streams per pipeline) still let 149 of 1,610 prompts wait over 30 s on 480 machines. It is now
a median of 6 s, and 8 streams in the whole cluster.

**Prompts that kept moving.** With unlimited moves, 134 prompts on relay links moved 447 times, and 9,565 on 480 machines
8,564 times. A moved prompt also had the priority of an interrupted stream, which starved older prompts. A prompt now
moves at most twice, after its pipeline has had a second to be measured, and gains no priority.

**Hedges on a late heartbeat alone.** On 480 link-bound machines, heartbeats queue behind prefill: 1,610 `chat` requests
drew 1,990 hedges, and 1,659 hedges lost to the original attempt. A hedge now also needs the stream itself to have been
silent for two token times. Its gain was not measured at that size.

**Congestion control, no change.** Guess: BBR's pacing causes the tail of the token gap. On 8-core machines with 3
pipelines of `chat`, three runs each:

| Setting | Share of the roofline | p99 token gap |
|---|---|---|
| BBR, the system's default | 84.6, 89.1, 90.8% | 190 to 246 ms |
| Reno on connections with a short round trip | 87.7, 91.8, 93.1% | 170 to 201 ms |
| Cubic as the system's default | 90.3, 91.1, 91.5% | 176 to 198 ms |

The ranges overlap, and between 1-core machines BBR gave 381 tokens/s against Cubic's 365. The system's choice stays.

**A measurement error.** Three 8-pipeline clusters at once on one 32-core machine used 2,400 CPU-seconds in 105 s and
saturated it. Kill gaps were 659 to 887 ms (baseline: 38 to 52 s). Fault gaps are measured one cluster at a time.

# Where prompts wait

Partly superseded by [scheduler.md](scheduler.md).

## Problem

On 480 one-core machines, 149 `chat` streams waited over 30 s for a first token, and the cluster made 55% of its link
bound. A pipeline there carries 300 to 500 positions/s, so 15 prompts are 40 s of work. Each prompt was bound to a pipeline
on arrival, by an estimate that was 20 times too low until that pipeline had a backlog. Some pipelines held a minute of
work while others were idle, and 8,564 moves in one run did not repair that.

## Options

| Option | Result |
|---|---|
| Bind at once, and move prompts later (e3f2e27) | Above. With tighter admission, 92% of submissions got 429 on 47 machines. |
| Rule that a queued prompt is not "stalled" | Not taken: the user waits just as long. |
| Entry nodes exchange their queue lengths | Not built. A burst still fits between two messages. |
| Bind late; each entry node assumes that the others queue as much as it does | Taken. It costs a lone busy entry node some queue depth, but no throughput. |

Single runs of `chat` on one-core machines:

| Cluster | Commit | Tokens/s | Longest first token | Refused |
|---|---|---|---|---|
| 60 pipelines | c3d787f | 3,390 | over 32 s | 35% |
| 60 pipelines | 38c842c | 5,378 | 23.0 s | 18% |
| 3 pipelines, 481 activations/s raw | a3eed93 | 236 (93% of the link bound) | 20.7 s | 33% |
| 10 pipelines, 12 faults, relays and saturated cores | 10f312d | 735 | 21.1 s | 15% |

These times include up to 5 s before acceptance. The last history was lost, so it was never verified. The two large runs
had different machines, and the window changed between them too.

## The window took queueing for distance

A ring time over 200 ms counted as a long link, which opened the window to 24 MiB and kept the ring time there. Prefill now
pauses for one heartbeat to measure the latency, and short replays use the decode connection. Both together, on 3
pipelines with the same 13 faults (a3eed93, then 18c2fd9), as p50 and maximum:

| | Before | After |
|---|---|---|
| Kill gap | 1,239 and 3,204 ms | 568 and 1,043 ms |
| Silent loss | 2,014 and 4,178 ms | 896 and 1,423 ms |
| Gap without a fault, p50 | 184 ms | 118 ms |

The first run had 2.1 pipelines ready on average and the second 2.6, which overstates the gain.

## Mistakes

- One pipeline stopped prefilling for 3 to 8 s while decode went on. Zero-window probes on its sockets suggested TCP, and
  16 runs with a larger receive buffer or with Reno showed nothing. The cause was the new pause: nothing fed chunks when it
  ended. The first simulator test of the backlog showed it.
- A cold burst on 5 entry nodes admitted 31 s of work, because each believed that it had placed a prompt on every pipeline.
  Counting unconfirmed attempts as queued gave 13 s, and the longest wait fell from 38.6 to 19.8 s (simulated).
- A wait before admission, separate from admission itself, released all waiting requests at once, and most were refused.
  The submission is now retried.
- Requests whose clients had left during that wait still ran. Useful work was 35% of the links in a simulation of 20
  pipelines, and 65% once they were dropped. Most of the rest was relay pipelines that routing avoids.
- An idle pipeline's estimate fell to the configured time, so the longest prompts went to the slowest pipelines.
- The independent check found two more. A prompt of 1,050 tokens waited 35 s on its entry node behind one of 30,000, for a
  delay that waiting cannot shorten (now 7.7 s). And after an outage of one stage index, 42 of 50 replays stayed on the
  first pipeline to recover: 55 s, now 24 s (simulated).

## Limit

In the 20-pipeline simulation, with 60 to 550 positions/s and a loss every 16 s, prompts of 7,300 to 7,900 tokens waited up
to 38 s. They are now admitted only if some pipeline would finish them in 20 s, or the backlog is under 2 s. One that
arrived first on the unmeasured cluster still took 34 s.

## Drains

With a drain every 0.5 s, streams collected on whichever pipeline had not been drained lately. A drain now changes a
standby that has 6 streams more than the mean, and waits for the copy. `fault_gap.py rolling --seed 21`, one run each on a
shared machine: 261 ms and 114 later moves before, 167 ms and 1 after.

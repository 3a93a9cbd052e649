# A starved entry node takes its work in batches

## The problem

`benchmarks/entry_starvation.py` gives each of five entry nodes with 150 streams 4% of a core, then 1.5%, then 4%. At
38c6a48, 564 streams paused for over 30 s, the longest for 159 s. No prompt was accepted for three minutes, no token
arrived for the last 50 s of that, and 163 requests were taken over after the CPU time had returned.

Timers in the nodes showed why. At 4%, an iteration of the event loop took 1.2 s, because it handled all tokens, statuses
and timers that had accumulated. A call to the request log needs about nine iterations, so it took 10 s. An acceptance
needs three such steps, and a stream's end one. The disk thread was not the cause: a transaction took 0.1 s, and the
rest of its 3 s were waits for the loop. Tokens flowed well until the timeouts began to cause work.

The loop is saturated at any share of a core, since spare time only makes its batches smaller. So nothing was left for
the steps of a call.

## Options

Each line is one run on a loaded host. The later ones had 45 to 60 s at 1.5%, instead of 110.

| Option | Pauses over 30 s | Longest (s) | Remark |
|---|---|---|---|
| 38c6a48 | 564 | 159 | |
| 429 while the loop lags (prototype on 0.4.3, which had 396) | 270 | 119 | A refusal costs nearly as much as an acceptance. |
| Reading 4 KiB of each stage connection in an iteration (the same) | 1 | 92 | Outdated statuses queue up, and no prompt is accepted. |
| Stage 0 sends one status and one message of tokens in an interval of eight lags. Credits fall with the interval. The timers for each request are deferred. | 12 | 47 | At 4%, a call takes 3 s. At 1.5%, the remaining timers fill the loop. |
| Credits fall with its square. Reports, the planner and the checks of groups are deferred too. | 0 | 19 | |
| The interval follows the time of an iteration, and not the lag of timers | 0 | 22 | Chosen. |

An idle node's timers alone need about 1.5% of a core. That is why tokens, which looked like the load, were only a fifth
of the profile at that share.

The lag of timers was the wrong signal. A simulated node that only paused, for 0.9 s in each second, was throttled from 50
tokens a second to one in two seconds, although it was idle whenever it ran. Less work does not help such a node. A
chain of three `call_soon` measures what a call to the log experiences.

Deferred heartbeats would look like a lost driver. The node therefore reports the interval as a stall, for which its
peers already extend their timeouts, and defers nothing by more than it has published. For 30 s after a starvation, its
real death is detected later.

The interval needs two seconds of slow iterations to start, so a burst of takeovers does not delay tokens.

Running several generations of ready callbacks in one iteration would cut a call from nine iterations to about four. It
needs a subclass of the event loop, and changes what `sleep(0)` means, so it was not built.

## Result

The whole benchmark at 032e791, in one run: no pause over 30 s, no takeover, and 396,000 tokens against 348,000. Pauses
were 7.1 s (p50), 17.3 s (p99) and at most **26.6 s**, so the margin is small. The longest are streams' ends, which wait for
one call to the log. At 4% they are under 9 s. Within 5 s of the return of the CPU time, the rate and the gaps were normal.

The price is a gap of several seconds in every stream of a starved node, and a lower rate at first: 2,500 tokens a second
at 4%, against 3,000 before the collapse. At 1.5%, an acceptance takes 20 to 30 s.

## Saturated hosts

`benchmarks/saturation.py` at b287a74, with 480 stages, 8 entry nodes and 900 streams, one run each. The runs on 16 and 9
cores shared one machine of 32. Every stream completed, and no node was declared dead.

| Cores | Tokens for each stream | Tokens/s | Longest gap: p50; max (s) | Takeovers | Sockets | `verify` |
|---|---|---|---|---|---|---|
| 32 | 512 | 5,483 | 1.2; 2.9 | 0 | 23,953 | Passes |
| 16 | 512 | 3,109 | 3.9; 5.9 | 0 | 28,650 | Passes |
| 9 | 256 | 1,103 | 9.9; **60.3** | 134 | 63,768 | **Fails** the 30 s |

On 9 cores, 250 attempts lost their link to stage 0, and 243 moved. The logs were not kept, so the cause is not known. The
sockets suggest that handshakes time out and are repeated. A third of that cluster on 3 cores, with 160 tokens, passed
with gaps of at most 7 s, so the cause grows with the number of peers and not only with the processes on a core.

With 8 pipelines on one core, three runs made 36 to 38 tokens a second, against 40 to 41 at 38c6a48. Their latest first
tokens came after 18, 20 and 29.9 s, against 19, 22 and 25 s. Other changes lie between those commits too.

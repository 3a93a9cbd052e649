# Slow entry nodes create no work

Partly superseded by [drivers-on-groups.md](drivers-on-groups.md).

## Problem

On a saturated host with no fault, 0.3.0 made 9,000 takeovers. Reading the code gave six loops:

| Slowness | Work that it created |
|---|---|
| A sync call took over 2 s | The driver stopped its heartbeats to that holder, which then took over. Each request also got a new holder. |
| A heartbeat arrived during the orphan's lookup | The takeover went ahead anyway. |
| One stream stalled for 3 s | Any holder with one usable pipeline took it, stalled too, and lost it to the next. |
| A quorum took over 0.1 s | Each write went to further stores: 5 or 6 copies with 0.3 s fsyncs. |
| A node's own timer was late | It marked all peers unresponsive, and repaired their copies. |
| A probe took over 3 s | The client moved all streams, and never measured a stall that long. |

## Design

Membership already publishes `stall_s` for a node that stalled twice in 30 s. Twice that value is added to the timeouts of
calls, lookups and orphans. One pause, a reset or a silent loss leaves it at 0, so their detection is unchanged. A stalled
request moves only from a node that gets no token at all to one with no such request. A node whose peers are all silent
waits 20 s. The client uses the median of the other nodes' longest stalls in the same way.

Rejected unbuilt: a median of the peers' observed silences. With three nodes, one earlier pause would have delayed the next
detection. Also a takeover only for the status `paused`: a node that hears pipelines but cannot send never reaches it.

## Measurements

6 entry processes, each stopped for 0.3 to 4 s and then running for 0.2 to 1 s, for 60 s. 2 pipelines and 30 `decode` streams,
with both versions side by side on shared cores. `verify` passed in all runs. The changes were not measured one by one, but
`tests/entry/test_slowness.py` isolates four of them.

| Seed | Takeovers: 0.3.0; now | After the first 10 s | Tokens/s |
|---|---|---|---|
| 1 | 213; 1 | 200; 1 | 199; 271 |
| 2 | 218; 32 | 190; 0 | 251; 330 |
| 3 | 200; 24 | 167; 0 | 284; 365 |

The first stalls still move streams, because each looks like one frozen node.

## The gap after a kill

`targets.py entry-kill --pipelines 4`, in the faults during which the cores were not saturated:

| Part | ms |
|---|---|
| From the last token to the kill | 0 to 80 |
| To the first takeover, and to the last of 10 to 20 on a node | 20 to 35; 60 to 100 |
| From the takeover to a token | 30 to 65 |
| One more ring time, if the holders lacked the client's last token | 75 |

Sending tokens to the holders every 10 ms, not 50 ms, cut the share of streams with the last row from 25, 34 and 19% to 7, 6
and 8%. The p99 gaps of those runs say nothing (1,028, 377 and 561 ms before; 865, 417 and 816 ms after), because other
work raised the load average to over 100. The interval grows back to 50 ms between 40 and 200 requests on a node, which
bounds its CPU time. With 8 pipelines, 40 `chat` streams on each of 3 entry nodes and 1,500 tokens/s, an entry node used
19, 20 and 24% of a core at 10 ms, and 18, 19 and 22% at 50 ms, side by side on contended cores. Run alternately on a noisy
machine, the runs that reached 1,470 tokens/s used 35, 32 and 20% against 19, 23 and 21%. The throughput was equal, so 10 ms stays.

## A planned drain reset streams

`stagewire drain` shared SIGTERM's 18 s for attached streams, and so reset one at token 243 of 512. It now waits, unless it
is given `--timeout`. The first fix still released a stream 1.5 s after its pipeline stalled, as SIGTERM does, although
maintenance is when stages restart. The command now keeps those too, and the stall timeout bounds its wait.

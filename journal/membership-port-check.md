# Fast detection without false deaths

## Problem

A spare waited 7 s for a death, and survivors of a mass loss 9 s. The targets are gaps of 2.5 s after a kill and 4 s
after a silent loss, and about 5 s after a mass loss. Starved processes are silent for 4 s and more, so no single
timeout meets these targets without false deaths.

## Options

| Option | Result |
|---|---|
| Shorter timeouts for every member | Not built. membership-detection.md already has a false death at a 4 s suspicion. |
| Timeouts from each peer's round trip alone | Not built. At 480 nodes a peer is sampled once in 8 minutes, and a first stall is unannounced. |
| A bare TCP connection, which the kernel answers for a starved process | Chosen. Only a closed or silent port gets short timeouts. |

Supporting changes, which were measured only together with it:

- Each node verifies the port itself, and an open port vetoes the short path. Gossip only says when to check, or 480
  nodes would fill the accept queue of every frozen process.
- Several suspects make each node probe its 8 predecessors. With one probe a period, finding a third of 480 takes
  about log3(160) = 4.6 periods.
- Only periodic probes create gossip contacts. Probes of predecessors would turn the random graph into a ring.
- Self-doubt starts at half of the peers, not a quarter, so that the larger side of a cut does not wait.

## Results

Virtual seconds until every survivor has every death, with membership alone, for seeds 1, 2 and 3.

| Case | 0.2.0 | Now |
|---|---|---|
| 1 of 12 killed, with no connection to it | 7.4, 8.2, 7.1 | 2.4, 3.2, 2.1 |
| 1 of 480 lost silently | 7.1, 7.7, 7.1 | 2.6, 3.2, 2.7 |
| 48 of 480 killed | 9.0, 8.9, 9.9 | 2.9, 2.9, 3.0 |
| 48 of 480 lost silently | 9.0, 8.9, 9.9 | 3.4, 3.4, 3.4 |
| 160 of 480 cut off (seed 1) | not measured | 4.0 on the larger side, 6.4 on the smaller |

Where first packets are delayed by a mean of 1 s, the measured round trips keep a crash at 9.3 and 9.9 s (200 nodes).

## The flapping benchmark

Busy loops never delay a probe's answer by a second, so plain SWIM passed. One pipeline's stages now also run for only
20 ms between stalls of up to 4 s. Real processes, 45 s a run, on 32 cores:

| Variant | Declarations of false deaths | Changes of holder |
|---|---|---|
| 8 random stages starved, plain SWIM | 72, 26, 104 | 2, 1, 2 |
| The same, defaults | 0, 0, 0 | 3, 0, 0 |
| One pipeline starved, plain SWIM | 51 | 2 |
| The same, defaults | 0, 5, 2 | 0, 2, 1 |
| No stage starved, defaults | 0, 0 | 0, 0 |

Both failures of the defaults were real, and the simulator had shown neither in 40 runs.

- **Handshakes timed out.** Five steps between two starved processes took over 6 s, so their link looked blocked and the
  planner replaced an end. The timeout now restarts after each round trip, and a starved end is never blamed.
- **Wrong guess: stalls end after 4 s.** On a saturated core a process may not run at all in its 20 ms, so stalls add up
  and exceed the 7 s of the long path. Every such suspicion had an open port. A member now publishes its own repeated
  stalls, which lengthen a suspicion of it. On a shared machine with a load average of 55 to 90 and 2 pipelines, that
  took one seed from 31 declarations to 0, and a second seed had 0 too.

# The scheduling gate, and degraded nodes

Release 0.3.0 passed 500 seeds and collapsed with 480 processes: seeds have at most 3 pipelines and 17 requests. The gate
(`tests/gate`) checks counts and promises under load, and reads only what clients and the event log show, so that it
survives a rewrite of the scheduler.

## On the scheduler of 0.3.0

The real-process figures come from a host with a load average near 58 on 16 cores, so they only show that a case fails.

| Case | Result |
|---|---|
| 12 unequal pipelines, 9 entry nodes | 6 refusals, 7 moves, and 8 to 23 streams on a pipeline (p5 to p95) |
| 120 prompts at once on 8 pipelines | 38 refusals with 3 entry nodes, 24 with 9 |
| Short prompts beside a 37 s prefill | 8 refusals when the device is the limit; passes when the link is |
| 8 pipelines on one core | 39 of 40 accepted, with first tokens of up to 85 s |
| A stage turns 10 times slower | Gap of 1.06 s, but its streams were still slow 20 s later |
| A stage was slow for 20 s | With 2 streams for each pipeline, 0 of 28 later requests; with 8, it recovers |
| An entry node is cut off for 1 s | 5.4 s beside a distant idle pipeline; within 1.5 s without one |

## Choices

- `benchmarks/saturation.py` sends one wave, not a closed loop, so that "all 900 complete" is a count and one timeout
  bounds a collapsed run. Its tokens/s include the start and the tail.
- It counts the nodes' descriptors, not the host's sockets, which other programs share.
- Degradations are drawn only from seed 1000. The first guess was 500, but the mutation tests search seeds 0 to 999, of
  which about 3 detect a missing lease wait.
- A flap first stopped a stage for 6 s. No node declared it dead, so it was only a repeated pause. It now lasts 9 s.

## Not reproduced

The 2.5 s gap of a stream that was drained onto a newly rewired pipeline does not occur in the simulator, idle or under
`chat`, 0.3 s or 3 s after the rewiring. The simulator has no TLS handshakes and no congestion window.

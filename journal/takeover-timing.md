# The stall timer and the wait at a takeover

Partly superseded by [takeover-attach.md](takeover-attach.md).

## Stall timer

Simulator, two entry nodes, no stage, and a client that resumes at the other node. Time to `stage_unavailable`:

| Resume every | Round trip | Before | After |
|---|---|---|---|
| 3 s | 0 | 66.0 s | 60 to 62 s |
| 0.9 s | 0 | 83.7 s | 60 to 62 s |
| 3 s | 300 ms | 68.7 s | 61.0 s |
| 0.9 s | 300 ms | 91.3 s | 60 to 62 s |

Each takeover lost the interval since the old driver's last check, the new driver's first interval, and the checkpoint's
time in transit. A reading now includes the open interval, a checkpoint says whether the timer is running, and its
receiver adds half the measured round trip. Without that last term in progress batches, the third row was 62.2 s.

## Resume with a silent peer

A lookup waited 100 ms for the last store, although that store could add only one progress interval of tokens. A resume
took 114 ms in the simulator, and now takes under 50 ms: once the replies are conclusive, the last store gets twice its
measured round trip. Not waiting at all would recompute up to 50 ms of tokens whenever the old driver is alive. A
`failed` outcome still gets the long wait, because a live driver may disprove it.

## Drain

A released stream told its stages that the request had finished, which moved its blocks to the prefix cache. The first
two tests passed without the fix, since that cache had room for them. With 12 prompts of 900 tokens and a full cache, a
stage processed 8,490 positions after the drain, and now processes fewer than 1,200.

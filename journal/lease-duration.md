# Leases that follow the ring's round trip

## Problem

With a death declared in 1 to 3 s, the fixed 5 s lease bounds the repair of the only pipeline.

## Decisions

- Each member chooses its own duration, which travels in its stamp. Safety therefore does not depend on the rule.
- Stage 0 forwards each stamp once. It used to repeat the last stamps until it aborted the epoch, and every repetition
  endorsed the silent member again, so the wait for its lease began only at its death. The two waits now overlap.
- A lapse doubles the duration of the stamp that expired, not the current duration. Otherwise the many stamps that one
  pause expires would reach the maximum at once.
- The time of `Prepare` seeds the duration. A slow ring would otherwise need several rounds of doubling to start.
- Stage 0 still waits 5 s before it abandons an epoch. A lapse keeps the sequences, and a new epoch discards them.

## Wrong guess

That a lapse only pauses work. The heartbeat counted the stages with a current lease, so after a 3 s pause the pipeline
reported itself unready and all 5 attempts of a test were reopened. It now counts the stages that have had a lease.

## Results

`python benchmarks/targets.py only-kill only-silent`, on a shared machine, 7 faults a run. The longest gap includes the
faster detection of membership-port-check.md, and was not measured for each change by itself. Release 0.2.0 took 7.2 s
after a kill.

| Fault | Seed 1, former scheduler | Seed 2 | Target |
|---|---|---|---|
| Kill | 1.83 s | 2.16 s | 2.5 s |
| Silent loss | 3.16 s | 3.02 s | 4 s |

After a kill, the 1.5 s lease and its margins for drift (1.65 s) are most of the gap.

# Replacing a holder that is alive

**Problem.** A name changed hands in three ways, and each cost streams something. A holder that the planner moved
withdrew at once. A draining holder had no successor until it had left. A holder that could not work was never replaced,
and a load that hung kept its target name for ever.

**Design.** One rule covers them: a holder that fails, drains or is being replaced counts as a vacancy, so the ordinary
repair chooses its successor. The holder reads from member records that the successor has loaded, moves its streams, and
releases the name. The planner's own sequencing of handovers is gone, so a handover survives a change of planner, and
works for a holder whose TCP connections are all broken. Only a cycle of moves has no spare to wait for.

A load is never cancelled, because nothing tells a hung load from a slow one. After twice the 90th percentile of other
nodes' loads, another node loads too, and the first to finish claims.

**In the simulator,** virtual time, 5 ms per pass:

| Case | d8d7149 | Now |
|---|---|---|
| Rolling replacement in the only pipeline, 0.5 s loads: longest gap, pinned and free | 0.33 and 0.54 s | Under 0.2 s |
| A load that never finishes, beside a spare | No pipeline within the test's 305 s | Ready |
| A stage with no working TCP connection, until tokens flow | Not within 25 s | 13 s |
| A stage that receives no activations | | 6 s |
| One blocked link | | 10 s |
| A sender that reaches neither its successor nor the spare, 8 seeds | | 13 s, or 16 s after a wrong guess |

Of the 10 to 13 s, 5 pass before the pipeline is reported unready.

**On real processes,** 7 rolling replacements in 3 free pipelines under 15 `chat` streams, one run at a load average of
30 to 48 on 32 cores: the gap was 222 ms (p50) and 672 ms (p99), which misses the 200 ms target. Streams that no fault
touched had 134 and 615 ms, so the run cannot resolve the handover's share.

**Index changes after a mass loss.** 480 free nodes, one seed. The planner acted on each death as it was declared, and
so changed the index of survivors that a later death would have matched with a vacancy of their own index. Index changes
now wait until no death has been declared for 0.5 s. Moves that keep the index do not wait.

| Fault | 90% of the possible pipelines ready, before and after | Index changes before | After | Needed |
|---|---|---|---|---|
| 49 killed | 1.5 s, 1.5 s | 10 | 2 | 2 |
| 49 vanish | 3.3 s, 3.3 s | 14 | 2 | 2 |
| 160 cut off | 3.7 s, 3.7 s | 32 | 8 | 8 |

With 24 nodes, where the last pipeline decides, the wait costs up to 0.5 s.

**Wrong guesses.**

| Guess | What happened | Fix |
|---|---|---|
| The first stage names the blocked link. | With the last stage cut from the first, it named the link before, and the replacement took 22 s. A first stage without connections reported nothing, and was never replaced. | The planner probes every link of a pipeline that stays unready. |
| A moving holder's successor always names it. | In 1 of 200 seeds a later plan chose another successor, and each waited for the other. | A moving holder yields to any loaded successor. |
| A departing member's lease is released. | When several members left together, the release went only to those that had left too, and the next epoch waited 5 s. | The release goes to every member. |

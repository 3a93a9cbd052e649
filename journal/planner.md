# The planner

**Problem.** The planner runs on an entry node's event loop, from a view that lags. It must fill a vacancy within
milliseconds, and must not undo its own moves while suggestions travel or weights load.

**Design.**

- The number of pipelines follows from counts, and is fixed first. Assembly by latency group, then by site, may use
  a free node only within that budget. Plain greedy assembly by group can spend a free node that another group needs.
- A suggestion names the incarnation that it was planned for, like a compare-and-swap. Any later record of the node
  settles it, so there is no reply message and a late suggestion has no effect.
- A loading node publishes its target name, so a new leader continues the plan.
- The leader pings each node about every 10 s. SWIM reaches a given peer only once in N probe periods, which is too
  rare to find relay links among 480 nodes.

**Cost.** `python benchmarks/planner.py`, 1,000 nodes, medians of two runs on a busy 32-core machine:

| Case | First run | Second run |
|---|---|---|
| One vacancy, one spare | 1.1 ms | 1.1 ms |
| 10% of nodes lost | 8.3 ms | 3.5 ms |
| Rebalancing, 10% on relay links | 2.4 ms | 3.0 ms |
| All 1,000 free nodes in one plan | 17.9 ms | 7.6 ms |

**In the simulator,** with 480 stage nodes and 8 entry nodes, one seed, in virtual time:

| Case | Free nodes | `--stage` nodes |
|---|---|---|
| All names claimed, after the last join | 0.1 s, 480 suggestions | 0.2 s, 480 suggestions |
| 48 nodes lost silently, until all possible pipelines are ready | 9.9 s, 54 pipelines | 9.9 s, 47 pipelines |
| Then 43 nodes move to relay links: pipelines without one | 26 to 48 in 38 s | 21 to 43 in 27 s |

**Wrong guesses.**

| Guess | What happened | Fix |
|---|---|---|
| Reserving the numbers of pipelines with no live member prevents their reuse. | Deaths are declared one at a time, so spares can refill a cut-off pipeline name by name. | A name stays marked until a later epoch commits. A pipeline with every name marked is closed. |
| Two planners at once only cause duplicate claims. | In 3 of 20 cold starts, surplus nodes also loaded weights. | A planner waits 0.5 s after its first sync. Then 0 of 30. |
| A backup may submit any plan that the leader leaves undone. | In 3 of 30 seeds, a handover failed: the backup kept releasing the spare that was loading. | A backup ignores plans that only release. Then 0 of 70. |
| Each link can be classified on its own schedule. | In 1 of 70 seeds, the planner rewired for no gain, knowing 2 of 3 relay links. | Two contradicting samples trigger a ping to every node. Then 0 of 70. At 480 nodes, concentration took 38 and 27 s, against 34 and 39 s before. |
| A plan need not model pinned spares. | In 24 of 20,000 random layouts, a second plan followed the first. | The planner predicts their claims. Then 0. |

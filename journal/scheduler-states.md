# Explicit states and pure decisions on the entry node

## Problem

At 1249c53 a stream's life cycle was seven booleans and two timestamps, which seven modules assigned. Admission mixed
policy with I/O in a polling loop, and refused in ten places. Nothing was kept for each model. Priority classes, sites
and a bounded set of pipelines for each entry node would each have touched most of those files.

## Method

`benchmarks/scheduler_scenarios.py` has 12 scenarios with three seeds each, and 120 seeded fault runs. A digest covers
every event and every token's time. Together the runs have about 200 hedges, 70 moves, 300 takeovers, 80 preemptions and
12,000 refusals. Each commit's `entry/scheduler/` and `entry/tenancy/` ran in the tree of 20c7530, so that changes of
the stages and of the simulator did not count. One scenario was added on the way, so early rows have 153 runs.

## Steps

| Commit | Change | Against its parent |
|---|---|---|
| 8fb4d70 | States, decisions, `ModelPool`; `is_unresponsive`, `slow_since` and `PREEMPTED` as names | 153 of 153 digests equal to those of 1249c53 |
| d523dfe | `stored_count` is derived, so no policy writes it | 153 of 153 equal |
| 131934e | One list of admission rules, applied at every check; a refused request never counts | 138 equal; see below |
| f7aae78 | A fixed share for each entry node in an outage | Worse, and removed in 193a826 |
| 8707b5a | One abandonment rule | 153 of 153 equal: none reaches the limit, so only a test shows the new order |
| b98f0f9 | One module for each decision | 156 of 156 equal |

**One list of rules.** The differing runs are 2 of `prompt_overload` and 13 seeded ones. Means, before and after:

| Runs | Served | Refusals | Longest first token | Longest gap |
|---|---|---|---|---|
| `prompt_overload` | 40, 40 | 2,017, 2,026 | 19.2, 19.2 s | 0.09, 0.09 s |
| Seeded faults | 9.8, 9.8 | 24, 21 | 31.4, 31.0 s | 4.61, 4.62 s |

The seeded figures include the outages. Before, a prompt that had waited for the queue could exceed the stream limit
(`test_prompt_that_waited_for_the_queue_does_not_exceed_the_stream_limit`). A key's quota stays ahead of the list, in
`Quotas`: it is charged across entry nodes, and refunded if the request is not recorded. A stage 0 that does not
acknowledge is also refused outside the list, because that is the result of I/O.

**Outage admission.** Requests accepted during the outage or running before it, and their longest first token, which
includes about 3 s of the outage or more. Means of three seeds:

| Rule | `outage` | `outage_on_one_entry` | `outage_with_long_prompts` (five nodes, 9 s each) |
|---|---|---|---|
| Ask every entry node (kept) | 11.0; 15.9 s | 6.0; 11.7 s | 1; 12.1 s |
| Fixed share | 11.7; 13.4 s | 6.7; 11.4 s | **0** |
| No call, and each node's first prompt is exempt | 12.0; 17.6 s | 6.3; 12.7 s | 5; **48.3 s** |

The fixed share is 78 lines shorter and as good for short prompts. But it refuses any prompt above 20 s divided by the
number of entry nodes, even when nothing else waits, and requests are promised to pause while a stage is missing. The
exemption breaks the 30 s. Not tried: letting one elected node exceed its share, which would still refuse a client that
knows only another node.

**Abandonment.** A user's limit ended the request that was accepted first, and a key's limit the one whose client left
first. Both now use the latter order, which spares a long answer whose client has only just lost its connection. The two
limits remain, because one is per node and applies to every key.

## Size

| Scheduler, models and quotas | Lines | Statements without imports | Named numeric constants |
|---|---|---|---|
| 1249c53 | 3,289 | 2,164 | 68 |
| b98f0f9 | 3,417 | 2,236 | 62 |

The aim of fewer lines was missed. A decision needs a type and a branch that applies it, a single writer needs methods,
and `entry/tenancy/` declares what it needs from the service above it. The one large deletion, the outage call, failed
its measurement.

## Wrong guess

The first rewrite differed in 2 of 153 runs. I blamed the rounding of the admission deadline, and restoring that changed
nothing. The cause was that a refused request used to count as load until the end of its event loop iteration.

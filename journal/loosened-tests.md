# Tests that had been loosened

**Found by.** An independent tester (a model), and the project's own records.

**Problem.** Several commits changed a test after it failed. Each original was restored and run.

| Commit | Loosening | The original |
|---|---|---|
| d529a15 | A replacement starts to load within 60 s, not 30 | Took 31 s. Fixed: see below. |
| 0d45a14 | 1,000 seeds, not 300, to detect a missing lease wait | 0 of 300 detected it. Fixed: see below. |
| 3c21c9c | The dashboard's assertions wait 45 s, not 30 | Passes. |
| 84fcef5 | No `0 < probe_count` | Passes. A wait for 10 probes implied it. |
| 370faef | A slower replay and 600 s for a slow fetch | Had been restored already, and passes. |
| 78935af | A long prompt may take 5 times its device time, not 3 | **Fails**, at 1.25 s against 1.2 s. Beside 15 streams a prompt gets `PROMPT_SHARE` = 1/3 of the device, so 3 times is the floor, and the first and last trips around the ring come on top. It needs a share above about 0.35. The limit of 3 is now `test_long_prompt_takes_under_three_times_its_device_time`, expected to fail. |
| cfd704c | No test that copies wait for a replay | **Fails**: 0.4 s after the kill, no request is uncopied. The rule that it tested was replaced by the window of each link, so copies on a free link go at once. Restored as `test_large_copies_wait_while_an_interrupted_stream_is_replayed`, and expected to fail. Its successor checks the token gap. |
| df95d35 | Streams of 100 tokens, not 400, while pipelines are regrouped | The test had since been deleted with the resurvey. Its successor, `test_groups_found_under_load_are_regrouped_through_live_migration`, has the 400 tokens and every original assertion and limit. Its trigger is the first survey, which ends while streams run. Passes on seeds 0 to 15, with no change to migration. |

`test_prompt_that_would_be_late_gets_a_larger_share` went with the share that grew with lateness, and fails without it (1.25 s against
0.8 s). Its successor sets `token_interval_target_s` and has the same limit.

`test_value_is_copied_if_and_only_if_the_schema_allows_it` accepts any key order where an undeclared key precedes a
required one. Lifting the rule behind that [gave wrong tool arguments](schema-bugs.md#a-schema-changed-valid-values).

`test_links_that_turn_slow_are_regrouped_through_live_migration` is restored, and expected to fail. The survey that slow traffic
used to start [created work on saturated cores](slowness-in-the-control-plane.md), which a probe cannot tell from slow links.

## Two tests passed only on their seed

The token gap beside KV copies exceeded its 0.15 s on five of six seeds. A backlog of copies started with the window of a rate
that only single blocks had measured. It now starts at the smallest window, and the six seeds take 0.119 to 0.147 s.

`test_streams_leave_a_pipeline_that_turned_slow` required the reason `rebalance`, but on one seed in six a hedge moves the streams
first. It now requires `rebalance` with hedges disabled, and either reason with them. In both cases the slow stage must be empty
before any stream ends.

## A preload blocked its spare

A spare that preloaded stage 0 for 30 s could not take stage 1. Its peers had loaded at once, so the preload was overdue
after 2 s and the planner withheld the node. The claimant would also have finished the load first.

| Option | Result |
|---|---|
| Delete preloading | Not built. Every failover to a free spare would wait for a load. |
| Preload only while no pipeline looks slow | Not built. It helps only if the fault precedes the spare. |
| Abandon the thread of the load | Not built. Two stages would fill the memory of a machine that is sized for one. |
| Interrupt the load, and end its thread at the next tensor | Chosen. A vacancy 10 s into the wrong preload is filled after one load, 30 s. |

Only a load that a name or `--stage` awaits can now be overdue. The cost: a spare whose preload hangs can be chosen, and
another node is added once that load is overdue. A download in progress still ends before the next load starts.

## The simulator rarely tested the lease wait

`address_reuse` resumed the displaced stage after a random 0 to 8 s. Only a resumption between the next epoch and the end
of the lease shows a missing wait. The stage now resumes at the latest when that epoch starts. Of seeds 0 to 299, 51 have
this fault, and 7 detect the removal, where none did. The ordering of seeds and the longer timeout are deleted.

## Faults that tests waited past

**An entry node that died within 4 s of its start was not missing.** The peak was the minimum of four samples, so that a
killed node and its replacement would not both count. Now, while more entry nodes are live than expected, each join and
each report pings them all. Those that answer one round had all joined before it and were alive after it, so they ran
together. A node counts after one round trip.

**A load test saved a stream without a token.** `LoadRun` discarded each generator's first progress report, so for 0.5 s it
saw no starting stream, and a warmup of 0.1 s ended whether or not tokens had come. It now keeps that report.

## What the comparison with peers did not replace

It only swaps one member for a spare, once traffic has measured it. Link groups and round trips regroup pipelines that have
no spare or no traffic yet, and blocked links carry nothing to compare. All three stay.

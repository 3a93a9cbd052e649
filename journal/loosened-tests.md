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

## Tests that the request log's rebuild ported

Each test of 0.4.3 that the [rebuild](request-log-groups.md) changed or deleted was compared with its successor, by someone
who wrote neither. The original assertion was put back and run.

### The original failed, and the code was wrong

| Loosening | Cause | Fix |
|---|---|---|
| `store: false` is 404 after 60.6 s, not 60.1 | Every expiry had a margin of 0.5 s for the lag of a node's group time. | The margin is deleted. The 40 random histories allow an erasure 0.1% early, and pass. An expiry can now be early by that lag: 0.1 s and a message's delay. |
| Prompts beside three silent stores of five have an idempotency key | One without a key got 503 after 2.5 s. It has no lookup, so its write meets the silence, and its id names the group. | Not fixed, and now an xfail. Commit 51068ff moved it to another group under a new id, and was reverted. An independent tester (a model) found a second stored request for 19 of 811 such prompts in partitions, and 7 of those completed, one after its client's cancel. A member took the first id over before the accepting node could withdraw it. |
| The network heals before a store whose fsyncs had failed must erase | The store dropped the tombstone, and kept the content while it was cut off. | It writes its last 10,000 failed tombstones when the disk recovers. |
| A restored store needs `forget` if its only peer dies just after `/health` passes | The 10 s for joining counted from its start, which it had spent alone. It was healthy 40 ms before its view change. | They count from the first answer of a peer. |
| One of three disks is full in an upgrade, not all | The import needed two writable stores to form its groups, so every old answer was 503. | Full stores may form them. |
| A driver resends its tokens, so that their mismatch is seen before the outcome | Otherwise the other client got a final `token_mismatch`, while the status was `completed`. | That end is provisional. The status cannot change, because an outcome is final. |

### The original fails, and is expected to

| Test | Why it was not fixed |
|---|---|
| `test_first_prompt_does_not_wait_for_a_silent_majority`: 4.0 s against 0.5 | A call times out after 2 s, and a group is created 2 s later. 0.4.3 wrote to any other store. Creating a group after 0.5 s would do so at every stall, and each further group lets a key run again. |
| `test_expiry_tombstones_do_not_fill_a_disk` | A store that drops a tombstone alone lets a member with a stale running row rerun the request. An earlier horizon is safe from that, but also drops the tombstones of deletes. It needs a second horizon in the view, and free space in the status. A tombstone takes 245 bytes. |
| `test_last_store_hands_over_a_tombstone_that_a_lost_store_needs` | No view records which former members still have rows. |

### The design excludes the original

| 0.4.3 | Now | Reason |
|---|---|---|
| A cut-off node with a tombstone answers 404 | 503, and 404 within 1.5 s of the healing. The tests accepted either, and now require these. | One store's tombstone may be unacknowledged, or belong to an earlier request with the key. |
| An id is found directly after two halves of a cold start meet | 503 for 1 s. The test waited 3 s. | Only gossip reveals the group. Waiting for it would delay every such 503 in a partition. |
| Requests are served after the loss of a majority | 503 until `forget`, and each test then reads the answer | The others may be cut off and deciding. |
| A stream on a cut-off node ends as its status does | It completes provisionally, and the status is `stage_unavailable`. The test accepted any status. | The majority refuses on time, and cannot know of the stream. |
| `recorded_on` lists every holder | At least a majority. The test now reads all five disks. | A read waits for no more. |
| A lone node takes over, or resumes without a prompt | It does neither | It could record no outcome, and cannot know of a DELETE. |
| A retry is 503 while its holders are down | It runs in a new group | Otherwise no prompt with a key would be accepted there. |
| A log whose migration cannot be written is readable | The node does not start, unless the reserve has room | Format 4 needs its tables. |
| The prefix cache is limited to 8 contexts | It uses the free budget. The test checks that a reservation evicts none of it. | [Long conversations](kv-tiers.md) did not fit. |

### The original passes

Restored: the slow rebuild of the indexes, the tombstone on one store, the failure after its driver's release, the slow fsyncs of
a refused prompt, and 200 tokens in the takeover from a driver without a pipeline. The scenario with full disks still refills them until a write fails:
filled once, one run in three had a store with no failed write in 30 s.
`test_unfinished_request_survives_holders_that_return_in_turn` had lost its fault without an edit: all of its five nodes
had become holders. It now has seven.

`test_closed_connection.py` stays deleted. Its mark was not strict, so it could not fail, and `test_inconclusive_refusals.py` checks
that such a prompt gets no 429. The marks with `raises=`, the saturation tests and the client tests lost nothing.

`echo` weakens nothing. 0.4.3 refused it, and kept every prompt until the request's erasure.

# Bugs in drivers, takeovers and refusals

Each section describes the code at the time of its fix. The [known issues](../docs/known-issues.md) list the bugs that are still open.
Notes on holders, rosters and lookups concern the [replication](request-log-replication.md) that [groups](request-log-groups.md) replaced.

## A cancel waited 41 s for a silent driver that had stalled

- **Found by:** The project's own records.
- **Cause:** Its timeout included the driver's stall allowance of up to 20 s twice, for the call and for the decision.
- **Fix:** Only the allowance that a majority of the members needs counts.
- **Test:** `test_cancel_does_not_wait_long_for_a_silent_driver_that_had_stalled`,
  `test_cancel_has_every_token_of_a_driver_while_all_entry_nodes_stall`
- **Cost:** A driver that stalls alone is passed over after the documented 1 s, so its client may have more tokens than the count.

## A timeline's `longest_gap_s` differed from the client's

- **Found by:** A comparison under faults, in 3 of 240 streams. Their records were not kept. 80 simulated runs with two faults each
  showed the first two causes, and the third was documented.
- **Cause:** Tokens reach the members sooner than the timeline, so a takeover within 0.5 s after a gap inherited its end without the gap.
  A takeover after the last token counted the wait for the outcome. A busy driver's unreported tokens counted as silence.
- **Fix:** A new longest gap sends a heartbeat. A completion adds no gap. Each token beyond the report takes one idle token time off the silence.
- **Test:** `test_a_gap_survives_a_takeover_just_after_it`, `test_the_wait_for_the_outcome_is_no_gap`,
  `test_tokens_that_a_busy_driver_had_not_reported_are_no_gap`
- **What remains:** The figure is an entry node's, so it omits a wait of the client during which another driver received tokens.

## A stream was abandoned during a reconnect of 0.5 s

- **Found by:** An independent tester (a model).
- **Symptom:** While another user of its key kept closing streams, a stream's resume after the restart of a load
  balancer got `abandoned`.
- **Cause:** At twice a key's limits, requests were abandoned in the order of their creation. A long stream went first
  as soon as it lost its connection.
- **Fix:** They are abandoned in the order in which their clients left.
- **Test:** `test_request_whose_client_left_first_is_abandoned_before_an_older_one`
- **Cost:** None. The order across entry nodes depends on their clocks. A node cannot tell a reset by a load balancer
  from one by the client, so a request still ends once later ones fill twice the limit.

## A request was abandoned while its resume waited for a lookup

- **Found by:** An independent tester (a model), by reading the code.
- **Symptom:** At `max_streams = 1`, 3 of 120 resumes that were sent just before the key's next prompt ended with
  `abandoned`. All three had `starting_after`, which adds a lookup.
- **Cause:** A GET counted as a client only after its lookups. A POST already counted before them.
- **Fix:** It counts from its arrival, also if another entry node still drives the request. That node learned of it
  only at the takeover, so a prompt there still abandoned 17 of 200 resumes. A lookup's reply now names the owners of the calls
  that await the request, and 0 of 200 are abandoned.
- **Test:** `test_request_is_not_abandoned_during_the_lookup_of_its_resume`,
  `test_request_of_a_peer_is_not_abandoned_before_its_resume_has_taken_it_over`,
  `test_resume_prevents_an_abandonment_from_its_arrival_at_a_node_that_is_no_holder`
- **Cost:** One more field in a lookup's reply.

## The retry of an accepted request was refused

- **Found by:** An independent tester (a model).
- **Symptom:** It got `model_retiring` during a drain, or 400 after a limit was lowered.
- **Cause:** The body was validated before its id was looked up.
- **Fix:** A refusal stands only if no request has that id.
- **Test:** `test_request_for_a_retiring_model_can_be_resumed`,
  `test_retry_finds_its_request_after_the_referenced_response_is_deleted`
- **Cost:** None.

## `background` requests of 0.2.0 lost their priority

- **Found by:** An independent tester (a model).
- **Symptom:** After the upgrade, 6 of 15 got no token for over 31 s.
- **Cause:** Format 1 has the flag only in the record's `presentation`.
- **Fix:** Reading an unfinished row of format 1 copies the flag.
- **Test:** `test_version_1_record_keeps_its_background_flag`
- **Cost:** None.

## Streams starved on an entry node that reached only one other

- **Found by:** An independent tester (a model).
- **Symptom:** An entry node lost its links to the stages and to one of two peers. Five of its six streams stopped, and ended with
  `stage_unavailable` beside a healthy pipeline.
- **Cause:** The unreachable peer took the requests over. The third node forwarded that driver's tokens to the clients' node, but not
  the clients' presence to the driver, which therefore ran only the oldest request.
- **Fix:** A holder that forwards tokens also forwards the heartbeats that report a client.
- **Test:** `test_streams_keep_their_priority_behind_one_working_link`. Of 64 random sets of cut links, 30 failed before, and none after.
- **Cost:** One more message for each such stream and heartbeat.

## `token_mismatch` replaced a completed answer

- **Found by:** The project's own records. An independent tester (a model) showed it without a partition.
- **Symptom:** After two sides of a partition, or a retry on a slow disk, ran one idempotency key on two models, the
  stored answer became a failure.
- **Cause:** A merge turned any conflict into an outcome that outranked `completed`.
- **Fix:** A conflict sets the flag `has_conflict`. An outcome or proposal keeps its own record and tokens. Only a
  request with neither fails, by an ordinary decision. A resume with a cursor gets `token_mismatch`, because the
  client's tokens may be the other copy's.
- **Test:** `test_conflict_with_a_completed_copy_is_flagged_permanently_and_keeps_the_answer`,
  `test_records_with_one_id_and_different_content_are_not_merged`
- **Cost:** If both sides complete, only the earlier answer is kept.

## An explicit failure returned to `running`

- **Found by:** The project's own records.
- **Symptom:** A cut-off holder reported `failed`, and `running` after the partition.
- **Cause:** One store's `stage_unavailable` was a status, which a later token revoked.
- **Fix:** See [agreed outcomes](agreed-outcomes.md). A later token withdraws a failure only before it is proposed.
- **Test:** `test_cut_off_holder_neither_reports_a_failure_nor_erases_a_running_request`
- **Cost:** A final failure now also ends a stream that is ahead of it, on a node that was cut off.

## A request got no refusal 20 minutes after its entry node died

- **Found by:** An independent tester (a model).
- **Symptom:** A long request without a client outlived its entry node. When a stage was lost 21 minutes later, it
  stayed `paused` past 60 s.
- **Cause:** Membership drops a dead member's record after 20 minutes. Its store then no longer counted as dead, so the
  refusal was deferred.
- **Fix:** A node remembers the stores whose records it has dropped. A store that it has never seen still does not count
  as dead.
- **Test:** `test_unread_request_is_refused_after_membership_has_forgotten_its_first_driver`
- **Cost:** None.

## A holder that could not reach the driver failed or starved a running request

- **Found by:** An independent tester (a model), in the first version of [agreed outcomes](agreed-outcomes.md).
- **Symptom:** One holder reached neither the driver nor the stages, but did reach the third holder. A read there failed
  the request after 60 s, although it produced 5 tokens/s. A resume there got no token.
- **Cause:** That holder took over and stalled. Its heartbeats replaced the third holder's checkpoint, and only drivers
  relayed tokens.
- **Fix:** A holder that follows an advancing driver ignores a stalled one's heartbeat, and answers it with the missing
  tokens and the checkpoint.
- **Test:** `test_holder_that_reaches_the_driver_only_through_another_holder_follows_its_tokens`
- **Cost:** Such a client gets its tokens twice a second.

## An accepted request got a final 429 after its entry node died

- **Found by:** An independent tester (a model).
- **Symptom:** Through the proxy, the caller of a running request got `body_budget_exceeded`, or `rate_limit_exceeded` while its
  three holders restarted. The request completed, and its caller had no id.
- **Cause:** The client took every 429 for proof that the prompt was new. The body budget applies before the id is known, and a
  key's limits and admission also after a lookup that no holder answered.
- **Fix:** Such a 429, and a 408, has `X-Request-May-Exist`. The client repeats it if an earlier attempt was interrupted.
- **Test:** tests/client/test_inconclusive_refusals.py, `test_429_reports_whether_lost_stores_may_have_the_request`
- **Cost:** While two stores are lost, an interrupted prompt that no node had accepted is repeated for up to 120 s despite a 429.
- **Rejected:** Repeating every 429 after an interruption. One stale connection would then turn an overload's refusal into 120 s of retries.

## A node that had just been cut off answered 429

- **Found by:** `test_entry_node_with_no_reachable_peer_accepts_nothing`, once, on saturated cores.
- **Symptom:** The first prompt after a partition got 429 instead of 503 `insufficient_entry_nodes`.
- **Cause:** By reading, since that run's response was not kept: the stores were checked only before admission, which can wait
  5 s for a stage 0 that is unreachable but seems slow.
- **Fix:** The stores are checked again before a 429 from admission.
- **Test:** `test_node_that_is_cut_off_while_it_waits_for_admission_names_the_missing_stores`
- **Cost:** None.

The same test failed again on busy cores, and 5 of 17 repetitions of its first prompt got 429 after 0.2 to 0.3 s. The pipeline already
counted as silent, so the outage rule refused the prompt, while the stores still counted as responsive. A refusal in an outage now
reads the request's group first, which costs one round trip (`test_refusal_in_an_outage_is_429_only_if_a_majority_answers`). Another
run of that test got 429 for the prompt after the heal. Its message was not kept, so its cause is not known.

## A retry whose lookup was late counted as a new request

- **Found by:** An independent tester (a model).
- **Symptom:** With fsyncs or links 200 ms slow, an idempotent retry streamed a deleted request, reverted a cancel, or
  got 429.
- **Cause:** A submission's lookup gave up after 100 ms, and a miss counted as an absence.
- **Fix:** The lookup waits until it is conclusive, or until every store that is not silent has answered. Otherwise the
  answer is 503, before any quota. An outcome or tombstone that the acceptance's write returns is what the client gets.
- **Test:** `test_retry_waits_for_holders_whose_links_have_become_slow`,
  `test_retry_is_refused_while_its_holders_are_late_but_not_yet_silent`
- **Cost:** When two entry nodes fall silent at once, idempotent prompts and reads wait up to 2.5 s, and those of the
  first half second may get 503.

## On relay links, a silent stage loss was refused after 63 to 64 s

- **Found by:** An independent tester (a model).
- **Symptom:** With 8 stages and round trips of 200 to 400 ms, the refusal missed the documented 62 s.
- **Cause:** The timer started when the pipeline counted as silent, about three token times after its last progress.
- **Fix:** The first stall after a token counts from the pipeline's last progress.
- **Test:** `test_silent_loss_on_a_long_ring_is_refused_on_time`
- **Cost:** The 60 s count from the last token, which can precede the fault by one token time.
- **Regression:** A tester (a model) found that the first version also skipped a later delivery, and refused a resumed client after 57 s. The
  stall now starts no earlier than the timer's last reset (`test_stall_is_not_backdated_beyond_a_late_delivery`).

## Another key's call counted as a request's client

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** Another key kept asking for the stream of a request without a client, and got 404. At `max_streams = 1`,
  19 of 20 prompts of the request's own key got 429. Now none does. Such calls also changed which request was abandoned.
- **Cause:** A resume [counts from its arrival](requests-bugs.md#a-request-was-abandoned-while-its-resume-waited-for-a-lookup), before the lookup that checks its owner.
- **Fix:** Each call is recorded with its owner, and counts only for that owner's request.
- **Test:** `test_call_of_another_key_holds_no_stream_and_prevents_no_abandonment`,
  `test_call_of_another_key_does_not_change_the_order_of_abandonment`
- **Cost:** None.

## Logprobs beyond the frame limit ended a driving entry node

- **Found by:** An independent tester (a model).
- **Symptom:** When a holder restarted, the driver's actor failed until the node exited.
- **Cause:** All resent tokens went into one message. Batches of writes and lookup replies did not count tokens and
  logprobs either.
- **Fix:** `split_items` bounds progress, write replies and lookup replies by their bytes. One request's progress is
  split too.
- **Test:** `test_holder_that_lost_them_receives_tokens_whose_logprobs_exceed_a_frame`
- **Cost:** None.

## An entry node that returned from isolation failed the others' queued requests

- **Found by:** An independent tester (a model).
- **Symptom:** An idle entry node was cut off for 75 s, and reached the stages 4 s before the other entry nodes. All 24 requests that
  were queued without a client on the healthy side then ended with `stage_unavailable`.
- **Cause:** The node had taken them over, counted its isolation as their stall, and deferred the refusal while a holder was silent.
  Gossip from the stages that the holder was alive ended that deferral before the holder answered. The simulator showed two twins: the
  real driver could yield before its heartbeat had corrected the timer, and a status read could decide while only a third holder answered.
- **Fix:** A holder is cut off until it answers. A driver that reaches a pipeline does not yield to one with a longer stall. A holder
  passes the shorter timer on, both to the other driver and in lookups that the real driver does not answer.
- **Wrong guess:** That the twins were the cause. With only those fixed, 7 of 8 runs on real processes still failed; now 0 of 4 do.
- **Test:** tests/entry/test_gradual_healing.py
- **Cost:** One more field in a lookup's reply. Two drivers may coexist for one more heartbeat.

## A request without a client was not refused after its entry node's silent loss

- **Found by:** An independent tester (a model).
- **Symptom:** An entry machine and one stage machine lost power. A background request got no refusal at 60 s unless its
  status was read. With two entry machines lost, it stayed `paused` even then.
- **Cause:** The new driver deferred the refusal whenever a holder was silent, since that holder might be streaming across
  a partition ([agreed-outcomes.md](agreed-outcomes.md)). It never asked whether that side could have a pipeline.
- **Fix:** It defers only while some member still reaches the holder, or once `stage_count` stage addresses are unreachable.
  The second condition stays set, because after a partition the stages can return before the holder does.
- **Test:** `test_unread_request_is_refused_after_the_loss_of_its_driver`,
  `test_request_without_a_client_is_refused_after_two_entry_nodes_and_a_stage_fall_silent`,
  `test_stage_that_returns_from_a_partition_before_the_driver_causes_no_refusal`
- **Cost:** If a cut-off entry node completes a partial pipeline with machines that join during the partition, and the other
  side has no pipeline for 60 s, that side fails the request although the stream advances.
- **Still open:** The silent loss of a holder and a whole pipeline is indistinguishable from a partition.

## Two more ways in which a cut-off node's timer failed a queued request

- **Found by:** Random partitions in the simulator, after [refusal after gradual healing](requests-bugs.md#an-entry-node-that-returned-from-isolation-failed-the-others-queued-requests).
- **Symptom:** In 5 of 96 runs, all with two entry nodes, queued requests ended with `stage_unavailable` as the partition healed.
- **Cause:** The healthy driver's timer was ignored if that driver had fewer tokens, and a queued one never catches up. Also, a refusal
  could rest on a lookup that no other store had answered, if the link returned before the agreement.
- **Fix:** A timer that is shorter and not running applies whatever the token counts. A refusal needs a lookup with two answers. None of
  160 runs fails now.
- **Wrong guess:** Adopting a forwarded timer as it was. That of a dead driver then delayed the refusal by 1.5 s, so its age is added.
- **Test:** `test_queued_driver_corrects_the_timer_of_a_node_with_more_tokens`, `test_read_that_no_other_store_answered_decides_no_refusal`
- **Cost:** None. Neither case was provoked on real processes.

## Resumes deferred the refusal, and late tokens brought it early

- **Found by:** An independent tester (a model). The early refusal is from the project's own records.
- **Symptom:** A client that changed nodes every 20 s was not refused in 140 s. One that received its last tokens late
  was refused 57.2 s after them.
- **Cause:** Only the driver remembered the client's token count, and the timer started when a token was generated.
- **Fix:** `Checkpoint.delivered_count` is the most tokens that any client has received. Only an increase restarts the
  timer. Both cases are now refused after 60.7 s.
- **Test:** `test_client_that_is_ahead_of_the_holders_defers_nothing_by_changing_nodes`,
  `test_tokens_that_a_client_receives_late_restart_the_timer`
- **Cost:** None. A client counts as attached for 1 s after its 200, even if it has left. That affects only this timer: a resume
  starts at the client's own cursor, and erasure does not read the count.

## A client waited while its own tokens were generated again

- **Found by:** The project's own records.
- **Symptom:** After a cut-off entry node died, its client had no new token for 48 s.
- **Cause:** Only that node had the tokens.
- **Fix:** Stage 0 keeps the tokens of an attempt that was not closed. An entry node whose client is over 5 s of
  decoding ahead asks every pipeline for them, with a digest of the prompt and the sampling parameters. The wait is now
  0.5 s.
- **Test:** `tests/pipeline/test_token_recovery.py`
- **Cost:** Stage 0 stores each open attempt's tokens and log probabilities, and those of a lost entry node for 120 s.
- **Rejected:** Pausing a stream whose tokens reach no other entry node. It would stall every stream whenever the other
  entry nodes are down.
- **If stage 0 was lost too,** the wait was still 49 s. The last stage now keeps the tokens that it has sent, for 120 s after
  an unfinished attempt, and is asked too. The wait is 1.2 s on real processes. It also keeps those of
  [an attempt that finishes without its entry node](requests-bugs.md#the-last-stage-discarded-the-tokens-of-an-attempt-that-finished-without-its-entry-node).
- **What remains:** If the first and the last stage are both lost with the entry node, the tokens are generated again (the
  case `with_both_ends`, expected to fail). That exceeds 30 s from 300 tokens of 0.1 s. The client has only their text and
  sends only their count. The stages in between lack the log probabilities, and asking them would connect each entry node to
  every stage. A pipeline that is lost as a whole leaves nobody to ask.

## Streams starved when their entry node lost its route to the stages

- **Found by:** An independent tester (a model).
- **Symptom:** 8 of 16 attached streams were silent for over 30 s.
- **Cause:** The holder that took a request over had no client of its own, so it parked the request.
- **Fix:** Another driver's heartbeat with `has_client` grants priority, and has no effect on which driver yields. A
  stalled driver also follows the stall timer of one that advances.
- **Test:** `test_streams_of_a_node_that_reaches_no_stage_keep_their_priority_at_the_next_driver`
- **Cost:** None.

## A request was counted twice

- **Found by:** An independent tester (a model).
- **Symptom:** Over relay links, 25 of 40 requests whose cancel raced with their end logged `request_finished` twice.
- **Cause:** A node reported its outcome when it won on two stores, and a higher one could win there later.
- **Fix:** Each outcome has a random `outcome_id`, which its tombstone keeps. The node that created it reports the
  request when it sees that id become final.
- **Test:** `test_racing_cancels_reads_and_drivers_reach_one_outcome`
- **Cost:** If that node dies between its proposal and the decision, the request is not counted.

An independent tester (a model) found a remainder. Two nodes that accepted one idempotency key both used ballot 0 if the
answer ended before its acceptance. A decision now waits for the acceptor's second lookup:
`test_one_id_that_ends_on_two_nodes_before_its_acceptance_is_counted_once`.

## Open: a request is not counted if its node dies during the decision

- **Found by:** The project's own records, as the cost of [request finished twice](requests-bugs.md#a-request-was-counted-twice).
- **Symptom:** The request ends and its answer is right, but no node logs `request_finished` or counts it.
- **Cause:** Only the node that created an outcome reports it, and only its memory says so. If it dies after its
  proposal, another node makes that outcome final and reports nothing.
- **Why it stays:** The event and the request log are not written atomically. A survivor cannot tell a creator that died
  before its event from one that died just after it, or that is only cut off, so its report could count the request
  twice. Counting exactly once needs consumers that remove duplicates by id, which a counter cannot do.
- **Test:** `test_request_is_counted_although_the_creator_of_its_outcome_dies` (`xfail`)

## One idempotent id with two contents

Two sides of a partition can accept one idempotency key with different models, or with different dates in the chat template.
The copies conflict once they meet, but before that a resume could join the tokens of one to those of the other.

| Option | Result |
|---|---|
| Refuse a submission whose lookup is inconclusive | Incomplete: a retry can race its original with no partition. |
| Put the model or a content hash in the id | Nodes of 0.3.0 would answer 404, and a resume by POST sends no id. |
| Put it in the event id | Breaks the documented token index. |
| A conclusive lookup for every resume | The last entry node could resume nothing. |
| A digest header, and a conclusive lookup only without it and during a model change | Chosen. Our client loses no availability. |

A template that reads the date, and entry nodes of two releases, need that lookup too. Two corrections to it:

- If one store is marked as lost and a second then joins its side of the partition, a lookup counted as conclusive, and
  the streams mixed. A lost store now counts as silent.
- No lookup is needed if the stores that lack the request are fewer than a quorum, so the last of three nodes resumes.

An entry node of 0.3.0 makes no such check, but it can no longer join a cluster of this release.

## A retry whose body is now refused

A retry was parsed before its id was looked up. It got 400 for a running request if a referenced response had been deleted,
or if 0.3.0 had accepted a `pattern` beyond the new limit. The id now derives from the body as sent, and a refusal stands
only if no request has that id.

## A prompt while neither model has a pipeline

With one stage stopped, the old model's restart and the first step of its replacement look the same. Preferring the model
that has nodes would fail the prompts of the second case. The prompt therefore waits up to 10 s, unaccepted, for the stage to
return with either model.

## A digest of another request

A resume with a signed digest, but another body, API key or idempotency key, was looked up under an id that nobody had. It
got a retryable 503 that asked for the digest. The signature proves the mismatch, so it now gets 400 `digest_mismatch`, on
which the proxy and the Python client resume by the request's id.

## Open: streams pause for minutes when all entry nodes are starved

- **Found by:** The 480-process test on 16 cores, once: 885 of 900 streams, 811 takeovers and pauses of 161 s. Its logs are lost.
- **Symptom:** `benchmarks/saturation.py` shows the same on fewer cores. An entry node then gets about 3.5% of a core, one
  iteration of its event loop takes up to 6 s, and a resume takes longer than 12 s.
- **Cause:** The client gave up each resume after 12 s, and tried the next node. Each abandoned resume still took its request
  over. So did cancelled hedges, which the client started for every stream that was silent for 0.5 s on a node that reported
  `entry_node_syncing`. No older version was run for comparison.
- **Fix:** Partial. The client's timeouts, and the silence that it allows an unhealthy node, grow with the median delay of the
  nodes' latest probes. A resume whose client has left takes nothing over.

| One run each | Cores | Completed | Hedges | Client timeouts | Takeovers | Longest pause (s): p99; maximum |
|---|---|---|---|---|---|---|
| 0.4.2 | 11 | 899 | 1,785 | 1,491 | 707 | 103; 186 |
| 0.4.2 | 10 | 900 | 2,088 | 93 | 248 | 19; 26 |
| 0.4.2 | 8 | 108 | 174 | 4,602 | 1,654 | 206; 206 |
| With the fix | 9 | 855 | 23 | 91 | 231 | 76; 184 |

The host's other load varied, and the last cluster started on 16 cores, so the table does not show that pauses became shorter.

- **Test:** `tests/client/test_saturated_entries.py`, `tests/api/test_abandoned_resume.py`. The 480-process test is expected
  to fail on a pause.
- **Cost:** While most nodes answer late, a dead connection is left later, and a cut-off node up to 20 s later.
- **Open:** In the last run, 872 calls got 503 because a lookup or a write timed out, or a node counted as unsynced. Some took
  over 40 s, and a stream may need several. Its logs also have 179 connections closed before a response, 391 preemptions and 89
  takeovers of supposed orphans. By reading, fixed times cause these: at most 20 s of stall allowance, 10 s for a request's head, and
  1 s for a client to subscribe. A client with a single URL keeps its fixed timeouts. On 8 cores, one of two clusters was not ready in 300 s.

## A client that had just resumed on another entry node got `abandoned`

- **Found by:** An independent tester (a model).
- **Symptom:** With 128 requests without a client on one node, a resume of the oldest on a second node and an immediate
  submission on the first ended the resumed stream, in 5 of 8 rounds on real processes.
- **Cause:** The first node learned of the client only from the second node's next heartbeat.
- **Fix:** Before it proposes `abandoned`, a driver asks the other stores whether a client is attached, and continues if
  one is. A holder also answers for the drivers that it hears from. If a live peer does not answer, the driver asks
  again after 1 s. Now 0 of 8 rounds fail.
- **Test:** `tests/pipeline/test_abandonment.py`
- **Cost:** One or two lookups for each abandoned request, and one more field in a lookup's reply. A client on a node
  that is cut off from all others stays invisible.

## A holder that returned from a partition failed queued requests

- **Found by:** An independent tester (a model), in the first version of [agreed outcomes](agreed-outcomes.md).
- **Symptom:** When the partition healed, 12 of 16 requests that waited for their turn on a healthy pipeline ended with
  `stage_unavailable`.
- **Cause:** The returning holder's stall timer had expired. Only a later token withdrew its failure, and a queued
  request has none.
- **Fix:** A driver looks the request up before it proposes the failure. If another driver reaches a pipeline, it adopts
  that driver's timer.
- **Test:** `test_holder_that_returns_from_a_partition_fails_no_request_that_waits_for_its_turn`
- **Cost:** One more round trip before a refusal is final. An attached client still waits at most 1 s for it.

## A request without progress was never refused

- **Found by:** The project's own records. An independent tester (a model) found the blocked path.
- **Symptom:** No token and no error for 14 minutes when stage 0 could not reach a later stage, and none in 120 s when
  the stages restarted every 9 s under a prompt of 12 s.
- **Cause:** The stall timer stopped whenever the attempt's pipeline returned heartbeats.
- **Fix:** Stage 0 reports the attempts for which, and ahead of which, nothing is computed or fetched, and their time
  counts. So does the time of an attempt whose successor starts no later than it did, up to a quarter of the timeout,
  and except for the first fault. This time triggers no takeover, because another entry node would meet the same
  pipeline. The restarting stages now give `stage_unavailable` after 73 s.
- **Test:** `tests/pipeline/test_progress.py`
- **Cost:** One more message for each attempt. A fetch waits at most 10 s for a silent source.
- **Wrong guess:** Planned moves counted too at first. After an outage of 40 s, a prompt that moved between queues then
  failed just before its turn.

## Paused requests of one model prevented takeovers for the other

- **Found by:** An independent tester (a model).
- **Symptom:** During a model change, each entry node drove a paused request of the model that had no pipeline yet. One
  node then lost its route to the stages. Its streams of the other model got `stage_unavailable` beside a ready pipeline.
- **Cause:** A node takes over a stalled request only if its own requests advance, and that was one flag for all models.
- **Fix:** Heartbeats carry the request's fingerprint, and the rule applies to each model.
- **Test:** `test_paused_requests_of_another_model_do_not_prevent_a_takeover`
- **Cost:** One fingerprint in each heartbeat, twice a second for each request.

## A last stage that became stage 0 no longer returned its tokens

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** A cut-off entry node died with stage 0 of both pipelines, and the two last stages formed one. Half of the
  clients waited 62 s while their tokens were [generated again](requests-bugs.md#a-client-waited-while-its-own-tokens-were-generated-again).
- **Cause:** Stage 0 answered from an archive of its own, which it also discarded with its name.
- **Fix:** A node has one archive, whichever stage it serves.
- **Test:** `test_last_stage_keeps_its_tokens_when_it_becomes_stage_0`
- **Cost:** None.

## The last stage discarded the tokens of an attempt that finished without its entry node

- **Found by:** An independent tester (a model).
- **Symptom:** A cut-off entry node froze near the end of an answer, and then died with stage 0. The client waited 54 s while
  its tokens were [generated again](requests-bugs.md#a-client-waited-while-its-own-tokens-were-generated-again).
- **Cause:** The attempt finished on its remaining credits, and the last stage kept only the tokens of unfinished attempts.
- **Fix:** It keeps them until the entry node closes the finished attempt, which stage 0 reports with a second `CloseSequence`.
- **Test:** `test_last_stage_keeps_the_tokens_of_an_attempt_that_finishes_without_its_entry_node`
- **Cost:** One more small message for each request. If it is lost, the tokens stay in memory for 120 s.

## A 429 blamed the load for a link that dropped packets

- **Found by:** An independent tester (a model).
- **Symptom:** With large packets dropped on the way to stage 0, a long prompt got 429 "would wait 0.1 s for others".
- **Cause:** Every admission that reached its 5 s had that message, also if it had only waited for stage 0.
- **Fix:** The message names the pipeline whose stage 0 did not acknowledge the prompt.
- **Unchanged:** The status. The prompt is not recorded, and a retry is safe. The connection times out after 10 s, and a
  spare then replaces the stage: on real processes, the third prompt completed 22 s after the fault began.
- **Rejected:** Trying another pipeline within the 5 s. On saturated cores every stage 0 is late, and each retry adds work.
- **Test:** `tests/pipeline/test_refusal_reasons.py`
- **Cost:** None.

## A completion that the client had received became `failed`

- **Found by:** The project's own records.
- **Symptom:** No disk could write at the end of a stream. The driver and the stages then died, and the request ended
  with `stage_unavailable`.
- **Cause:** Only the driver's memory had the completion. A draining store also refused every write.
- **Fix:** Before the client gets a finish event that no two stores confirmed, the driver sends the completion to the
  other holders, which keep it in memory and in their checkpoints. Every later decision adopts it unless another outcome
  was proposed. A draining store writes decisions.
- **Test:** `test_completion_that_a_client_received_survives_full_disks_and_the_loss_of_its_driver`
- **Cost:** Its status is 503 until two stores can write.

## A deleted request's saved tokens stayed on a disk for 10 s

- **Found by:** A regression script with real processes, in one of two runs.
- **Cause:** The tombstone caused a truncation of the write-ahead log, but the next save of the progress could follow it.
  The database file then kept the tokens until the periodic truncation.
- **Fix:** The save that drops a deleted request's tokens truncates the log too.
- **Test:** `test_saved_tokens_of_a_deleted_request_leave_the_write_ahead_log`
- **Cost:** One more truncation in each second in which a running request is deleted.

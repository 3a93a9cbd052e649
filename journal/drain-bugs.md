# Bugs in drains and model changes

Each section describes the code at the time of its fix. The [known issues](../docs/known-issues.md) list the bugs that are still open.
Notes on holders, rosters and lookups concern the [replication](request-log-replication.md) that [groups](request-log-groups.md) replaced.

## An entry node cut its streams when it restarted for a commit

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** A new entry node served `[model]` while it fetched the cluster's commit of `[previous_model]`. It then restarted
  as after a crash, so a client that cannot resume lost its stream.
- **Cause:** The restart assumed that a node with the wrong commit serves nothing, which holds only for a node with one model.
- **Fix:** A node with two models first hands over its work, as after SIGTERM. A signal during that cancels the restart.
- **Test:** `tests/scenarios/test_commit_restart.py`
- **Cost:** That restart takes up to 21 s longer.

## A stage's drain never ended after the entry nodes had stopped

- **Found by:** An independent tester (a model).
- **Symptom:** An entry node stopped with a request, another completed it, and the others stopped within 10 s. The drain of
  the last pipeline then waited without end.
- **Cause:** The [wait for a takeover](drain-bugs.md#a-drain-missed-requests-that-were-between-two-drivers) restarted whenever no entry node replied.
- **Fix:** It no longer restarts once all entry nodes but one have counted no request.
- **Test:** `test_drain_ends_if_the_entry_nodes_stop_after_they_completed_a_released_request`
- **What remains:** If two stopped before that count, they may be a request's only holders, so the drain waits for an entry node.

## A drain waited for a full store at another site

- **Found by:** An independent tester (a model).
- **Symptom:** While the only store of the second site was full, `stagewire drain` did not end at the first site,
  although three other stores had every request.
- **Cause:** The drain demanded two sites for requests that had only one, also with the draining store.
- **Fix:** It demands a second site only if a store there can write, or if the drain would remove one.
- **Test:** `test_drain_beside_a_full_store_at_the_second_site_waits_only_at_that_site`
- **Cost:** None.

## A whole but unready second pipeline kept a drain waiting

- **Found by:** The project's own records. Reproduced on real processes.
- **Symptom:** With a blocked link in one of two pipelines and steady load, the drain of a stage of the other still waited after
  60 s. It now ends after 26 s, and no accepted request fails.
- **Cause:** A whole pipeline kept the model open, but only a ready one ended the drain.
- **Fix:** After 22 s the model retires whether or not another pipeline is whole, and only a ready one reopens it early.
- **Test:** `test_drain_ends_under_steady_load_beside_a_whole_pipeline_that_is_not_ready`
- **Cost:** New prompts get 503 from 22 s into such a drain, as they do with no second pipeline.

## A drain succeeded although the only other copy was damaged

- **Found by:** The simulator, with seed 100102. That seed no longer shows it, even without the fix.
- **Symptom:** `stagewire drain` reported success, and its disk had the last intact copy of a request.
- **Cause:** A peer's acknowledgement of the feed counted for ever, and the periodic verification had not yet found the
  flipped bit.
- **Fix:** `stagewire drain` rewinds the feed of each peer. A peer verifies its rows for each page of a
  draining store's feed, and fetches the damaged ones before it acknowledges the page. The simulator injects
  `drain_command` beside damaged copies again.
- **Test:** tests/entry/test_drain_with_damage.py
- **Cost:** The peers read every row that they share with the node, with at least one round trip for each 256 rows of
  its log. Not measured at full size. A drain that needs the copies on a failed disk waits for that disk or a new node.
- **Wrong guesses:** The first fix skipped unwritable peers, which acknowledge no feed, so copies on full, hung and
  failing disks still counted. Their read cursor now shows how far they have verified, and their earlier acknowledgement
  counts up to it. It also skipped a row whose damage had raised its `precedence`. That page now waits until a lookup
  has restored the row.

## A drain waited for a request that did not exist

- **Found by:** An independent tester (a model).
- **Symptom:** On an idle cluster, the drain of a stage that could not connect to one entry node never ended.
- **Cause:** A live entry node that did not answer was assumed to have one request.
- **Fix:** Another entry node relays the call.
- **Test:** `test_drain_counts_the_requests_of_an_entry_node_that_it_cannot_connect_to`
- **Cost:** A live entry node that no other node can call still counts as one request.

## A drain waited for requests that did not need its pipeline

- **Found by:** An independent tester (a model).
- **Symptom:** The drain of the old model's last pipeline did not end while the new model had steady load. With one of two
  entry nodes dead, a drain also waited for a request that had all of its tokens.
- **Cause:** The count of [requests without a driver](drain-bugs.md#a-drain-missed-requests-that-were-between-two-drivers) included those of the other model, new ones
  before their driver's first report, and those that lacked only a quorum for their outcome.
- **Fix:** It excludes all three.
- **Tests:** `test_request_that_is_being_accepted_does_not_count_as_undriven` and
  `test_drain_does_not_wait_for_a_request_that_lacks_only_a_quorum`
- **Cost:** If a driver dies before its first report, its request counts only 2 s later.

## Consecutive drains discarded the last KV copy

- **Found by:** An independent tester (a model).
- **Symptom:** Two neighbouring stages of the only pipeline were drained one after the other. A stream paused for 46 s.
- **Cause:** The first held the second's copy, and the second exited before it had sent a new one.
- **Fix:** After it has released its name to a successor, a draining stage answers fetches until its blocks have complete
  copies elsewhere, if their replay would take over 10 s. A fetch whose source exits continues from another.
- **Test:** `test_drains_keep_the_last_copy`, `test_fetch_continues_from_another_source`
- **Cost:** Such a drain takes longer by a fetch and a copy, and by 2 s if no successor appears. Its time limit is
  unchanged, so blocks that need over 20 s to transfer can still be lost in part.

## A drain missed requests that were between two drivers

**Found by.** An independent tester (a model).

**Symptom.** A stage of the last pipeline drained just after an entry node, or while all entry nodes restarted. The
command exited with 0, and four background requests then failed with `stage_unavailable`.

**Cause.** Entry nodes counted only the requests that they drove, and no live entry node meant no request.

**Fix.** An entry node also counts the unfinished requests that it holds and that have no driver. If an entry node stops
while its last count was positive, the drain waits until others have answered for 10 s.

**Tests.** tests/placement/test_drain_during_takeover.py.

**Cost.** Undriven requests count for both of two models, and once for each holder. If a whole cluster stops with
unfinished requests, its stages use the 22 s that SIGTERM allows. A drain that starts while no entry node runs still ends
at once: it cannot tell a restart from the removal of a cluster.

## An entry node that held nothing ended the last pipeline's drain

- **Found by:** An independent tester (a model).
- **Symptom:** A stage's drain waited for a request. All its holders were killed, and a new entry node started. The drain exited
  with 0, and the request failed with `stage_unavailable` after the holders had returned 20 s later.
- **Cause:** The drain waited for stopped entry nodes only until any entry node had replied for 10 s.
- **Fix:** Each reply names the silent stores of its roster, if they may be all of a request's holders: three, or two that no
  running store was synced with. The drain waits until they return, are replaced at their addresses, or time out of the roster.
- **Test:** `test_drain_waits_for_the_stopped_holders_although_a_new_entry_node_replies`,
  `test_drain_that_starts_after_the_holders_stopped_waits_until_their_addresses_answer`
- **Cost:** One more field in a message. For `retention_s + stall_timeout_s` after such stores died together, the last
  pipeline's drain needs a spare, even if they held no request, and SIGTERM takes 22 s. The command prints the remedies.

## The last pipeline's drains ended while a new pipeline fetched their KV blocks

- **Found by:** An independent tester (a model).
- **Symptom:** All stages were drained before their replacements started. In some runs, a 14,000-token stream paused for 44 to 51 s.
- **Cause:** A drain can see the new pipeline before the streams have it as their standby, and then waits for no move. It serves
  fetches for only 2 s unless a node claims its own name.
- **Fix:** It also stays while a fetch is in progress, within the same 20 s.
- **Test:** `test_drains_of_a_whole_pipeline_wait_for_the_fetch_of_a_later_one`

## `stagewire drain` with a name of several nodes drained a random one

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** With the DNS name that `--seeds` uses for all entry nodes, one of them drained, and the command exited with 0.
- **Cause:** A connection tries a name's addresses in random order.
- **Fix:** The command first connects to each address, and refuses if different nodes answer. It counts nodes, because one
  host may have several addresses, as `localhost` does. So a shared name with only one running node drains that node.
- **Test:** `tests/cli/test_drain_dns_name.py`
- **Cost:** An address of the name that does not answer delays the drain by up to 5 s.

## Drains removed a model's last pipeline

**Found by.** An independent tester (a model).

**Symptom.** With one model, `stagewire drain` stopped a stage of the last pipeline after 0.9 s, and its requests
failed. Simultaneous drains removed the last two pipelines.

**Cause.** Only entry nodes with two models were asked for their requests. A draining node trusted its own view of the
other pipeline, which might be draining too, or be whole but blocked. It trusted its view of a successor in the same
way.

**Fix.** Every entry node of the model is asked. Another pipeline counts only if an entry node has it ready. After
advertising its drain, the node fetches the records of that pipeline's members, or of its successor, so at least one of
two simultaneous drains sees the other.

That first fix required a connection to each of those members. An independent tester (a model) showed that a drain then
never ended if one was blocked. A node that it cannot call now counts as informed by gossip, 5 s after the drain began.

**Tests.** tests/placement/test_drain.py.

**Cost.** Two round trips for each drain. Under constant load and with no spare, `drain` on the last pipeline
[refuses new prompts](drain-bugs.md#the-drain-of-a-single-models-last-pipeline-never-ended-under-load), and SIGTERM takes 22 s. If stages of all pipelines drain at once, all may wait.

## The last pipeline's drain relied on a spare that accepts no connection

- **Found by:** An independent tester (a model).
- **Symptom:** Beside a pinned spare behind a firewall, the drain exited with 0, and the running request failed.
- **Cause:** After 5 s, a failed call counted as a confirmation, because gossip had spread the records.
- **Tried:** Counting only a spare that answers. On real processes, the drain then did not end within 120 s, so that was undone.
- **Fix:** The previous stage of the ring repeats the failed call, since it would have to connect to the spare anyway. If that fails too, the
  spare is no longer awaited either, so the drain ends with the last request. A stage that reaches neither still relies on gossip.
- **Test:** `test_drain_waits_for_requests_beside_a_pinned_spare_that_accepts_no_connection`

## The drain of a single model's last pipeline never ended under load

**Found by.** An independent tester (a model).

**Symptom.** With three clients and requests of 2 s, `stagewire drain` still waited after 60 s.

**Cause.** The drain waits until the model has no unfinished request, and entry nodes with one model kept accepting more.

**Fix.** Once a drain has lasted longer than SIGTERM's 22 s, the only model retires as one of two does: new prompts get
503 `model_retiring` with `Retry-After`, and the accepted ones complete. The model reopens as soon as it has a ready
pipeline with no draining member, and otherwise within 6 s of the drain's end.

Two other rules were rejected. Waiting only for the requests that preceded the drain fails the later ones after their
acceptance. Refusing from the start makes each `systemctl restart` refuse prompts that a pause would have served, and
so does a planner that is late with a spare.

**Tests.** tests/placement/test_drain_under_load.py.

**Cost.** With no spare, prompts are refused from 22 s into the drain until its last request has ended.

## A new entry node reported a drained one as missing

- **Found by:** An independent tester (a model).
- **Symptom:** An entry node was drained just after its replacement had started. `status` showed "Missing: 1 of 4 entry nodes".
- **Cause:** The new node adopted its peers' expected size from reports that preceded the drain.
- **Fix:** A report has its sender's counts of live nodes. A node adopts the sizes only once no report counts more than it does.
- **Test:** `test_entry_node_that_is_drained_just_after_its_replacement_started_is_not_missing`
- **Cost:** One more field in a report. Those of 0.4.2 lack it, and are adopted as before.

## One crash and one drain made unknown ids 503 for 7 days

- **Found by:** An independent tester (a model).
- **Symptom:** One of three entry nodes crashed, a second was drained, and two new ones started. Unknown ids stayed 503,
  while `status` said Healthy.
- **Cause:** A stopped store stayed lost while another lost one might be alive with a request of the two. A complete
  drain rules that out.
- **Fix:** A peer that saw a synced store drain retires it once its requests have two copies. While two stores are lost,
  a notice of `status` names their addresses.
- **Test:** `test_store_that_drained_beside_a_lost_one_is_retired_once_its_requests_are_replicated`,
  `test_addresses_of_lost_stores_are_listed_while_unknown_ids_are_unavailable`
- **Cost:** None. The cluster stays Healthy, or two ordinary replacements would degrade it for 7 days.
- **What stays:** A store that crashed stays lost beside another lost one even after it is replaced, because the two may
  have accepted a request between its last reply and its crash. So does a drained one if all its peers restart first.

## Two entry nodes that drained together counted as crashed

- **Found by:** An independent tester (a model).
- **Symptom:** The third node answered 503 for its own requests, and after their replacement for unknown ids.
- **Cause:** A drain that left fewer than two copies marked its store as lost, to prevent a 404 while the last holder is
  silent. Two lost stores may be alive across a partition.
- **Fix:** A complete `stagewire drain` retires a synced store. [Another rule](request-log-bugs.md#new-entry-nodes-denied-a-request-that-drains-had-left-on-one-silent-store) prevents
  that 404.
- **Test:** `test_two_stores_that_drain_together_are_not_lost`
- **Cost:** None.
- **Wrong guesses:** It first retired the store also while a third one was absent. A tester (a model) showed that this one
  then denied or served requests alone, so the store stays lost in that case
  (`test_store_that_missed_a_drain_and_a_delete_does_not_serve_alone`).

## Draining all entry nodes stranded a request without a client

- **Found by:** An independent tester (a model).
- **Symptom:** The last node could not record the outcome alone, so the request never expired and its drain never ended.
- **Cause:** The last store but one stayed only for streams with a client.
- **Fix:** `stagewire drain` waits for every unfinished request if fewer than two stores would remain.
- **Test:** `test_drain_commands_of_all_stores_let_a_request_without_a_client_finish`
- **Cost:** That drain lasts as long as those requests. If all drains begin within one round trip, no node runs them, and
  each drain asks for another entry node.

## Full and draining stores kept deleted content

- **Found by:** An independent tester (a model).
- **Symptom:** A draining node acknowledged a DELETE and kept the row. Saved checkpoints kept a deleted request's tokens
  for 10 s on its driver, and on a full disk until it had room.
- **Cause:** A draining store wrote nothing and followed no feed. A driver stayed in the checkpoints until its own write
  ended, and a full disk could not rewrite them.
- **Fix:** Full and draining stores write ballots, outcomes and tombstones to their rows, and follow the feeds for them
  with a cursor that acknowledges nothing. A driver is removed as soon as it sees an outcome. An unwritable store
  deletes its checkpoints.
- **Test:** `test_draining_store_erases_a_request_that_was_deleted_while_it_was_cut_off`,
  `test_full_disks_erase_a_deleted_request`, `test_full_disks_record_the_outcome_of_a_running_request`
- **Cost:** If all holders restart with full disks, an unfinished request's tokens are generated again.
- **Wrong guesses:** A full store first truncated its write-ahead log before every decision, which defeated group
  commit. A tester (a model) found that.

## Replacing full stores lost every request

- **Found by:** An independent tester (a model).
- **Symptom:** Three disks filled together. New nodes got no copy, and each drain exited 0. Drains towards disks that
  were too small also reported success.
- **Cause:** A repair was a write to the source's own log, and a drain required only as many copies as there were
  writable stores.
- **Fix:** An unwritable store adds holders in memory, and starts a new generation of its feed for each of them, which
  rewinds that reader's cursor. `stagewire drain` counts full peers among the required copies, waits without a limit,
  and exits 1 if a signal interrupts it.
- **Test:** `test_full_stores_hand_their_requests_to_new_stores`,
  `test_drain_command_waits_until_the_other_stores_have_room`
- **Cost:** A new holder reads a full store's feed from its start.
- **Wrong guesses:** Tombstones first counted as copies even on a cluster's last store, whose drain then took hours. A
  tester (a model) found that. The simulator found that an unsynced store stayed active after its drain, and that two of
  those made reads 503; it is now marked lost.
  Another tester found that the drain of an unreadable store never ended; it now relies on the other stores' repairs.

## Two full stores stayed lost after successful drains

- **Found by:** An independent tester (a model).
- **Symptom:** Two entry nodes with full disks each crashed, restarted and were drained. Unknown ids were then 503.
- **Cause:** A full store cannot sync after a restart, and an unsynced store is lost after its drain: with an old disk, it may
  lack a request that now only a peer has. Its earlier crash then prevented its retirement.
- **Fix:** It is retired once the peers that it had not synced with answer, and all stores have finished their repair.
- **Test:** `test_store_that_drained_unsynced_is_retired_unless_that_peer_is_absent`
- **Cost:** None.

## Draining the last stores revived a request that a crashed one still had

- **Found by:** The simulator, with seed 921003.
- **Symptom:** A request was deleted while one holder was down. The other two were drained, and the first returned with it.
- **Cause:** The last active store treated its tombstones as obsolete, although a store was lost.
- **Fix:** It waits for another store while one is lost.
- **Test:** `test_last_store_hands_over_a_tombstone_that_a_lost_store_needs`
- **Cost:** [The last drain can wait for 7 days](drain-bugs.md#after-a-crash-the-last-entry-nodes-drain-waited-for-7-days-with-a-wrong-reason).

## After a crash, the last entry node's drain waited for 7 days with a wrong reason

- **Found by:** An independent tester (a model).
- **Symptom:** One of three entry nodes crashed, and the others were drained. The last stored no request, but waited with "too few
  other entry nodes can store its requests; start one". A new node then waited in its place.
- **Cause:** The [wait for a lost store](drain-bugs.md#draining-the-last-stores-revived-a-request-that-a-crashed-one-still-had) applied to every lost store, even a drained or
  replaced one, or one that had every tombstone. It had no message of its own.
- **Fix:** Those stores are not awaited. For any other, `drain` and `status` name its address and the remedies.
- **Test:** tests/entry/test_last_store_drain.py
- **Cost:** The wait stays if a request was erased after the crash. Only the operator knows whether that disk will return.

## SIGTERM on the last entry nodes reset their streams at once

- **Found by:** An independent tester (a model).
- **Symptom:** Streams got none of the documented 18 s, and could resume nowhere.
- **Cause:** The drain's loop ran only while another store was writable.
- **Fix:** It also runs while the node streams, or while a peer needs it to record a stream's outcome.
- **Test:** `test_drain_of_all_entry_nodes_at_once_ends_within_a_second_of_an_attached_stream`
- **Cost:** Stopping a loaded cluster takes up to 18 s.

## One stream mixed two models

- **Found by:** An independent tester (a model).
- **Symptom:** During a model change, each side of a partition accepted one idempotency key with another model. A resume
  gave 10 tokens of one, then 30 of the other.
- **Cause:** A resume named only the id and a token index, and the copies conflict only once they meet.
- **Fix:** A stream has a digest, which a resume sends back. Without it, a resume during a model change needs a
  conclusive lookup. See [resume identity](requests-bugs.md#one-idempotent-id-with-two-contents).
- **Test:** `test_resume_never_continues_with_the_model_of_a_retry_beyond_a_partition`,
  `test_resume_with_the_digest_of_other_content_is_refused`
- **Cost:** Such a resume without the digest can get 503 during a partition.

## A request was accepted for a model that had drained while its schema compiled

- **Found by:** An independent tester (a model).
- **Symptom:** A request with a schema arrived 0.1 s before the drain of its model's last pipeline. The drain ended after 1.4 s,
  and the request was then accepted, and failed with `stage_unavailable`.
- **Cause:** Its model was chosen before the parser and the compiler, which can take longer than the drain's quiet period of 1 s.
- **Fix:** The choice is checked again afterwards. If that model has retired, the request uses the other one or gets 503.
- **Test:** `test_model_that_retires_while_a_body_is_parsed_does_not_get_it`
- **Cost:** Such a request is parsed twice.

## A prompt was bound to a model with no nodes

- **Found by:** An independent tester (a model).
- **Symptom:** During a model change, a prompt that arrived while the only pipeline restarted failed after 60 s,
  although the pipeline was back in 3 s.
- **Cause:** With one stage stopped, neither model had the nodes for a pipeline, and `[model]` won the tie.
- **Fix:** The prompt waits, unaccepted, for the stage to return with either model. See
  [resume identity](requests-bugs.md#one-idempotent-id-with-two-contents).
- **Test:** `test_prompt_during_a_restart_of_the_only_pipeline_gets_the_model_that_returns`
- **Cost:** Its acceptance takes up to 10 s longer.
- **A later return:** See [slow model change](drain-bugs.md#a-prompt-during-a-slow-model-change-was-accepted-for-the-dismantled-model).

## "Healthy" while every prompt got `model_retiring`

- **Found by:** An independent tester (a model).
- **Symptom:** While a drain waited for the last pipeline, `/health` was 200 and `status` had only a notice.
- **Cause:** The health check did not ask the model selector.
- **Fix:** It is a health reason, and an outage with a remedy.
- **Test:** `test_refusing_every_prompt_for_a_retiring_model_is_an_outage`
- **Cost:** Every `/health` fails at once, so a [load balancer](operations-bugs.md#the-documented-load-balancer-blocked-accepted-requests) needs a fallback.

## A second draining stage reopened a retiring model

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** For the first 22 s of the second drain, 99 of 200 calls of `/health` got 200 and the others 503.
- **Cause:** A stage that only counts requests sends a retirement of 0 s, which replaced the first stage's.
- **Fix:** A duration of 0 changes nothing.
- **Test:** `test_second_drain_does_not_reopen_a_retiring_model`
- **Cost:** One of two models stays closed for up to 6 s after it has gained another pipeline.

## Entry nodes that drained together lost every request

- **Found by:** An independent tester (a model).
- **Symptom:** Four nodes got SIGTERM within one round trip, retired, and left three new nodes empty.
- **Cause:** Each counted the others by a status from before their drains.
- **Fix:** A drain counts only statuses that it requested after its own start.
- **Test:** `test_stores_that_drain_together_do_not_count_each_other`
- **Cost:** One round trip for each drain.

## Replacing entry nodes over slow links lost a quarter of the log

- **Found by:** An independent tester (a model), and the project's own records.
- **Symptom:** With round trips of 200 to 400 ms, each SIGTERM gave up after 20 s, while `/health` stayed 200.
- **Cause:** A fetch moved 256 KiB per round trip, and a node counted as caught up for good before it was assigned any
  copy.
- **Fix:** Fetches grow to 4 MiB. A store reports its backlog to `status`, and one such store fails `/health` while two
  others are writable.
- **Test:** `test_store_behind_a_slow_link_is_unhealthy_until_it_has_its_copies`
- **Cost:** A load balancer drops one node during a repair that takes over 1 s.

## A prompt during a slow model change was accepted for the dismantled model

- **Found by:** An independent tester (a model).
- **Symptom:** On one pipeline's machines, the first new stage node joined 25 s after the first drain. A prompt in between failed
  with `stage_unavailable`, and the second drain waited for that, until 72 s. Now it completes, and that drain ends at 27 s.
- **Cause:** After 10 s with no node of `[model]`, the entry node guessed `[previous_model]`. Until the stage returns, it cannot
  tell a replacement from a restart, so either guess fails some prompts.
- **Fix:** If a stage of the old model has left, and the new one has no node, the entry node does not guess. The prompt waits
  unaccepted for up to 45 s, which is below clients' timeouts for the headers, and then gets 503 `model_retiring`.
  After a crash it still uses `[previous_model]`, and pauses as for any missing stage.
- **Tests:** `test_prompt_during_a_slow_model_change_of_the_only_pipeline_gets_the_new_model`, and
  `test_prompt_is_refused_within_60_s_if_the_drained_stage_of_the_only_pipeline_does_not_return`.
- **Cost:** In that outage, a background request and an invalid one also wait up to 45 s for their response,
  instead of 10 s. A prompt is refused if the old model's stage returns only after that.
- **Wrong guess:** That the wait could precede the lookup of an idempotent id. The retry of a completed request then took 45 s.
  It now does not wait at all (`test_retry_of_an_accepted_request_does_not_wait_for_a_drained_stage`), but the bodies of waiting
  prompts count against the node's budget. With 64 MiB of them waiting on real processes, larger uploads got 429 `body_budget_exceeded`
  at once, retries included, and a small retry got its answer.

## A stage of the last pipeline and its spare both drained

- **Found by:** An independent tester (a model).
- **Symptom:** With 300 ms round trips, both drains exited with 0, and the running request ended with `stage_unavailable`.
- **Cause:** For about one round trip, the spare has confirmed the first drain but holds no name, so nothing delays its own.
- **Fix:** A spare that has confirmed a drain begins its own only once it holds the name, or another node does.
- **Cost:** Its drain also waits for the first one's streams to move, even if other pipelines exist.
- **Test:** `test_stage_and_its_spare_do_not_both_drain_while_a_request_runs`, and the test after it

## A stage's drain reported success after SIGTERM had ended it

**Found by.** An independent tester (a model).

**Symptom.** `stagewire drain` exited with 0, and the request that it had waited for failed. While it waited, the stage's
`/health` was 200.

**Cause.** A stage node suppressed the timeout of its handover. Its health counted a drain only once the wait had ended.

**Fix.** It reports why it was still needed, as an entry node does, and is `draining` from the start.

**Tests.** `test_sigterm_makes_a_drain_incomplete_only_if_requests_remain`.

**Cost.** None.

## A cancelled request blocked a drain for ever

- **Found by:** An independent tester (a model).
- **Symptom:** In the simulator only (three trials on real processes missed the race).
  The drain of the last entry nodes but one waited for unfinished requests, although all were `cancelled`.
- **Cause:** A distant driver's heartbeat arrived after the outcome, and created a replica. The lookup of orphans
  removes those, but a draining node ran none.
- **Fix:** It runs those lookups, and still takes no request over.
- **Test:** `test_heartbeat_that_follows_a_cancel_does_not_block_a_drain`
- **Cost:** One lookup every few seconds for each request that no node drives.
- **Not a bug:** The drain of a last pipeline also waits for requests that are 503 beside two dead stores. They run once
  that wait ends, so they need the pipeline, and `status` names the addresses that end it.

## A new entry node had another previous model than its cluster

**Found by.** An independent tester (a model).

**Symptom.** During a model change, after a commit on the Hub, an entry node with an empty cache reported the old model's
pipeline as `other_model`, and stayed unhealthy.

**Cause.** A node followed the cluster's commit only for `[model]`. A `[previous_model]` without `revision` took `main`.

**Fix.** As it joins, an entry node restarts with the commit that most stage nodes of that model run, or else most entry
nodes. It publishes its own only after that. At first it counted itself, and won the tie against a single peer.

**Tests.** tests/scenarios/test_previous_model_commit.py.

**Cost.** One more restart of such a node, and one more tag in its member record.

## A node with a hung disk did not drain after an earlier crash

- **Found by:** An independent tester (a model).
- **Symptom:** `stagewire drain` waited for as long as another store was lost, which is an hour, or 7 days with two. It
  named no remedy.
- **Cause:** Such a node relies on its peers' repairs, which miss a request that it shares with a lost store alone. It
  assumed that of every lost store.
- **Fix:** It remembers the lost stores since whose loss all of its rows have had a second copy. The message says what
  to do.
- **Test:** `test_unreadable_store_drains_beside_a_store_that_was_lost_earlier`,
  `test_unreadable_store_does_not_drain_with_the_last_copy_of_a_dead_store`
- **Cost:** None.

## A drain truncated a finished answer that its client had not read

- **Symptom:** `stagewire drain` and SIGTERM ended the process while a slow client was megabytes behind.
- **Cause:** The drain waited for requests to finish, and not for their responses to be sent.
- **Fix:** It also waits, within the streams' timeout, for each connection with a begun response, buffered bytes or a full
  socket. A TLS transport does not report its encrypted bytes, so only the full socket shows those.
- **Test:** `test_drain_waits_for_a_client_that_is_megabytes_behind_a_finished_answer`
- **Cost:** A client that never reads delays SIGTERM by 18 s, and the command by 300 s.
- **Rejected:** Waiting for the connections to close: a pooled HTTPS client that is idle does not answer the TLS shutdown.

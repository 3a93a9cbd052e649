# Bugs in admission, quotas and recovery

Each section describes the code at the time of its fix. The [known issues](../docs/known-issues.md) list the bugs that are still open.

## Admission accepted what it could not serve in 30 s

- **Found by:** An independent tester (a model).
- **Symptom:** First tokens after 45 s when cached prefixes were lost, and after 81 s for prompts accepted before the
  first pipeline. Tokens 43 s apart for 480 streams accepted during an outage.
- **Cause:** The prefix index learns of no eviction or restart. An unmeasured model had no compute time. An outage
  priced only prefill. Also, short prompts could delay one of 25 s to 37 s.
- **Fix:** A prompt that is in time only with its prefix is accepted once the stages have pinned it. An unmeasured
  position costs at least 4 ms, or 20 ms with real weights. Streams accepted during an outage must have a token time of
  at most 5 s. Overtaking uses at most half of a prompt's margin to 30 s. The three cases now take 11.6, 12.1 and 4.6 s.
- **Test:** `tests/entry/test_worst_case_admission.py`
- **Cost:** More 429s in those cases. Behind a backlog, the acceptance of a long cached prompt waits up to 2 s.

## Two machines that crashed after each restart failed an ordinary request

- **Found by:** The project's own tests, in the simulator.
- **Symptom:** A request ended with `generation_failed` although a healthy pipeline was ready, on 2 of 4 seeds.
- **Cause:** Its retries returned to the restarted pipelines, and their four crashes counted against the request.
- **Fix:** The last attempt prefers a pipeline on which the request has seen no crash.
- **Test:** `test_two_machines_that_crash_at_every_pass_fail_no_request`
- **Cost:** The fourth crash of a fatal request hits a further pipeline if there is one. A takeover forgets the
  pipelines, and keeps the count.

## A request that crashed the only pipeline failed all other requests

- **Found by:** The project's own tests, in the simulator. Reproduced on real processes.
- **Symptom:** With a stage that restarted after 25 s or more, the other streams ended with `stage_unavailable`. With 10 s,
  they paused for 40 s.
- **Cause:** After each restart the fatal prompt ran at once, while the streams were still fetching their KV blocks.
- **Fix:** After an outage, requests start in the order of their crash counts, and streams before prompts at an equal count.
  Each rank waits 0.5 s longer, or up to 2 s while inputs queue. A stream's first crash delays nothing. The wait is no stall.
- **Test:** `test_streams_advance_between_the_crashes_of_their_only_pipeline`
- **Cost:** After an outage of over 4 s, a prompt that was being computed starts 0.5 to 2 s later, and up to 10 s later
  after three crashes.
- **What remains:** Prompts that shared the first crash have the same rank, and share the second. So does a stream whose
  fetch or replay takes over 2 s.

## Requests without a client starved, and blocked their key

- **Found by:** An independent tester (a model), and the project's own records.
- **Symptom:** With a small KV budget and steady load they had no token in 180 s. Three closed streams exhausted
  `max_streams = 3`.
- **Cause:** They always yielded their KV capacity, and still counted as streams.
- **Fix:** The oldest stops yielding after 10 s. They count towards no stream limit, and past 128 for one user, a new
  submission ends the oldest with `abandoned`.
- **Test:** `tests/pipeline/test_detached.py`
- **Cost:** One such request for each entry node holds KV capacity under any load.

## Unused tokens were refunded twice

- **Found by:** An independent tester (a model).
- **Symptom:** A key that cancelled its requests on other nodes used five times its limit.
- **Cause:** Each node that reported an outcome refunded it. After a first fix, a peer's unused tokens were still
  refunded both when it fell silent and, after its return, when the request ended.
- **Fix:** Only the node that charged a request refunds it. A peer's first report after a silence charges its unused
  tokens again.
- **Test:** `test_request_that_two_nodes_end_is_refunded_once`, `test_peer_that_was_silent_is_not_refunded_twice`
- **Cost:** None.

## A flood on one entry node starved keys on the others

- **Found by:** An independent tester (a model).
- **Symptom:** 88% of the requests of a key far below its share got 429.
- **Cause:** Each node divided only its own streams among the keys that it saw.
- **Fix:** Entry nodes exchange their stream counts by key and user each second, and compute shares over the cluster.
- **Test:** tests/api/test_fair_shares.py
- **Cost:** One more small report per second between entry nodes.

## One paused stream with a large `max_tokens` caused a false 429 in an outage

- **Found by:** An independent tester (a model).
- **Symptom:** With no pipeline ready, a prompt of one block got 429 beside one stream with a fifth of the KV budget.
- **Cause:** An entry node assumed that each of the others had reserved as many blocks as itself.
- **Fix:** For the requests that ran before the outage, the pipelines' last reports bound that estimate.
- **Test:** `test_paused_stream_counts_once_in_an_outage`
- **What remains:** A request accepted during the outage counts once for each entry node, because no report includes it.

## Replays and moved prompts missed 30 s at full size (partly open)

- **Found by:** The project's own records.
- **Symptom:** With a third of 480 machines cut off, replays took up to 64 s where the links allowed 31 s. On 496
  machines, two prompts that moved twice had first tokens after 31 and 41 s.
- **Cause:** A queued replay moved only if the median pipeline was faster, and after a mass loss that is late too. A
  moved prompt waited for the KV blocks of a silent stage.
- **Fix:** A late input moves wherever that shortens the longest wait, and the wait for a silent source is bounded.
  Simulated replays still take up to 36 s, and neither change has run at full size. See
  [mass-replay.md](mass-replay.md).
- **Calculation:** Those times count from the cut. The remaining machines form their pipelines about 6 s later, and their
  links then need 17 to 29 s for the lost positions, so no schedule ends before 23 to 35 s. The promise counts 10 s and then
  30 s from the time at which a pipeline is whole. The test fails at 40 s from the cut, which is at least as strict, and
  passes. A larger loss exceeds any limit, because the work grows while the links shrink.
- **Test:** `test_hedge_of_a_long_prompt_does_not_wait_long_for_the_silent_stage`.
  `test_smaller_side_of_a_partition_resumes_as_fast_as_its_links_allow` is expected to fail above 30 s.

## A lower token limit charged old usage again

- **Found by:** An independent tester (a model).
- **Symptom:** An idle key got 429 for 90 s after a reload.
- **Cause:** The bucket applied the new rate to all the time since its last update.
- **Fix:** The bucket keeps its rate, and scales its usage down with the limit.
- **Test:** `test_lower_limit_does_not_charge_earlier_usage_again`
- **Cost:** None.

## Four ordinary machine losses failed a prompt

- **Found by:** An independent tester (a model).
- **Symptom:** Four different stages were killed 4.5 s apart, and spares replaced them. A slow or queued prompt ended with
  `generation_failed`.
- **Cause:** The count of a request's crashes ignored which stage had ended, and included attempts that only queued.
- **Fix:** The four crashes must have one stage index. Stage 0 reports the positions that precede each queued input, and a
  loss counts only if the input may have been sent.
- **Test:** `test_slow_prompt_survives_machine_losses_at_one_position`,
  `test_machine_loss_does_not_count_against_a_prompt_that_only_queues`
- **Cost:** A request that ends a different stage each time can end three processes of every stage before the last one.
- **What remains:** Four losses of one stage at one position fail the request (xfail in the first test). An entry node
  observes the same events as for a fatal request, and a higher limit would let that one end more processes.
  In that test, each loss falls into the lost stage's pass over the request's last chunk, so exact positions from the
  surviving stages would not clear it either. A stage that [only paused](scheduler-bugs.md#some-crashes-counted-against-no-request-and-pauses-counted-as-crashes-partly-open) does not count.

## Open: a run of 64 stages on one core slowed down sixfold

**Found by.** `test_8_pipelines_on_one_core_accept_only_prompts_that_start_in_time`, once in 13 runs.

**Symptom.** The cluster made 10 tokens/s instead of about 60, and a first token took 59 s. It ran at full speed for 15 s. From
then on, all pipelines nearly stopped together about every 40 s. All streams completed with the right text.

**Cause.** A feedback loop, which a loss of CPU time starts. Each node publishes its longest stall of the last 30 s, and each
change costs 8 datagrams for each member. Nodes on one core stall together, so their stalls expired together. The gossip about
that, and the table exchanges that followed, stalled them again, which scheduled the next burst.

One busy process that takes half of the core reproduces the run: a burst of about 100 updates every 35 s, with 10 times the usual
datagrams and a tenth of the tokens. Each time such processes ended, the cluster recovered within 15 s, so the loop does not
sustain itself on a whole core. What took CPU time from the failed run is unknown. Its start was as fast as usual, which argues
against a leaked process. Under load, the same virtual machine has lost up to a fifth of that core to its host.

**Attempt.** While most members, and at least 8, had published a stall, each kept its own until no timer had been 50 ms late for 30 s,
or for at most 5 minutes. Two pairs of simultaneous runs, with half of the core from 15 s on:

| | Bursts | Tokens/s | Longest first token (s) |
|---|---|---|---|
| Without it | 7; 8 | 5.3; 4.3 | 82; 147 |
| With it | 1; 1 | 6.8; 6.4 | 66; 93 |

It was undone. A published stall also suspends the repair of blocked links, and an independent tester (a model) showed that a
prompt then failed beside three spares, on nodes whose timers were at most 80 ms late. Spreading the expiries over time was
rejected too: updates then share no datagrams, so they cost more in total.

**Left to try.** Stalls could expire on each observer with no message, which changes the protocol. That would not make the
test pass on half a core: the first burst remains, and the 67 idle processes alone take 35 to 45% of the core.

**Tests.** `test_shared_stall_causes_no_second_burst_of_updates` is expected to fail, as are the one-core test's limits on time
and admission. An incomplete or wrong stream fails the latter. Its `node_cpu_share` shows whether a slow run had its core.

## Another model or a retired pipeline caused a false 429 in an outage

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** With no pipeline of its model ready, a prompt of one block got 429: once beside a running stream of the other
  model, and once 70 s after a pipeline with a small KV budget was drained.
- **Cause:** Admission counted the streams of both models as paused, and assumed the worst of all pipelines that it had ever
  seen.
- **Fix:** It considers only the request's model, and forgets a pipeline after others of that model have served for 60 s
  without it. The time of an outage does not count.
- **Test:** `tests/pipeline/test_outage_admission.py`
- **Cost:** In a model change, the new model counts as unmeasured, and so as slow, until one of its pipelines has been
  ready.

## In an outage, each entry node accepted one prompt of any length

- **Found by:** An independent tester (a model).
- **Symptom:** While a stage restarted, five entry nodes each accepted a prompt with 11 s of prefill. The last first token came 57 s after
  the pipeline was ready.
- **Cause:** A node estimated the others' waiting work as a multiple of its own, so an idle one saw no backlog.
- **Fix:** With no pipeline ready, it asks the others for their waiting prompts. Of simultaneous prompts, the earliest counts for the rest.
- **Test:** `test_long_prompts_on_several_entry_nodes_start_in_time_after_an_outage`
- **Cost:** In an outage, a prompt waits one more round trip, or 1 s for a node that has just fallen silent, and more prompts get 429.
  Nodes that cannot reach each other still decide alone.
- **Regression:** A tester (a model) found that a prompt which its own node was about to refuse caused 429s on the others. The local check
  now comes first (`test_prompt_that_its_own_node_refuses_causes_no_refusal_on_another`).

## A request without a client was preempted and started again at each heartbeat

- **Found by:** The project's own records. Reproduced on real processes.
- **Symptom:** Two requests had 110 attempts in 12 s, with no fault.
- **Cause:** Stage 0 started a short request by a replay time for its own context, and preempted it by that for the longest
  context.
- **Fix:** One condition decides both.
- **Test:** `test_preempted_request_does_not_start_again_at_each_heartbeat`
- **Cost:** Such a request now waits, the oldest for at most 10 s.

## A key at its limit reserved capacity

- **Found by:** An independent tester (a model).
- **Symptom:** Another key got 429 on an idle cluster.
- **Cause:** The quota was checked after the reservation.
- **Fix:** It is checked first.
- **Test:** `test_submissions_beyond_the_limit_of_a_key_reserve_no_capacity`
- **Cost:** None.

## One large request without a client made every prompt get 429

- **Found by:** An independent tester (a model).
- **Symptom:** A request reserved over half of the KV budget, and its client left. From 10 s later, every prompt got 429.
- **Cause:** To [keep room for copies](kv-cache-bugs.md#admitted-load-still-evicted-kv-copies-partly-open), stage 0 preempted it for any prompt. After 10 s
  without a token, the oldest such request stops being preemptible, and admission then counts its whole reservation.
- **Fix:** A request without a client yields only if the blocks that it has filled displace copies, and a replay of the other
  streams would be late. Stage 0 repeats the check as it grows, and preempts the newest first.
- **Test:** `test_large_request_without_a_client_causes_no_refusal`
- **Cost:** A stream whose replay takes under 20 s may lose its copy to such a request. If the oldest one does have to yield
  for 10 s, admission still counts it like a request with a client.

## A 429 for KV capacity that had just been released

- **Found by:** An independent tester (a model).
- **Symptom:** 9 of 20 sequential requests of a cluster's only client were refused.
- **Cause:** Admission read the free blocks from a status that preceded the end of the previous request.
- **Fix:** A refusal for KV capacity waits for statuses that are newer than the request. Stage 0 also publishes one when
  its last attempt ends.
- **Test:** `test_kv_capacity_of_a_finished_request_is_free_for_the_next`
- **Cost:** Such a 429 comes up to 0.5 s later.

## A stream's replay waited behind that of a request without a client (partly open)

- **Found by:** The project's own records. Reproduced on real processes.
- **Symptom:** Beside the oldest request without a client, a stream resumed either 9 to 15 s or 31 to 38 s after its
  pipeline.
- **Cause:** Replays ran in the order of their latest tokens, so either request came first by chance.
- **Fix:** A replay without a client is due when its attempt opens, as a short prompt is. It overtakes no other replay, and
  later prompts cannot starve it.
- **Test:** `test_replay_without_a_client_follows_that_of_a_stream`
- **Cost:** If its client returns during that attempt, the replay keeps its position in the queue.
- **Wrong guess:** That [the narrower preemption](scheduler-bugs.md#one-large-request-without-a-client-made-every-prompt-get-429) had caused it. The runs
  before and after that change had the same preemptions, and differed only in the order of the replays.
- **What remains:** The oldest request without a client [must advance](scheduler-bugs.md#requests-without-a-client-starved-and-blocked-their-key), and its blocks can
  evict a stream's copy (`test_stream_beside_the_oldest_request_without_a_client_resumes_in_time`, expected to fail). Two
  requests of 65 blocks leave 1 of 131 for copies. It could instead wait until the streams have ended, which takes minutes
  for long ones. Admission would have to refuse prompts for all of that time, with no fault, or it would never start.

## A request that crashed its stage was retried on every pipeline

- **Found by:** An independent tester (a model).
- **Symptom:** One request ended 8 of 8 stage nodes, and each one that restarted.
- **Cause:** Only a live stage could report a failure. A lost pipeline counted against no request.
- **Fix:** A loss counts as a crash if every stage had opened the attempt, and exactly one member has gone 4 s later.
  Crashes accumulate only at one position and without a new token. After two, a retry waits for that result, and stage 0
  runs one such request at a time, so requests that shared the first two crashes get a token and are cleared. The fourth
  ends the request. The count is in the checkpoint. An exception while a stage opens a sequence or frees its cache, or
  while an entry node delivers a token, now ends at most that request, as does an attempt that no frame could carry.
- **Test:** `tests/pipeline/test_request_faults.py`
- **Cost:** A stream that loses two pipelines between two tokens, each after it was opened there, pauses for 4 s.
- **Rejected:** Counting every loss without a token. A long prompt would fail after a few ordinary losses, and so would
  a stream that tries several pipelines of a lost site.
- **What remains:** Such a request still ends four processes, or five if its entry node dies meanwhile. With up to four
  pipelines, that can be all of them: `test_request_that_crashes_stages_leaves_one_pipeline_intact` (xfail).
- **Also rejected:** Withholding the last usable pipeline. After two confirmed crashes, that saved one of three or four
  pipelines, and after three, one of four. Each rule also stalled an ordinary prompt that had lost the other pipelines
  (`test_prompt_that_lost_all_other_pipelines_at_one_position_runs_on_the_last`), because the entry node observes the same
  events in both cases. With two pipelines, the retry that ends the last one is every request's first failover.
- **Why no rule has both:** A SIGKILL for lack of memory, which a request can cause, and an operator's SIGKILL give every
  other node the same messages. With P pipelines, a request that has lost P - 1 must run on the last within 30 s if it is
  innocent, and must not if it is fatal. Likewise, any limit of K crashes fails an innocent request after K such losses. The
  [order of retries](scheduler-bugs.md#a-request-that-crashed-the-only-pipeline-failed-all-other-requests) limits the harm to other requests.

## A request that freezes its stage counts as no crash (unchanged)

- **Found by:** An independent tester (a model).
- **Symptom:** With a custom backend that holds the GIL for 15 s, the request ends with `stage_unavailable` instead of
  `generation_failed`: after 62 s on one pipeline, and 76 s on two.
- **Cause:** [A stage that returns from a pause does not count](scheduler-bugs.md#some-crashes-counted-against-no-request-and-pauses-counted-as-crashes-partly-open), and no other node can tell what
  paused it.
- **Why it stays:** The stall timeout ends the request. On real processes, three other streams advanced between the freezes,
  with pauses of up to 16 s on one pipeline and 26 s on two, and none failed. Counting pauses would fail innocent prompts
  again.

## Disconnecting and resuming lifted a key's limits

- **Found by:** An independent tester (a model).
- **Symptom:** A key with `max_streams = 2` completed 40 concurrent streams, and one with 1,000 tokens per minute got
  12,800 tokens in 14 s. On real processes they now get 4 streams, and under 2,000 tokens.
- **Cause:** A request without a client holds neither a stream nor its unused tokens, and a resume is never refused.
  The only bound on such requests was 128 for each `user`, which the caller chooses.
- **Fix:** All unfinished requests of a name must fit within twice its limits, over all entry nodes. An accepted
  submission ends the oldest ones without a client with `abandoned`. Those that were taken over in the last 120 s are
  exempt but counted, because a client can cause a takeover by resuming on another node. That node reports it at once.
- **Later:** They end [in the order in which their clients left](requests-bugs.md#a-stream-was-abandoned-during-a-reconnect-of-05-s).
- **Test:** `test_requests_without_a_client_stay_within_the_token_burst` and the tests after it, and
  `test_resumes_get_at_most_twice_the_stream_limit`
- **Cost:** A request without a client can end with `abandoned`, but only where 0.3.0 refused the new one. After the loss
  of an entry node, a key's closed streams can block it for up to 120 s. Usage reports list these requests.
- **Rejected:** Counting closed streams, which blocks an editor that closes one at each keystroke. A factor of one,
  which fails a busy key's request after a brief loss of its connection. Pausing a resume beyond the limit, which
  misses the 30 s to resume.
- **Wrong guess:** The first fix only lowered the priority of resumes beyond twice the limit. That bounded nothing on a
  cluster with spare capacity, and has been removed.

## Retries before the acceptance lifted a key's limits

- **Found by:** An independent tester (a model), by reading the code.
- **Symptom:** With the stages paused for 0.15 s, 12 prompts whose client timed out and retried with their
  `Idempotency-Key` all streamed at once, at `max_streams = 1`.
- **Cause:** A request without a client counted towards twice the limits only from its acceptance, and a retry is never
  checked.
- **Fix:** It counts from its quota check. It cannot be abandoned yet, so it is exempt as after a takeover.
- **Rejected:** Checking the retry. One that arrives just after the acceptance must pass, so that would bound nothing.
- **Test:** `test_requests_whose_clients_left_before_their_acceptance_fit_within_twice_each_limit`
- **Cost:** A key whose clients abort twice its limit before the 200 gets 429 until one of those is accepted or refused.

## The cluster collapsed on saturated cores

- **Found by:** An independent tester (a model), and the project's own records.
- **Symptom:** With 480 stage processes on one host and no fault, it made 19 tokens/s, with gaps of 142 s, false deaths
  and 390,000 sockets. With 64 stages on 3 cores, first tokens took over 30 s.
- **Cause:** Waits for a CPU were read as distance, standby candidates changed with the load, and one slow ping
  regrouped pipelines. Admission priced each idle pipeline as if it had its own cores.
- **Fix:** Slowness no longer creates work, and admission follows the rate that finished work confirms. See [the control
  plane](slowness-in-the-control-plane.md), [the scheduler](full-size-scheduler.md) and [starved
  nodes](starved-nodes.md). Some runs of 480 processes [still exceed a limit](testing-bugs.md#the-480-process-test-fails-now-and-then).
- **Test:** `test_8_pipelines_on_one_core_accept_only_prompts_that_start_in_time`,
  `test_saturated_cluster_with_link_groups_moves_nothing`, tests/entry/test_slowness.py
- **Cost:** More 429s on few cores, and a distant node is detected later in a large cluster.

## First tokens miss 30 s if the only pipeline slows down (open)

- **Found by:** The project's own records.
- **Symptom:** First tokens after 55 s when a stage lost 85% of its time after the acceptance.
- **Cause:** Admission plans for 15 s, so any slowdown beyond a factor of 2 exceeds 30 s, and no margin covers every
  factor.
- **Fix:** With a spare, the slow stage is [replaced](slow-nodes.md), and that case takes 27 s. With another pipeline,
  the prompts move. With neither, only failing requests that advance would meet the time.
- **Calculation:** In the test, 9 s of a prompt's prefill remain when one stage becomes 5 times slower. Every position
  must pass that stage, which takes 45 s in any order. Admission for a factor F would have to refuse, on an idle cluster,
  every prompt of over 30 / F seconds.
- **Test:** `test_first_token_is_in_time_after_the_only_pipeline_slows_down`, expected to fail.

## A cancelled request still held its stream

- **Found by:** An independent tester (a model).
- **Symptom:** The next request of a key at `max_streams` got 429 for up to a second.
- **Cause:** Usage reports had only counts, and the driver learned of the cancel later than the client.
- **Fix:** Reports list the ids of streams and of recently ended requests. Any node subtracts the ended ones, and the
  driver refunds them at once.
- **Test:** `test_cancel_on_any_node_frees_the_stream_and_its_tokens_at_once`
- **Cost:** About 40 bytes per report for each stream of a key with a limit.

## A killed entry node's streams blocked their key

- **Found by:** An independent tester (a model).
- **Symptom:** For 2.5 s after the kill, a key with no open stream got `stream_limit_exceeded`.
- **Cause:** The node's last report counted until it expired.
- **Fix:** From the failure of a peer's connection until its next report, its streams and their unused tokens do not
  count.
- **Test:** `test_streams_of_a_dead_entry_node_stop_counting_before_its_report_expires`
- **Cost:** After a reset between two live entry nodes, a key can exceed its limits for up to 1 s. A silent node's
  streams still count for 3 s.
- **Rejected:** Waiting for the member's death, which still took 1.2 s.

## Transient forward errors failed a request that advanced

- **Found by:** An independent tester (a model).
- **Symptom:** With errors in 1% of the passes, a prompt of 16,000 tokens ended with `generation_failed`.
- **Cause:** Failures were summed until the next token, and the second discarded all progress by bypassing the cache.
- **Fix:** A stage reports the positions of the failed pass. Only consecutive failures at one position count, and the
  third bypasses the cache. Twenty failures without progress also end a request.
- **Test:** `test_long_prompt_survives_errors_at_random_positions`
- **Cost:** None.

## Some crashes counted against no request, and pauses counted as crashes (partly open)

**Found by:** An independent tester (a model), by reading. The tests are in `tests/pipeline/test_crash_retries.py`.

### A request that ends two stages at once

- **Symptom:** In the simulator, it was retried without end.
- **Cause:** The loss of several members is taken for that of a host. The 4 s before each retry counted on no timer.
- **Fix:** That wait counts as lost work, so the request ends with `stage_unavailable` at the stall timeout.
- **Cost:** It still breaks about 30 pipelines, two in each 4 s.
- **Rejected:** Counting such a loss as a crash. Losing a stage with the holder of its copies returns a long prompt to the
  same position, so four ordinary losses would fail it.

### A stage that pauses four times

- **Symptom:** In the simulator, a slow prompt ended with `generation_failed`, although no process had ended.
- **Cause:** A member that was suspected 4 s after the loss counted as crashed, once for each loss.
- **Fix:** A node counts once, and no longer once it is alive again.

### A crash in `import_block` (open)

- **Symptom:** With a custom backend that aborts there, one request ended 5 of 6 real stage processes, and completed.
- **Cause:** A lost standby is replaced at once, and counts against no request. Neither does a crash during a fetch, which is
  the only model code that runs before every stage has opened an attempt.
- **Why it stays:** A standby stores the copies of many requests, and no message says which one it was importing. A rule
  could only stop the copies of every stream that lost several standbys in a few seconds. An ordinary loss of many machines
  does that too, and would leave its survivors without copies. The shipped backends only copy and hash checksummed bytes of a
  fixed size there, so no request's content is known to crash them.
- **Test:** `test_request_whose_kv_copy_crashes_stages_ends_at_most_four`, expected to fail.

## An almost idle pipeline refused a prompt that "would wait 822.2 s"

- **Found by:** An independent tester (a model), once. Reproduced in the simulator and on real processes.
- **Symptom:** At the start of a backlog, the time for one position read up to 1 s instead of 1 ms, and a prompt got 429.
- **Cause:** If no chunk finished between two heartbeats, the achieved rate charged that whole interval to one position.
  The ring also counted as full if only the previous prompt's last chunk was in flight, so the next prompt's first round
  trip was charged to one chunk. That alone made the time 7.5 times too long on 8 stages.
- **Fix:** The interval is divided by at least the positions of the oldest chunk in flight. A prompt that finds fewer chunks
  than stages is measured from the return of its first chunk.
- **Test:** `tests/pipeline/test_prefill_rate.py`
- **Cost:** After a gap in the backlog, a slowdown shows in the rate one round trip later.

## Long contexts ran away from their KV blocks

- **Found by:** [60 machines in three sites](time-budget.md#three-sites-with-power-losses). After all entry nodes lost their power,
  streams of 118,000 and 98,000 tokens opened on other pipelines, and paused for 28 and 38 s. Three later turns left their pipelines too.
- **Test:** `tests/pipeline/test_locations.py` reproduces three causes, with 4,300 tokens and sites that are 100 ms apart. The times below are
  virtual, from one run each. The real logs name no standby and no fetch, so they do not show which cause hit which request.

| Cause | Fix | Before | After |
|---|---|---|---|
| Neither the saved progress nor the resume state named the pipeline. | Both do, with its epoch, so the takeover is an ordinary one. | 19.4 and 21.5 s | 0.6 s |
| An announced prefix called its first standby complete, while a copy of 40 s had just begun. | The prefix names its request, which stays in the status's `uncopied_request_ids` until the copy ends. | 20.9 s | 1.0 s |
| A fetch was priced as one within the site if a broken pipeline there, or an incomplete copy, was among the locations. | Only responsive pipelines with all blocks count, if there are any. | 5.7 s | 1.2 s |

- **The pipeline alone gained nothing** (19.6 and 21.5 s). A new node hears from its own site first, and routed the stream before any other
  pipeline had reported. The real node took its first request over 0.1 s after its start. A takeover now waits up to 2 s after the
  node's first pipeline for a status of its own one, if the registry names that one's first stage.
- **The resume state alone was not enough.** A restarted member took the request over as an orphan, 50 ms before the client's node did, and
  opened it elsewhere. The saved progress alone does not help a node that reaches no member.
- **Not done:** Announcing a standby as incomplete for good. After the loss of its pipeline, a conversation would then have avoided its only copy.
- **Wrong guess:** That a fetch has one connection's window. It is striped over the same connections as a prompt's chunks. At 31 MB/s, 900 MB take
  29 s anyway. Another long fetch may have shared the link during the 65 s, which was not verified.

## A cached turn left the pipeline that had its only copy

- **Found by:** The same run. A turn of 110,000 tokens lost part of its pipeline, hedged to one that was replaying 98,000 tokens, moved back
  after 3 s, and waited 69 s.
- **Test:** `tests/pipeline/test_remote_copy.py` scales that to 4,300 tokens, with a fetch between sites of 50 s and a prefill of 88 s.
  A sweep of 16 such cases varied the kind and time of the loss, and the other site's load. The times are virtual.

| Cause | Fix |
|---|---|
| Until every stage had opened it, stage 0 reported a cached prompt with its whole length and the deadline of such a prompt. A hedge waits seconds for a silent source, so it seemed to be queued behind everything, and moved. | A prompt counts on its stored positions, as a replay did. |
| A prompt's new location counted as complete, so its fetch seemed to be over, and it never moved back. | A location of a long prefix is complete once the attempt has opened. Stages report the remaining time of a fetch, from its measured rate. |
| A replay of 78 s preceded every prompt, also one of 0.8 s that could run nowhere else. | Beyond 30 s, a replay's deadline is 20 s before its end. Admission lets no new prompt overtake it. |
| Admission took a missing confirmation of the prefix for an eviction, also if the pipeline had fallen silent. The turn was then routed as an uncached one. | A silent pipeline disproves nothing, and an unconfirmed prefix counts again after the admission. |

Nine of the 16 cases waited over 50 s before. Two do now, without having been accepted: they arrive after the loss, and get 429 until the
replay on the copy's pipeline is nearly over. The other 14 take at most 6.3 s.

- **Wrong guess:** That the turn should wait for its own pipeline. The replacement has no blocks, so that is the same fetch.
- **Not shown:** A variant whose links within a site were limited too exceeded 30 s in 8 of 16 cases with the first three fixes, against 12 before.
  The simulator sends a host's frames through one queue, so there a copy between sites stalls the ring and causes hedges. That was not pursued.

## Inputs moved too often and too late on distant pipelines

- **Found by:** `stagewire chaos --outbound-only-share 0.5 --relays 3 --faults relay`, with each decision logged. A lap takes 1 to 3 s there.
- **Test:** `tests/entry/test_input_moves.py`

| Symptom | Cause | Fix |
|---|---|---|
| Replays of 8 positions moved up to five times in 10 s. | A gain of 0.25 s sufficed, but a move discards a lap and opens for another. | The gain must also exceed a lap of each pipeline. |
| Prompts waited 33 s beside a pipeline that was idle for 18 s. | The evidence and the least gain were ten laps. | For an input, only the part of a lap above the shortest one counts. |
| A prompt that needed 3.7 s left a draining pipeline for a queue of 24 s. | A drain moved every input at once. | It stays if it needs under 10 s, and over twice as long elsewhere. |

Real processes on three cores, default load, `--cancel-at-end`, seeds 3, 4 and 5 in alternation. The three rules were not measured one by one.

| | Before | After |
|---|---|---|
| `verify` | Fails (33.1 s), passes, passes | Passes three times |
| Moves of inputs, without those for a drain | 21, 44, 2 | 1, 9, 4 |
| The longest first token in the measured window (s) | 34.3, 30.6, 17.7 | 27.1, 33.9, 27.2 |

No run had a false death. The margin is small: two further runs of the new rules, whose cores also ran nine test workers, failed with 30.5 and 31.5 s.
The first was a prompt of 4,078 tokens that was never moved.

**Open:** `test_long_prompt_gets_its_first_token_in_time` takes 37 s with a silent loss, and has no move for balance. Its 7,500 positions need 23 s alone,
because the ring's window is 768 positions (three quarters of a mailbox) and a lap takes 2.1 s. Detection takes 3.4 s after the last chunk, opening 5.5 s
and refilling the ring 2 s. About 4 s of the opening are one stage's wait for the lost source, and without them it would still be late.

## Subagents behind a prompt with a long suffix got 429

- **Cause:** They waited only for a prompt that was mostly shared, because its deadline follows its whole length. Its announced hashes also omitted
  up to twice the suffix, so entry nodes often saw no common prefix at all.
- **Fix:** An awaited prefix is queued as an input of its own, and the status says how many positions follow it. Further hashes at a ratio of 5/4 find it.
- **Test:** `test_subagents_wait_only_for_the_prefix_of_one_with_a_long_suffix`. With an idle second pipeline, some still compute the prefix there.

## Streams do not spread evenly after every mass loss (open)

- **Found by:** `test_streams_spread_over_the_regrouped_pipelines_after_a_mass_loss_only`, after unrelated changes had shifted its random numbers.
- **Symptom:** Of 36 streams on 6 pipelines, one pipeline keeps 8 beside another with 4. Of ten seeds, that was so in three before the changes to the
  moves of inputs, and in two after. So the test's limit of 7 had held only for its seed.
- **Probable cause:** A stream moves only while two pipelines are less crowded than its own, which is how a mass loss is told from a single fault.
- **Test:** `test_no_pipeline_keeps_two_streams_above_the_mean_after_a_mass_loss` (`xfail`) has that limit. The former test now allows 8.

## Long streams waited for fetches between sites (partly open)

- **Found by:** 60 machines in three sites, with 2 Gbit/s for each pair of sites, 8 stages, and rows and activations of 8 KiB. After three kills and the
  loss of a site, streams of 73,000, 143,000 and 102,000 tokens paused for 82, 92 and over 120 s. All had restarted on one pipeline.
- **Bound:** A whole context takes 19, 37 and 27 s on an otherwise idle link between sites, or 83 s for all three. Stage 0 replayed about 6,000 positions a
  second, which is 12, 24 and 17 s. So only replays on separate pipelines are all in time. On one pipeline they take 53 s.
- **Evidence:** That pipeline's stage 0 computed little for most of each pause. The longest stream moved to an empty pipeline at another site, which
  computed nothing of it for over 30 s, and then about its whole length. The logs name no standby and no fetch, so which blocks survived where is unknown.
- **Test:** `tests/pipeline/test_remote_fetch.py`, with 4,300 tokens, two stages and a replay of 17 s. The times are virtual, from one run each.

| Cause | Fix | Before | After |
|---|---|---|---|
| A slow fetch was abandoned only if rows were larger than activations. But a replay within a site does not use the link between sites, and routing already assumed the faster of the two. | A pipeline within one site abandons a fetch from another that is 5 s behind a replay. | 81.6 s | 24.2 s |
| An attempt waited for every stage's fetch, although another stage had already reported a shorter prefix. | `FetchProgress` has the block count, and a stage that has passed the shortest prefix counts as opened. | 35.5 s | 18.6 s |

With both fixes, two streams that lose the same stages, which restart empty after 12 s:

| One fetch alone (s) | 10 | 20 | 27 | 40 | 80 |
|---|---|---|---|---|---|
| Pauses before (s) | 11, 22 | 22, 42 | 29, 57 | 42, 84 | 83, 166 |
| Pauses after (s) | 11, 22 | 22, 42 | 28, 58 | 44, 58 | 27, 37 |

- **Open:** `test_two_streams_whose_blocks_are_at_another_site_resume_in_time` (`xfail`) is the case of 27 s. One stream could fetch while the other replays,
  which takes about 29 s. Instead, all fetches from one source share one decision. The second stream then leaves the queue for its restarted pipeline, and
  fetches again. The case of 40 s has six such moves, and had none before.
- **Not covered:** The simulator limits each host, and not a pair of sites, so copies and fetches of other stages do not compete there. The fixes have not
  run on real machines.

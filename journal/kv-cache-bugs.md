# Bugs in the KV cache and its privacy

Each section describes the code at the time of its fix. The [known issues](../docs/known-issues.md) list the bugs that are still open.

## A short burst moved a large KV copy to its own site permanently

- **Found by:** An independent tester (a model).
- **Symptom:** Small requests ran for 3 s beside a large one. Its site was lost 40 s later, and it paused for 41 s, although
  the other site was idle.
- **Cause:** [An earlier fix](kv-cache-bugs.md#a-lone-large-stream-was-copied-within-its-site-although-the-other-site-was-idle) gave up a remote copy at the first check without room, and
  never checked a local copy again.
- **Fix:** The copy moves in either direction, once the other sites have had or lacked the room for 5 s.
- **Test:** `test_large_copy_is_at_another_site_after_a_burst`
- **Cost:** A load that keeps crossing the threshold sends the copy again at most every 5 s.
- **Later:** With simultaneous requests, three large copies went to the only remote pipeline, and evicted each other
  during those 5 s. Nothing resends an evicted part, so a failover paused for 20 to 49 s in 6 of 6 seeds. A copy now leaves
  a site without room at once, and only its return waits: 0.2 s in all 18 cases
  (`test_large_copies_do_not_share_the_only_remote_standby`).

## A client that returns can make streams evict each other's KV copies (open)

- **Found by:** An independent tester (a model).
- **Symptom:** A stream with 45% of the KV budget lost its client for 5 s, and another as large was accepted meanwhile. After
  the client's return and the loss of a stage, the last stream resumed 55 s after the pipeline.
- **Cause:** Admission counts the blocks of a request without a client as free, and a resume is never refused.
- **Why it is open:** No fix was implemented, because each candidate is worse without any fault. If the two streams take turns
  within half of the budget, each pause includes their replays. If admission counts requests without a client, one of them
  [makes every prompt get 429](scheduler-bugs.md#one-large-request-without-a-client-made-every-prompt-get-429).
- **Calculation:** In the test, the two streams fill 122 of 131 blocks, which leaves 9 for copies. The other 113 take 108 s to
  replay. Pausing one stream frees none of its blocks, so only a refusal of the second prompt prevents this. A client may
  return at any time, so counting its request for a limited time would not.
- **Test:** `test_stream_whose_client_returned_resumes_in_time`, expected to fail.

## Admitted load still evicted KV copies (partly open)

- **Found by:** The project's own records: 0.3.0 promised a resume from the successor for the whole KV budget, and 0.4.0
  for half of it.
- **Calculation:** A stage with a budget of K blocks stores its own U, and copies of at most K - U. Above U = K / 2, the loss
  of one stage replays 2U - K blocks. That was so in 0.3.0 too ([49 s](kv-cache-bugs.md#one-killed-stage-forced-a-full-replay) at 90%), so its table was wrong
  and no load resumes later than it did. The promise holds for every admitted load only if none exceeds half, unless its
  replay is in time. Four kinds did:

| Load | Symptom | Fix |
|---|---|---|
| Requests without a client, whose blocks count as free | Another client's stream resumed 42.9 s after the pipeline, on real processes. Now 13.0 s. | They run only within the limit of admission, and yield to an attempt that would exceed it. |
| Large requests of several pipelines with one standby | A pause of 37 s, in the simulator | A request of over a tenth of the budget has one copy, on a pipeline that is the partner of no other. |
| Prompts accepted during an outage | Their `max_tokens` had no limit. | The same limit applies, for the smallest known pipeline. |
| Long contexts | A replay of 85 s counted as 17 s. | Its estimate includes attention. |

- **Later:** The first fix [was narrowed](scheduler-bugs.md#one-large-request-without-a-client-made-every-prompt-get-429), and the second
  [extended to unequal sites](kv-cache-bugs.md#with-unequal-sites-large-kv-copies-evicted-each-other).
- **Test:** `tests/pipeline/test_kv_capacity.py`
- **Cost:** Near the KV limit, more 429s in an outage and for long contexts, and fewer requests without a client at once.
  A large request has no second copy.
- **What remains:** An idle pipeline accepts one request of over half of the budget, because refusing it would refuse what
  0.3.0 served. Its blocks and their copy do not fit into the only pipeline's memory
  (`test_request_that_fills_the_budget_of_the_only_pipeline_resumes_in_time`, expected to fail). The default budget holds
  two contexts if half of the memory does. Work that cannot be refused can also exceed half: the streams of a lost pipeline,
  and each entry node's oldest request without a client. The copies of smaller requests are spread evenly only on average.

## The first prompt after a partition found a deleted prefix

- **Found by:** An independent tester (a model).
- **Symptom:** After 2 of 6 partitions, the first prompt on the node that had missed a DELETE had the deleted prompt's cached tokens.
- **Cause:** The node reached a second store up to 1 s before the next report of cache generations.
- **Fix:** A node with no current report from any peer gives each request its own namespace.
- **Test:** `test_deleted_namespace_is_not_assigned_directly_after_a_partition`
- **Cost:** Those requests use no cached prefix, and leave none for a next turn.
- **Open:** That second remains after a partition of under 3 s or a pause, and if several nodes were cut off together (the same
  test, marked `xfail`). Closing it needs a round trip to the other entry nodes before every prefill.

## The prefix cache confirmed a deleted prompt

- **Found by:** The project's own records.
- **Symptom:** After DELETE, the same prompt still had 96 cached tokens.
- **Cause:** A DELETE did not affect the cache namespace.
- **Fix:** The namespace contains a generation, which a DELETE raises on all reachable entry nodes before it writes its
  tombstone. It also contains the oldest entry node's id, so that none recurs after all have stopped.
- **Test:** tests/api/test_cache_privacy.py
- **Cost:** A DELETE takes one more round trip, or 1 s beside a silent entry node, and costs its user or salt all cached
  prefixes. The blocks stay in the stages' memory until they are evicted.
- **Rejected:** Telling every stage to drop the blocks: that is 480 calls for each DELETE, a stage can miss one, and
  copies may be in flight.
- **See also:** [missed delete cache](kv-cache-bugs.md#a-node-that-missed-a-delete-restored-the-deleted-prompts-cache-namespace).

## The prefix cache confirmed an expired prompt

- **Found by:** An independent tester (a model).
- **Symptom:** 62 s after a `store: false` request, its DELETE was 404, but the same key and `user` still got 96 cached
  tokens for its prompt. They now get 0.
- **Cause:** Only a DELETE affected the cache. KV blocks were found until they were evicted.
- **Fix:** Each attempt and each standby copy carries its request's lifetime. A stage lets other requests find a block
  only until the last request that used it has expired. An unfinished request still finds the blocks that it retains.
- **Test:** tests/pipeline/test_cache_expiry.py
- **Cost:** A `store: false` conversation that pauses for over 60 s is prefilled again, and so is any other after
  `retention_s`. Two messages have one more field. Expired blocks stay in memory until they are evicted.
- **Rejected:** Retiring the namespace at each expiry, which would cost an active `store: false` conversation its whole
  cache once a minute.

## A KV fetch never timed out

- **Found by:** An independent tester (a model).
- **Symptom:** A first token after 70 s on a healthy cluster, once an unrelated stream had ended.
- **Cause:** A source that had evicted some blocks sent the rest and no end. Its copies of other requests renewed the
  timeout. Those copies could also evict fetched blocks of the same message, and two attempts of one request cancelled
  each other's fetch.
- **Fix:** Each fetch has an id, and its source reports its end. Only fetched blocks are progress, and they are pinned
  on arrival. The first token now takes 3.3 s.
- **Test:** `test_incomplete_fetch_ends_although_its_source_sends_copies`
- **Cost:** None.

## A replaced stage ignored its intact KV copy

- **Found by:** An independent tester (a model).
- **Symptom:** With KV rows larger than activations, as in real models, one kill or drain paused a stream of 31,000 tokens
  for 44 s.
- **Cause:** Stage 0 chose between a fetch and a replay at the start of the epoch, from an assumed or noisy link rate, and
  without the cost of attention.
- **Fix:** Every fetch starts. If rows are larger than activations, it ends once it is 5 s behind a replay, or behind by the
  time of the remaining replay. That estimate includes attention.
- **Test:** `test_slow_first_measurement_of_a_link_does_not_prevent_the_fetch`,
  `test_fetch_that_is_slower_than_a_replay_ends`
- **Cost:** On a link that really is too slow, the pause is up to 5 s longer.

## KV rows of 2 MiB failed the stage actor at each copy

- **Found by:** An independent tester (a model).
- **Symptom:** 12 `actor_failed` events, and 65 of 200 tokens in 75 s.
- **Cause:** A block of 16 rows was one frame, and exceeded 32 MiB. The rows of incomplete blocks had no bound either.
- **Fix:** The bulk channel splits a KV payload into fragments of 4 MiB. A message of rows ends at about 512 KiB.
- **Test:** `test_block_above_the_frame_limit_is_copied`, `test_rows_of_many_streams_are_split_into_several_frames`
- **Cost:** The receiver copies a block of over 4 MiB once more.
- **A change to the test:** With passes of 5 ms, it saw no copy on two of four seeds. Its request then lasts 0.14 s, and a
  finished request cancels its pending copies, which is the probable cause. Passes now take 100 ms, and all four pass.

## One killed stage forced a full replay

- **Found by:** An independent tester (a model).
- **Symptom:** Streams of 30,000 tokens resumed after 49 s although only one stage was lost.
- **Cause:** Admission let a stage's own blocks fill its budget, which evicted the copies that it held. Separately, an
  entry node that had never seen the pipeline wired could not map the checkpoint's pipeline numbers to nodes.
- **Fix:** Once a replay would exceed 20 s, admission fills only half of the budget, and second copies are made only
  below a third. A takeover resolves unknown pipelines through the registry, and asks each stage's successor too.
- **Test:** `test_admission_leaves_room_for_copies_whose_replay_would_be_late`,
  `test_entry_node_that_started_during_an_outage_uses_the_kv_copies`
- **Cost:** A slow model whose streams are limited by KV capacity admits half as many.
- **What remains:** An idle pipeline still accepts one request that needs over half of the budget, and its copy is
  incomplete. See [long contexts](kv-cache-bugs.md#a-long-context-whose-kv-blocks-are-all-lost-needs-over-30-s-open).

## An error while storing a KV copy ended the node

- **Found by:** An independent tester (a model).
- **Symptom:** A `MemoryError` in `import_block` restarted the stage actor until the node exited.
- **Cause:** Nothing caught it. A first fix caught only `MemoryError`, although a custom backend can raise anything.
- **Fix:** Any exception drops the copy and logs `model_failed`.
- **Test:** `test_memory_error_while_storing_a_copy_drops_only_that_copy`,
  `test_backend_error_outside_a_pass_fails_no_actor`
- **Cost:** A dropped copy costs a replay after a fault.

## A stage could use more memory than its budget and its machine

- **Found by:** An independent tester (a model).
- **Symptom:** A default budget of 252 GiB on a machine with 126 GiB, and 1,194 MiB resident under a budget of 128 MiB.
- **Cause:** The default was raised to one whole context with no upper bound. The block pool kept 64 free blocks of any
  size.
- **Fix:** A stage exits with code 2 if one context needs over half of its memory and no budget is set. The pool's
  reserve is at most 16 MiB. The second case now peaks at 133 MiB.
- **Test:** `test_default_budget_is_at_most_half_of_the_memory`, `test_reserve_is_bounded_in_bytes`
- **Cost:** With blocks of over 256 KiB, more page faults occur on the event loop.

## Streams beyond the KV capacity preempted each other after every token

- **Found by:** An independent tester (a model).
- **Symptom:** After a pipeline was lost, 0 of 2 streams completed in 120 s, with 10 preemptions.
- **Cause:** A stream could preempt after waiting 10 s, which the other's replay had always used up.
- **Fix:** An attempt decodes for twice the time of its fetch and replay before it can be preempted. Both complete in 53
  s.
- **Test:** `test_streams_beyond_the_kv_capacity_complete`
- **Cost:** A waiting stream's pause can be longer.
- **Turns that could be in time were late:** A pause was four replays long, so it exceeded 30 s for replays of over 7.5 s.
  An attempt now yields after half of its replay time or more, at the last moment at which the other can be in time. That
  covers two streams with replays of up to 11 s (`test_two_streams_take_turns_in_time_if_their_replays_allow_it`). They
  finish later, because they replay more often.
- **Rejected:** Yielding after a quarter. It kept pauses under 30 s for replays of 13 s (that test's last case, now expected to
  fail), but left so little time for decoding that the two streams above needed 111 s.
- **What remains:** With room for one of N streams whose replay takes R, each pause includes N replays, so no schedule is in
  time if N x R exceeds 30 s. That is so in `test_streams_beyond_the_kv_capacity_resume_in_time` (expected to fail), where R
  grows from 14 to 18 s. Only the longest wait is considered, so three or more streams can also be late below that bound.

### Many streams took turns with no margin

- **Symptom:** One of two full pipelines was lost, and streams paused for 29.5 s.
- **Cause:** After 10 s, all waiting streams took their turns together. The last then waited for all the others' replays.
- **Fix:** A stream yields only when the other's replay can start, and the turns begin once the wait plus all waiting replays
  exceeds 20 s. In `tests/pipeline/test_kv_turns.py`, the longest pause fell from 24.4 to 16.0 s. On real processes, in one run each, it
  fell from 29.5 to 18.2 s for interactive streams, and from 28.4 to 25.3 s for batch.
- **Cost:** More turns: 77 instead of 55, and the last stream finished after 119 s instead of 102.

## After a pipeline was added, two large KV copies shared a standby

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** Three pipelines each ran a stream of half of the KV budget. The loss of one stage paused a stream for 66 s.
- **Cause:** A new pipeline changes the partners, and running requests kept their standbys.
- **Fix:** Large copies move to the present partners 5 s after the last pipeline has become ready.
- **Test:** `test_large_copies_do_not_share_a_standby_after_a_pipeline_is_added`
- **Cost:** Those requests are copied once more. The former copy is released when the new one is complete.
- **Rejected:** Following the partners at all times. Every loss of a pipeline would then move every large copy during the
  failover.

## With unequal sites, large KV copies evicted each other

- **Found by:** An independent tester (a model).
- **Symptom:** Three pipelines at one site and one at another each ran a stream of 45% of the KV budget. The loss of a stage
  paused a stream for up to 47 s.
- **Cause:** A partner at the same site was never used, so three copies went to the one remote pipeline.
- **Fix:** It is used once the pipeline's reserved blocks exceed its share of the other sites' room for copies.
- **Test:** `test_large_copies_do_not_share_the_only_remote_standby`
- **Cost:** Such a copy is lost with its site. Smaller copies can still compete with those of a remote pipeline's own partner.

## A lone large stream was copied within its site, although the other site was idle

- **Found by:** An independent tester (a model).
- **Symptom:** Three of four pipelines were lost with their site. The only stream, with 23% of one KV budget, paused for 46
  s.
- **Cause:** [An earlier fix](kv-cache-bugs.md#with-unequal-sites-large-kv-copies-evicted-each-other) assumed that every pipeline of the site had reserved as many
  blocks. A single remote pipeline was also chosen only in turn with the local ones.
- **Fix:** The copy also goes to another site if each pipeline there has room for all that this site has reserved. It moves
  to the partner once that ends.
- **Test:** `test_lone_large_stream_survives_the_loss_of_its_site`
- **Cost:** Such a request is copied again when the load grows.
  [A later fix](kv-cache-bugs.md#a-short-burst-moved-a-large-kv-copy-to-its-own-site-permanently) returns the copy when the load falls.

## A long context whose KV blocks are all lost needs over 30 s (open)

- **Found by:** The project's own records.
- **Symptom:** Two streams of 28,000 tokens resumed 56 s after a stage and the holder of its copies were killed
  together.
- **Cause:** The next token depends on the KV row of every earlier position. 56,000 positions at 0.8 ms are 45 s of one
  stage's device, in any order.
- **Fix:** None is possible once every copy is lost. Any number of copies can be, and a limit on the context would
  refuse prompts that an idle cluster serves. The cases in which a copy could have survived are
  [fixed](kv-cache-bugs.md#one-killed-stage-forced-a-full-replay), and an advancing replay is not refused.
- **Test:** `test_long_context_resumes_in_time_after_all_of_its_blocks_are_lost`, expected to fail.

## A node that missed a DELETE restored the deleted prompt's cache namespace

- **Found by:** An independent tester (a model).
- **Symptom:** One entry node was cut off during a DELETE, and the other two restarted before it returned. On real
  processes, the deleted prompt then had 96 cached tokens again. It now has 0.
- **Cause:** Generations are only in memory. The restarted nodes adopted the survivor's older origin and its generations.
- **Fix:** A DELETE is lost only with two processes. When an entry node starts, each other one expects a further report
  from every peer at another address. If one stays silent or is replaced first, it creates an origin that outranks all
  earlier ones.
- **Test:** `test_deleted_namespace_does_not_recur_from_a_node_that_missed_the_delete`,
  `test_deleted_namespace_does_not_recur_after_both_of_its_nodes_are_lost`
- **Cost:** Every cached prefix is discarded once when a crashed entry node is replaced at a new address, or when one
  starts during a partition. A rolling restart, a drain and a partition alone discard nothing.
- **Rejected:** Writing the generations to disk, which fails with full, hung or replaced disks.

## A node that was paused during a DELETE restored the deleted prompt's cache namespace

- **Found by:** An independent tester (a model).
- **Symptom:** One entry node was paused during a DELETE, and the other two restarted with SIGTERM. The deleted prompt then had
  96 cached tokens on every node.
- **Cause:** A peer that had left needed no [further report](kv-cache-bugs.md#a-node-that-missed-a-delete-restored-the-deleted-prompts-cache-namespace) if one had arrived in the last 3 s. After a
  pause, reports from before the DELETE arrive.
- **Fix:** A report shows its own age. A leaving node marks its last one, and a report counts as later than a node's start
  only if it lists that node.
- **Test:** `test_deleted_namespace_does_not_recur_from_a_node_that_was_paused_while_the_others_left`
- **Cost:** Two more fields in `GenerationReport`. If a last report is lost, all cached prefixes may be discarded once.

## A cached prefix outlasted its erased request

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** A `store: false` request was cancelled while all stages were paused for 66 s. It was then 404, but its prompt
  got 96 cached tokens.
- **Cause:** A block's lifetime began when its stage closed the sequence.
- **Fix:** It begins at the sequence's last position.
- **Test:** `test_block_expires_while_its_pipeline_is_paused`
- **Cost:** The prefix of a request that was idle before its end expires that much earlier.

The lifetime was also the `retention_s` of the entry node that ran the request, although a holder with a shorter or lowered one
erased the request earlier. Entry nodes now exchange their settings. Each record carries the shortest, which limits its blocks'
lifetime, and all namespaces are discarded when it falls (`test_block_expires_with_its_request_after_the_retention_is_lowered`).
A running request keeps its namespace, and so its KV copies. This costs 25 bytes for each stored request, and the cached
prefixes at each change of the shortest setting. During an upgrade from 0.4.2, old and new entry nodes share no prefix.

## The prefix cache confirmed another caller's prompt

- **Found by:** The project's own records, and an independent tester (a model).
- **Symptom:** Two callers of one key that sent no `user` saw each other in `cached_tokens`. In 0.3.0, so did callers
  with different values of `prompt_cache_key`.
- **Cause:** The empty user was one cache namespace, and `prompt_cache_key` was ignored.
- **Fix:** `prompt_cache_key` is part of the namespace. A request with no identifying field has a namespace of its own.
- **Test:** `test_callers_without_an_identity_share_no_namespace`,
  `test_cache_namespaces_differ_unless_key_and_scope_are_equal`
- **Cost:** Such a conversation is prefilled anew at each turn. `stagewire chat` now sends a random salt.
- **Rejected:** Taking the previous answer in the next prompt as proof of identity. Greedy decoding lets anyone compute
  the answer to a guessed prompt.
- **Later:** That left coding agents without a cache. Their conversation headers and fields now act as `prompt_cache_key`,
  and a key can be declared personal. All ids of a request count together, and not the first that is present, because one
  of them may be a placeholder that many users send. `X-Client-Request-Id` is left out: some clients change it with each request.

### Equal conversation ids under different names

- **Symptom:** A caller with `session_id: 2, chat_id: 1` got `cached_tokens` from the prompt of one with
  `session_id: 1, chat_id: 2`. So did `chat_id: 1` from `session_id: 1`.
- **Cause:** The namespace had the set of the values, without their names.
- **Fix:** Each id includes the name of its header or field.
- **Test:** `test_equal_ids_under_different_names_share_nothing`

## A stage that could not reach its standby had no KV copy

- **Found by:** An independent tester (a model).
- **Symptom:** TCP was blocked between two pipelines. `status` was healthy, and one kill paused an 11,000-token stream for 53 s.
- **Cause:** An entry node judges a standby only by its own view of that pipeline, so the stage never copies to its successor instead.
- **Fix:** After the loss of a live target's connection, the stage probes it until it answers. From 4 s on, the pipeline's status names it, and
  entry nodes choose other standbys, or the successors. An incomplete copy is still no reason, because on a slow link a move would add work.
- **Rejected:** A further copy that the stage chooses itself. Every long replay would then have to search 16 stages for it.
- **Test:** `test_stage_that_cannot_reach_its_standby_copies_to_its_successor`

## A `store: false` request that waited for 120 s replayed blocks that were in memory

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** Its client returned after 130 s, and waited 43 s for the next token, with no fault.
- **Cause:** Its blocks had [expired for other requests](kv-cache-bugs.md#the-prefix-cache-confirmed-an-expired-prompt). After the retention of 120 s, the stage
  no longer knew whose they were.
- **Fix:** A block remembers the unfinished requests whose retention timed out, and those still find it. It is evicted as
  before.
- **Test:** `test_requests_that_wait_longer_than_the_retention_still_find_their_expired_blocks`
- **Cost:** 8 bytes for each block, and the ids of up to 128 such requests.

## `cached_tokens` counted the request's own blocks

- **Found by:** An independent tester (a model), in 14 calls of one run of 7,000. The same run now has none.
- **Symptom:** After an early takeover, or two simultaneous POSTs of one key, a prompt that was never seen reported 32 of 63 tokens as cached.
- **Cause:** The second driver knows of no progress, so it took its attempt's start position for a cached prefix.
- **Fix:** A block and its copies carry a hash of the request that computed it, and each stage reports how many precede the request's own.
- **Rejected:** Limiting the count by the prefix index. That is coarse, and also lists the request's own prompt.
- **Test:** `tests/pipeline/test_cached_token_count.py`
- **Cost:** 9 bytes for each copied block. A block that a peer reads from its disk arrives without the hash.

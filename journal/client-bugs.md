# Bugs in the Python client and the proxy

Each section describes the code at the time of its fix. The [known issues](../docs/known-issues.md) list the bugs that are still open.

## Behind a gateway without entry nodes, a non-streaming call never ended

- **Found by:** An independent tester (a model).
- **Symptom:** All entry nodes lost power behind nginx, and the call was still open after 400 s. With three frozen nodes and no
  gateway, it ended after 361 s.
- **Cause:** nginx's 502 for `/health` counted as the answer of a live node, which restarted the 120 s in every attempt
  that took over 1 s. So did a node's own slow 503. Each frozen node got the whole 120 s.
- **Fix:** A probe's 502 or 504 means unreachable. Only the loss of a live node restarts the 120 s. After one timeout, each
  further node gets 30 s unless it answers probes.
- **Test:** `test_gateway_error_for_a_probe_does_not_renew_the_timeout`,
  `test_only_the_loss_of_a_live_node_restarts_the_resume_timeout`
- **Cost:** None.

### Each frozen node extended the 120 s

- **Symptom:** With four frozen nodes, a call ended after 210 s, and a stream after 156 s.
- **Cause:** The timeout was checked only after a round of attempts on all nodes.
- **Fix:** Once it has passed, no further unreachable node is tried. A call now ends after 120 s, and a stream after 132 s, of which
  the first 12 s are its read timeout.
- **Test:** `test_frozen_nodes_do_not_extend_the_resume_timeout`

## `Client.close()` blocked its readers

- **Found by:** An independent tester (a model).
- **Symptom:** Threads that were reading streams never returned. Readers of `AsyncClient` hung too.
- **Cause:** The loop stopped with their tasks pending, and closing an aiohttp session wakes no reader of a body.
- **Fix:** Closing cancels the calls and closes the responses. Callers get `ClientClosedError`.
- **Test:** tests/client/test_stream_lifetime.py
- **Cost:** None.

## A comment in the client's key file crashed `status` and `chat`

- **Found by:** A developer (a model), while trying key files as users save them.
- **Symptom:** With a comment line or a second key in `STAGEWIRE_API_KEY_FILE`, both printed a traceback. A comment after
  the key gave 401. Entry nodes accept all of these files.
- **Cause:** The whole file became the `Authorization` header.
- **Fix:** Comments are removed as on entry nodes. Anything but one key exits with 2 and names the variable.
- **Test:** `test_client_key_file_may_have_comments`, `test_client_key_that_is_not_one_key_is_refused_without_being_quoted`
- **Cost:** None.

## The client left entry nodes that were only short of CPU time

- **Found by:** The project's own records.
- **Symptom:** On a saturated host, 450 streams made 151 needless resumes, in bursts.
- **Cause:** A probe that had failed early in a check made the open port count for nothing. A probe that timed out while
  the node sent chunks recorded no stall. Neither did a slow first round trip, which was its own baseline.
- **Fix:** With an open port, a failed probe is repeated once within the same timeout. A probe's wait up to the node's
  last chunk is a stall. The baseline is at most 50 ms.
- **Test:** `tests/client/test_saturated_entries.py`
- **Cost:** A round trip beyond 50 ms counts as a stall, so a distant client waits up to four times that excess for a
  frozen node.
- **Later:** A node that has stalled can answer `/health` with 503 before it sends its waiting tokens. Its streams now move only after
  a second such answer, one token interval later (`test_only_a_second_unhealthy_probe_moves_a_stream`). That delays the departure
  from a cut-off node by this interval.
- **A limit, not fixed:** A test demanded that a node's first stall of 2.5 s move no stream while the others answer promptly. That cannot be
  told from a freeze, so it contradicts the next section, and was replaced by its tests. A needless hedge
  [attaches](takeover-attach.md), and computes nothing again.

### Clients stayed on a frozen node for 3 s because another had stalled

- **Found by:** A mass loss on real machines, 6 s after an entry node's restart.
- **Cause:** A node with an open port got twice the longest stall of any node in the last 5 s. A second rule gave it four times the median
  of the others' longest stalls in 30 s, which with two nodes is one stall of one node.
- **Fix:** One rule. It waits four times the stall that most other nodes have now, or that most nodes have had recently. A stall is
  recent for 20 times its duration, so machines that stall for 0.3 s now and then do not always wait 1.2 s.
- **Test:** `test_frozen_node_is_left_unless_most_nodes_stall`, `test_stall_moves_no_stream_if_a_resume_would_take_longer`
- **Cost:** A single node that stalls repeatedly loses its streams to the others.

### Clients stayed for 10 s on a node that was cut off with most others

- **Found by:** A partition on real machines, in 12 streams of one client.
- **Cause:** Inferred, since the client logs no decision: the node's port answered just before the cut, and the outstanding probes of the
  other lost nodes then counted as a shared stall.
- **Fix:** The port is checked again during the wait, at doubling intervals.
- **Test:** `test_stalled_node_is_left_once_it_is_cut_off_with_most_others`
- **What remains:** A frozen node beside a lost majority still keeps its streams until the probes of the lost nodes fail.

### A reset of the original connection discarded its hedge

- **Found by:** Silent losses on saturated cores, where streams were taken over twice by one node, and paused for up to 7 s.
- **Cause:** A hedge that had not delivered yet was cancelled, and the resume started again behind all others.
- **Fix:** The stream waits for the hedge.
- **Test:** `test_hedge_continues_if_the_original_connection_is_reset`

### The read timeout

- **Symptom:** After the proxy was paused for 13 s, 10 of its 30 streams moved to another entry node.
- **Cause:** 12 s of silence on one connection marked its node as unreachable, whatever the probes said.
- **Fix:** After the timeout of a connection that has delivered, the probes alone judge the node, so the stream reconnects to
  it. If the new connection delivers nothing either, the stream moves.
- **Test:** `test_stream_leaves_a_live_node_only_after_its_second_read_timeout`
- **Cost:** A node that answers `/health`, but sends nothing on any stream, is left after 24 s instead of 12 s.

## `resume_stream` yielded no text for a response

- **Found by:** An independent tester (a model).
- **Symptom:** It gave empty pieces, and then `ProtocolError`.
- **Cause:** The client decoded only completion chunks.
- **Fix:** It also decodes the text, the usage and the status of Responses events.
- **Test:** `test_client_resumes_a_response`
- **Cost:** None.

## With two entry nodes, clients stayed on the one that was cut off

- **Found by:** An independent tester (a model).
- **Symptom:** 4 of 8 requests through the proxy failed with `stage_unavailable`, although the other node had finished them.
- **Cause:** A client moves only to a healthier node. Without its only peer, each node answers `insufficient_entry_nodes`.
- **Fix:** A 503 from `/health` says whether the node has a ready pipeline, and clients rank such a node higher.
- **Rejected:** Hedging on an equally unhealthy node. Every stream would move back and forth while a stage is missing.
- **Test:** `test_stream_leaves_a_cut_off_node_for_its_only_peer`, `test_call_leaves_a_cut_off_node_for_its_only_peer`
- **Cost:** If no node is healthy, a new prompt first goes to a node with a pipeline, which may have to refuse it.

## Lost entry machines extended a call's 120 s

- **Found by:** An independent tester (a model).
- **Symptom:** With all packets of seven entry nodes dropped, a non-streaming call through the proxy ended after 177 s.
- **Cause:** The deadline starts after the first round over all nodes, and a connect timeout does not check it.
- **Fix:** After a connect timeout, the remaining nodes are probed at once, and the round ends unless one answers.
- **Test:** `test_connect_timeouts_do_not_extend_the_resume_timeout`, `test_connect_timeout_leads_to_the_node_that_answers`
- **Cost:** A node that answers no probe is no longer tried in that round.

## The proxy's first DELETE after an outage got 404 for what it had deleted

- **Found by:** An independent tester (a model), in the fix for a refusal beside a silent entry node.
- **Symptom:** A node executed the DELETE, but its response was lost. The retry's 404 reached the caller.
- **Cause:** A cancelled attempt on a node that had been unreachable no longer counted as having had an effect.
- **Fix:** That exception applies only to generations.
- **Test:** `test_delete_succeeds_after_a_cancelled_attempt_on_a_node_that_was_unreachable`
- **Cost:** None.

## A DELETE that failed over got 404

- **Found by:** An independent tester (a model).
- **Symptom:** The caller was told that the request it had just erased did not exist.
- **Cause:** The client repeated the DELETE, and an erased id is 404.
- **Fix:** A tombstone's 404 has the header `X-Request-Erased`. After an interrupted attempt or a 503, the client takes
  it for a success. A middleware also observes the retry that aiohttp makes by itself.
- **Test:** `test_delete_that_fails_over_reports_its_own_success`,
  `test_delete_that_fails_over_keeps_the_404_of_a_request_that_is_not_erased`
- **Cost:** None.
- **Rejected:** Taking any such 404 for a success. A second tester showed that it acknowledged the deletion of another
  key's request.

## Calls to a frozen entry node never ended

- **Found by:** An independent tester (a model).
- **Symptom:** With no other node reachable, reads, cancels, deletes and the proxy's `/health` blocked without a limit.
- **Cause:** A call was aborted only if another node did better, and the frozen node's kernel answers keepalives.
- **Fix:** A call has 30 s per node. A generation has `resume_timeout_s`, which each answered probe restarts. The upload
  of a stream has 60 s.
- **Test:** `test_calls_to_the_only_entry_node_time_out_if_it_is_frozen`
- **Cost:** None.

## Behind a load balancer, non-streaming requests were not resumed

- **Found by:** An independent tester (a model).
- **Symptom:** With nginx in `--entries`, a killed entry node gave the proxy's client nginx's 502 at once.
- **Cause:** Only a broken connection counted as an interruption.
- **Fix:** So do 502 and 504, which no entry node sends.
- **Test:** `test_generation_survives_the_loss_of_an_entry_node_behind_a_gateway`
- **Cost:** If the load balancer has no entry node at all, a new request fails after 120 s instead of at once.

## Clients failed a long response with logprobs

- **Found by:** An independent tester (a model).
- **Symptom:** Beyond about 9,400 tokens with 20 alternatives, the proxy ended a complete stream with
  `invalid_entry_response`.
- **Cause:** The closing events repeat all logprobs, and exceeded the client's limit of 16 MiB.
- **Fix:** The limit is 1 GiB, and the parser takes linear time.
- **Test:** `test_closing_event_of_a_long_response_with_logprobs_is_parsed`
- **Cost:** None.

## A new stream failed when its entry node died behind a load balancer

- **Found by:** An independent tester (a model), by reading the code.
- **Symptom:** The entry node was killed before the 200. The client raised nginx's 502, or `UnreachableError` behind a TCP
  load balancer, although two entry nodes were healthy.
- **Cause:** A stream's first POST tried each URL once. Only non-streaming prompts were repeated.
- **Fix:** Both use `SubmissionRetry`.
- **Test:** `test_new_stream_survives_the_loss_of_an_entry_node_behind_a_gateway`
- **Cost:** After such a loss, or behind a load balancer that answers 502 because it has no entry node, a stream that no
  node accepts fails after 120 s instead of at once.

## Non-streaming requests failed in a rolling restart

- **Found by:** An independent tester (a model).
- **Symptom:** Through the proxy, they got `entry_unreachable` after a rolling restart, repeated stage losses or a short
  outage.
- **Cause:** A call tried each entry node once.
- **Fix:** Once an attempt was interrupted, the call is repeated with its idempotency key under the backoff and timeout
  of a stream. The timeout restarts when a node holds the call and answers probes.
- **Test:** tests/client/test_calls.py
- **Cost:** One probe per second to each node that holds such a call.

## The proxy refused prompts that the entry nodes accepted

- **Found by:** An independent tester (a model), by reading the code.
- **Symptom:** Of 900 unfinished non-streaming requests with bodies of 130 KB, 384 got 429 `body_budget_exceeded` through
  the proxy. None did directly, or as streams.
- **Cause:** The proxy had an entry node's budget of 64 MiB. An entry node keeps a body only until it is parsed, and the
  proxy until the answer, to send it again.
- **Fix:** The proxy's budget is 256 MiB, which fits 1,024 contexts of the default length at 8 bytes a token.
- **Test:** `test_proxy_keeps_the_bodies_of_900_full_contexts`
- **Cost:** The proxy can use 192 MiB more.

## The proxy's drain waited for ever for a client that had stopped reading

- **Found by:** The project's own records, as a suspected hang.
- **Symptom:** After SIGTERM, the proxy did not exit, although the limit for such a client is 300 s.
- **Cause:** That timeout started only above 32 KiB of unsent bytes. With fewer, the response counted as finished, and the
  connection's close waited for them without a limit.
- **Fix:** A close starts the timeout too.
- **Test:** tests/api/test_listener.py
- **Cost:** None.
- **Wrong guess:** Connections that end during their setup. With those, 40 of 40 drains ended within 13 s.

## The proxy ended a stream with an empty error

- **Found by:** An independent tester (a model).
- **Symptom:** A resume that got 401 gave an error frame with no code and no message.
- **Cause:** The forwarded error kept only its body.
- **Fix:** It keeps the code and the message. A Responses stream gets that API's `error` event.
- **Test:** `test_refused_resume_ends_the_stream_with_the_refusal`
- **Cost:** None.

## The proxy merged idempotency keys

- **Found by:** An independent tester (a model).
- **Symptom:** Two keys that differed in Latin-1 bytes became one request.
- **Cause:** aiohttp drops such bytes from the headers that it sends.
- **Fix:** A forwarded header that is not UTF-8 gets 400. Entry nodes still accept any bytes.
- **Test:** `test_idempotency_key_that_cannot_be_forwarded_is_refused`
- **Cost:** None.

## The proxy never ended an HTTP/1.0 keep-alive stream

- **Found by:** An independent tester (a model).
- **Symptom:** The connection stayed open after `[DONE]`.
- **Cause:** The body has no length and no chunks, and the proxy honoured keep-alive.
- **Fix:** It closes the connection, as an entry node does.
- **Test:** `test_http_1_0_stream_is_closed_despite_keep_alive`
- **Cost:** None.

## The proxy kept the prompts of moved streams

- **Found by:** An independent tester (a model).
- **Symptom:** Its memory grew with each freeze of an entry node.
- **Cause:** aiohttp raises one module-level exception in each reader of a closed response. Its traceback kept the
  stream, with its body and key.
- **Fix:** The handlers clear the traceback, and a stream drops its body once it has a request id.
- **Test:** `test_stream_that_left_a_silent_node_is_freed`
- **Cost:** None.

## `AsyncClient` dropped tokens in a second iteration

- **Found by:** An independent tester (a model).
- **Symptom:** After a `break`, `read_text()` lacked the rest of the last network read, with no error.
- **Cause:** The unread tokens were a local variable of the abandoned generator. `EventStream` had the same form.
- **Fix:** Both streams are their own iterators, and keep the unread items.
- **Test:** `test_second_iteration_continues_after_the_first`
- **Cost:** None.

## One silent entry node turned a new stream's 503 into a wait of 120 s

- **Found by:** An independent tester (a model).
- **Symptom:** With one of two entry nodes silent, a new stream got `entry_unreachable` after 120 s instead of the other node's
  `insufficient_entry_nodes`. It was a regression of [the repeated POST](client-bugs.md#a-new-stream-failed-when-its-entry-node-died-behind-a-load-balancer).
- **Cause:** The attempt that the client gave up on the silent node counted as one that may have been accepted.
- **Fix:** That never counts for a stream, whose acceptance is its 200. For a non-streaming call, it does not count if the node was
  already unreachable, and answered no probe meanwhile.
- **Test:** `test_refusal_is_not_repeated_because_of_a_silent_node`
- **Cost:** None. A non-streaming call that discovers the silence is still repeated, because that node may be running it.

### A non-streaming prompt that discovers the silence

- **Symptom:** With one of two entry nodes silent, it got `entry_unreachable` after 121 s. That needs a 503 from every other node.
  With one of three frozen, two of four, or two or three of five, every prompt completed within 5.1 s on real processes.
- **Cause:** The attempt counted as possibly accepted even if its connection was never established.
- **Fix:** It counts only from the sending of its headers. Beside an address that drops connections, the 503 now takes under 1 s.
- **Test:** `test_call_that_discovers_a_silent_node_gets_the_refusal_of_the_other`
- **Cost:** None.
- **Later:** A frozen node's kernel accepts the prompt, as does a pooled connection to a lost machine. A non-streaming response has no
  byte before its outcome, so the client saw the same if the node had accepted the prompt first. It now sends a probe with the prompt,
  which needs no fsync and so returns before an acceptance. Only a node that has answered counts as running the prompt
  (`test_call_outlasts_refusals_if_its_node_answered_a_probe_before_it_froze`). Other prompts get the 503, with
  `X-Request-May-Exist`, as streams do. They used to complete if the nodes returned within 120 s. The probe costs one request for
  each non-streaming prompt, or less if prompts overlap.

## A new proxy learned of no entry node for 5 s

- **Symptom:** All entry nodes were replaced within 3 s of the proxy's first prompt, and it then reached none, despite `--trusted-hosts`.
- **Cause:** Its first query for the list had no key and got 401, and the next came only after the interval.
- **Fix:** Until a key has been accepted, a call with another key starts the query at once.
- **Test:** `test_first_valid_key_asks_for_the_list_at_once`
- **Cost:** Until then, at most one query for each call.

# Bugs in the HTTP API

Each section describes the code at the time of its fix. The [known issues](../docs/known-issues.md) list the bugs that are still open.

## Common clients' token limits got 400

- **Found by:** An independent tester (a model).
- **Symptom:** `max_tokens: 4096` was refused for a real model.
- **Cause:** The synthetic model's limit of 512 applied to all.
- **Fix:** See [client-defaults.md](client-defaults.md).
- **Test:** `test_real_model_accepts_any_output_limit_that_fits_its_context`
- **Cost:** A large limit reserves more KV capacity.

## OpenAI's Node SDK returned the first token's logprobs twice

- **Found by:** An independent tester (a model).
- **Symptom:** `chat.completions.stream(...).finalChatCompletion()` gave "abc" the logprobs of a, a, b and c.
- **Cause:** The SDK starts from the first chunk's `logprobs`, and then appends them. OpenAI's first chunk has only the
  role, but ours had token 0.
- **Fix:** With `logprobs`, a chunk with only the role and no id precedes token 0, in the same write.
- **Test:** tests/api/test_role_chunk.py
- **Cost:** One more chunk in those streams.

## A truncated stream looked complete behind nginx

- **Found by:** An independent tester (a model).
- **Symptom:** With nginx's defaults and HTTPS entry nodes, the SDK ended normally after a kill or a drain.
- **Cause:** nginx uses HTTP/1.0 upstream, where a close ends the body, and over TLS it takes a reset for that close.
- **Fix:** A stream over HTTP/1.0 with TLS gets 400 before acceptance. The error names `proxy_http_version 1.1`.
- **Test:** `test_http_1_0_stream_is_refused_before_acceptance`
- **Cost:** Such a proxy streams nothing until it is reconfigured.

## A response's `instructions` was always null

- **Found by:** An independent tester (a model).
- **Symptom:** The model received the instructions, but the response object denied having any.
- **Cause:** The field was not among the echoed ones.
- **Fix:** It is stored and echoed with them.
- **Test:** `test_response_has_the_instructions`
- **Cost:** The record has the instructions as text, beside their tokens. Earlier responses keep null.

## `item_reference` got 400

- **Found by:** An independent tester (a model).
- **Symptom:** The Vercel AI SDK's default provider failed on the second turn.
- **Cause:** That type of input item was not supported.
- **Fix:** The entry node looks the response up, and inserts its item. See [client-defaults.md](client-defaults.md).
- **Test:** `test_reference_gives_the_prompt_of_the_item_itself`
- **Cost:** One lookup for each earlier answer.

## Item references stalled their entry node

- **Found by:** An independent tester (a model).
- **Symptom:** 16 references to answers of 8,000 tokens with logprobs blocked the node for 0.8 s, and the request then got 503
  `insufficient_entry_nodes` instead of 400.
- **Cause:** The answers were parsed in one iteration of the event loop, so the remaining lookups timed out.
- **Fix:** They are parsed in the render queue's slices, after their lookups.
- **Rejected:** A refusal from the answers' token counts. A reference may name a short item of a long answer.
- **Test:** `test_other_tasks_run_between_the_tokens_of_a_referenced_response`
- **Cost:** None.

## Reads of a long answer with logprobs got 503

- **Found by:** An independent tester (a model).
- **Symptom:** Of 24 simultaneous reads of 8,000 tokens with 20 alternatives, up to 18 failed.
- **Cause:** Each read blocked the event loop for 0.45 s, so the lookups of the others timed out.
- **Fix:** An answer is parsed in slices of 10 ms, and long ones take turns.
- **Test:** tests/api/test_render_queue.py
- **Cost:** None.

## Nesting just under the recursion limit

- **Found by:** An independent tester (a model).
- **Symptom:** A response with tool parameters 977 to 983 levels deep was accepted, and then got 500 or a reset.
- **Cause:** The only limit was `RecursionError` in the parser's thread, whose stack is shallower than the event loop's.
- **Fix:** Object parameters have a limit of 512 levels, which is measured without recursion.
- **Test:** `test_echoed_parameter_has_a_depth_limit`
- **Cost:** None.

## Each token before a response's first item repeated the tools

- **Found by:** An independent tester (a model).
- **Symptom:** With 2 KB of tools, 1,500 leading spaces took 3.9 MB, and tools may have 256 KiB.
- **Cause:** Each such token is a `response.in_progress` event, which had all echoed fields.
- **Fix:** In those events, the large fields have their defaults. The same stream takes 0.8 MB.
- **Test:** `test_token_before_the_first_item_does_not_repeat_the_tools`
- **Cost:** Only the opening and final events have the request's `instructions`, `tools`, `tool_choice` and `text`.

## A reference to an answer that had just ended got a final 400

- **Found by:** An independent tester (a model).
- **Symptom:** A cut-off entry node finished a stream. The next turn's `item_reference` got 400 on another node, and 200
  0.4 s later. No SDK retries a 400.
- **Cause:** An unfinished response counted as absent, but a stream can end before its outcome reaches other stores.
- **Fix:** It gets 503 `item_not_finished` with `Retry-After`.
- **Test:** `test_unavailable_item_is_refused_with_the_remedy[unfinished]`
- **Cost:** SDKs also retry a reference to a response that really is still running.

## A resume after `response.failed` skipped a token

- **Found by:** An independent tester (a model).
- **Symptom:** The resumed stream lacked one token and ended normally. With tools or logprobs, a client that was ahead
  of the stored tokens was also not recognized.
- **Cause:** The failure events took the sequence numbers of the next two tokens. A structured response did not compare
  `starting_after` with its events.
- **Fix:** The failure events have two fixed numbers above every token. A resume after one never takes the request over:
  it repeats the error, or gets 400 with the remedy. A structured response counts its stored events, and reports a later
  cursor to the service.
- **Test:** tests/api/test_response_endings.py. `test_failure_follows_the_last_event_of_a_client_that_is_ahead` asserted
  the old numbers, and now asserts the new ones.
- **Cost:** The sequence numbers of a failed response have a gap.
- **Rejected:** Encoding the client's token count in the failure's number: the stream would continue after its terminal
  event, with numbers that decrease.

## Silent TLS connections locked out new clients

- **Found by:** An independent tester (a model).
- **Symptom:** 800 connections that sent nothing made an HTTPS entry node close every new one.
- **Cause:** Handshakes counted against the connection limit, but only idle connections were evicted.
- **Fix:** The oldest of both kinds is evicted.
- **Test:** `test_oldest_silent_connection_is_evicted_at_the_limit`
- **Cost:** None.
- **Rejected:** Evicting handshakes first: beside idle connections, each new client would evict the previous one's
  handshake.

## A prompt of a few tokens could store 8 MB

- **Found by:** An independent tester (a model).
- **Symptom:** `instructions` of 8 MB of spaces cost one token of the synthetic model, and were stored on three disks.
- **Cause:** A response echoes `instructions`, and only the context bounded them.
- **Fix:** Beyond 262,144 characters, they get 400 if they have over 16 for each token of the prompt.
- **Rejected:** A fixed limit, which would refuse ordinary text in a long context.
- **Test:** `test_stored_instructions_are_bounded_by_the_token_count`
- **Cost:** None for ordinary text, which has about 4 characters a token.

# Anthropic's tool runner and `max_tokens: 0` got 400

**Found by** independent testers (models).

**Cause.** The runner sends `thread`, which was an unknown field. `max_tokens: 0` was allowed only for scoring.

**Fix.** `thread` gets the `error_code` after which the SDK repeats the request with its whole history. Ignoring it would
lose the history of later turns. With `max_tokens: 0`, the request runs for one token, which the message omits. A
request with no token at all would have changed the scheduler, the stages and the quotas.

**Test.** `test_thread_gets_the_error_after_which_a_tool_runner_sends_whole_histories` in `tests/api/test_messages.py`,
and `test_message_with_max_tokens_0_has_no_content` in `tests/api/test_nested_fields.py`. The Python SDK's runner
completed a call, with and without streaming.

**Cost.** One refused request for each run of the runner. The hidden token counts against a quota.

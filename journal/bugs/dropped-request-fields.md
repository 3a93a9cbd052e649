# Text and fields inside a request were dropped

**Found by** independent testers (models).

**How it showed.** A text `document` in a tool result became the sentence about omitted files, and `search_result` got
400. `input_examples`, `input_schema` in an OpenAI function, and `strict` beside `json_schema` had no effect.

**Cause.** Only top-level fields and the fields of an item were checked. msgspec skips unknown members at all other depths.

**Fix.** `api/nested_fields.py` compares each decoded object with its JSON members, once for each field. A member is
used, is a listed label, is empty, or gets a 400 with its path. That includes a declared field of another role or type,
such as `content` in a `function_call`. `forbid_unknown_fields` was rejected, because SDKs send unknown members as null.

Twins that now reach the model: a text `input_file` in a result, `refusal` beside `content`, `reasoning` beside
`reasoning_content`, a reasoning item's `summary` without `content`, the lines after a billing header, a result's
`status`, a system message's `clear_at` and effort, and `enable_thinking` for a template that also reads
`reasoning_effort`. Two different response formats in one request get 400.

**Real clients.** A call and its result passed through the parser with the defaults of the OpenAI and Anthropic SDKs,
LangChain, LiteLLM, Pydantic AI, OpenAI's Agents SDK, three providers of the Vercel AI SDK, Claude Code and Codex.

**Test.** `tests/api/test_nested_fields.py`, which adds a field to every object of three bodies.

**Caused by the fix.** Another tester (a model) found that a pretty printer's `[ ]` and `{ }` got 400, because the check
compared bytes. It now allows whitespace (`test_empty_value_may_contain_whitespace`).

**Cost.** Reading a history of 1, 100 and 2,000 calls takes 0.08, 2.6 and 54 ms, against 0.05, 1.5 and 33 ms, before
tokenization. A client with a nested field of its own now gets 400.

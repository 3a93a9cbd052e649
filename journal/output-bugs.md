# Bugs in prompts, tool calls and output text

Each section describes the code at the time of its fix. The [known issues](../docs/known-issues.md) list the bugs that are still open.

## Llama's calls were content, and Mistral lost its system message

- **Found by:** An independent tester (a model).
- **Symptom:** A call with a `type` key or without spaces was not recognized. After a tool result, the system text was
  missing.
- **Cause:** One spelling of the header, and a template that writes the system text only in a final user message.
- **Fix:** See [tool-call-formats.md](tool-call-formats.md).
- **Test:** `test_each_spelling_of_a_call_is_parsed`,
  `test_system_message_survives_a_template_that_writes_it_only_in_a_final_user_message`
- **Cost:** None.

## Joined system messages lost their `name`

- **Found by:** An independent tester (a model), in the fix of [one system message kept](output-bugs.md#deepseek-r1s-template-dropped-instructions-and-tools).
- **Symptom:** With DeepSeek-R1's template, the `name` of a system message that was not first did not reach the prompt.
- **Cause:** The join took only the content. The merge for Mistral's template shares that code, and had always lost the name.
- **Fix:** Each text is prefixed with its name, as for any template without names.
- **Test:** `test_system_messages_are_joined_for_a_template_that_keeps_only_one`
- **Cost:** None.

## Calls ignored their schema beside `json_object`

- **Found by:** An independent tester (a model).
- **Symptom:** A strict tool was called with any arguments.
- **Cause:** The JSON value could also spell a call, which the parser then reported as one.
- **Fix:** The header's last key and its colon are one lexeme. The greedy lexer prefers it to a value's key, so only the
  call's grammar continues.
- **Test:** `test_call_beside_json_mode_obeys_its_schema`
- **Cost:** None.

## The logprob of the byte 0xFF had no bytes

- **Found by:** An independent tester (a model).
- **Symptom:** Its token had `bytes: []`, so the bytes did not join to the text.
- **Cause:** llguidance marks special tokens with the prefix 0xFF, and strips it when it decodes.
- **Fix:** A special token without text is that byte.
- **Test:** `test_logprobs_have_the_bytes_of_all_256_byte_tokens`
- **Cost:** None. Stored logprobs keep their value.

## A random secret entered the prompt

- **Found by:** An independent tester (a model).
- **Symptom:** With `"normalized": true` control tokens, each process gave another answer.
- **Cause:** A control token is replaced by a secret alias with the same options. Where those prevent a match, the alias
  was encoded as text.
- **Fix:** Unmatched aliases get their text back, and the prompt is encoded again. Clearing the options would have
  differed from transformers.
- **Test:** `test_control_token_that_matches_only_in_some_contexts`
- **Cost:** Such prompts are encoded three times.

## Omitted text froze an entry node

- **Found by:** An independent tester (a model).
- **Symptom:** 8 MB of `<|` as earlier reasoning stopped the event loop for 2 s.
- **Cause:** Text that the template omits has no context limit, but one regular expression marked 4 million positions in
  it while holding the GIL.
- **Fix:** The number of marked positions has a limit, beyond which the request gets 400.
- **Test:** tests/api/test_omitted_text.py
- **Cost:** None.
- **Rejected:** A limit on omitted characters, which would refuse long ordinary reasoning, and miss tool call ids.

## A response's logprobs did not join to its text

- **Found by:** An independent tester (a model).
- **Symptom:** They included special tokens, which the text omits.
- **Cause:** The parser took each token without text for the start of a character.
- **Fix:** `OutputText` records the tokens after which the detokenizer has no pending text either.
- **Test:** `test_logprobs_of_a_response_join_to_its_text`
- **Cost:** None.

## DeepSeek-R1's template dropped instructions and tools

- **Found by:** An independent tester (a model).
- **Symptom:** With a second or a late system message, the prompt lacked `instructions` and the tools' descriptions.
- **Cause:** The template keeps only the last system message, and the probes had only one.
- **Fix:** If a probe with two system messages loses either, all are joined into the first message.
- **Test:** `test_system_messages_are_joined_for_a_template_that_keeps_only_one`
- **Cost:** Such a prompt differs from that of transformers, which drops the text.

## The string "null" as a parameter

- **Found by:** An independent tester (a model).
- **Symptom:** `"temperature": "null"` was accepted. No node could decode the record, and entry nodes exited after each
  restart. Other fields got 500.
- **Cause:** The field decoders were lax and had the type `T | None`, for which msgspec converts that string to None.
  Struct constructors validate nothing.
- **Fix:** The decoders exclude None, so the value gets a 400 that names it. Each record and its presentation are
  decoded once before acceptance. An undecodable presentation of an earlier release gets 422, and stays readable and
  deletable under `/v1/requests`.
- **Test:** tests/api/test_stored_values.py
- **Cost:** One more encoding and decoding of each record.

## U+FFFD before a marker made an answer undeliverable

- **Found by:** An independent tester (a model).
- **Symptom:** Content that ended with U+FFFD directly before `<tool_call>` gave 500, or reset the stream and each
  resume.
- **Cause:** The withheld character arrives with the marker's token. The content took that token's span, and the marker
  then removed it again.
- **Fix:** The marker removes its token from the list that has it.
- **Test:** `test_content_may_end_with_a_replacement_character_before_a_marker`
- **Cost:** None.

## An answer of U+FFFD froze the entry nodes that read it

- **Found by:** An independent tester (a model).
- **Symptom:** One read of 8,000 such tokens blocked two entry nodes for 11 s each, and they were declared dead.
- **Cause:** Text that ends with U+FFFD may be an incomplete character, so each token decoded the whole run again.
- **Fix:** Beyond 16 pending tokens, only the last four decide, and the run is decoded once. The search for a stop prefix
  and the parser's scan of leading whitespace were quadratic too. Releasing the run earlier was rejected: a stream that
  resumes across the upgrade would lose that text.
- **Test:** `tests/model/llama/test_detokenizer.py`
- **Cost:** Such a run still arrives only at its end. With a byte fallback, an invalid byte turns the adjacent byte tokens
  into U+FFFD, and that now ends after about 16 of them.

## A special token in `stop` was ignored

- **Found by:** An independent tester (a model).
- **Symptom:** The answer continued past `<|im_start|>`.
- **Cause:** Stop strings were matched against text that omits special tokens.
- **Fix:** A request stores the special tokens that its stop strings spell, and they take part in the match. Earlier
  requests have none, so their text is unchanged.
- **Test:** `test_stop_string_matches_a_special_token_that_has_no_text`
- **Cost:** A new optional field in stored requests.

## A Mistral prompt differed from that of transformers

- **Found by:** An independent tester (a model).
- **Symptom:** With a system message, tools and two equal user messages, transformers lists the tools twice and
  stagewire listed them once.
- **Cause:** The template compares each user message with the last one, into which the system message was always merged.
- **Fix:** A chat is not merged if it ends with a user message, has a system message only at its start, and the template
  keeps that message.
- **Test:** `test_template_that_keeps_the_system_message_receives_the_messages_unchanged`
- **Cost:** Such a prompt repeats the tools, as the template specifies.

## A client's string completed a control token

- **Found by:** The project's own records.
- **Symptom:** With `<|{{ name }}|>` in a template, the name `im_start` became a control token.
- **Cause:** Only the possible starts of tokens in a client's strings were marked.
- **Fix:** A second rendering marks strings that could continue a token, and is used if a mark splits one. Marking them
  always would change templates that compare the strings.
- **Test:** `test_string_does_not_complete_a_control_token_that_the_template_begins`
- **Cost:** Each chat is rendered twice.

## A token that was declared twice gave another prompt than transformers

- **Found by:** A comparison with transformers on 1,200 random layouts of a tokenizer's files. 45 differed, and now none.
- **Symptom:** Spaces beside a special token were stripped or kept wrongly, if `tokenizer.json` lacks that token and the
  other files declare it twice with different options, as `eos_token` and `pad_token`.
- **Cause:** The first declaration applied. In transformers, the last distinct one does.
- **Fix:** The same precedence. Stored requests keep their token ids, so the fingerprint is unchanged.
- **Test:** `test_token_that_another_file_declares`
- **Cost:** None.

## Some tokenizer files gave another prompt than transformers

- **Found by:** An independent tester (a model).
- **Symptom:** Five layouts silently lost a template or a control token.
- **Cause:** `added_tokens.json`, further special tokens and the `tool_use` template's file were not read, and two files
  had the wrong precedence.
- **Fix:** They are read with transformers' precedence. The fingerprint is unchanged, because a request stores its
  prompt as token ids.
- **Test:** `tests/model/llama/test_tokenizer_files.py`
- **Cost:** In such a checkpoint, a stored answer that contains a newly recognized token is decoded with it.

## Partial characters collided in `top_logprobs`

- **Found by:** An independent tester (a model).
- **Symptom:** 1 to 3 entries for `logprobs: 5`.
- **Cause:** Each was keyed by U+FFFD.
- **Fix:** Such tokens get distinct `bytes:` labels.
- **Test:** `test_legacy_logprobs_keep_every_alternative`
- **Cost:** None.

## A truncated function call was `completed`

- **Found by:** An independent tester (a model).
- **Symptom:** A stop string inside the arguments gave a completed response and item with invalid JSON.
- **Cause:** Only the finish reason `length` made a response incomplete.
- **Fix:** The format asks the output parser whether the call ended. `incomplete_details.reason` is then null, because
  OpenAI defines no value for it.
- **Test:** `test_call_that_a_stop_string_truncates_is_incomplete`
- **Cost:** None.

## Truncated markup became content

- **Found by:** An independent tester (a model).
- **Symptom:** With `stop: "ol_"`, the content was `<to`. A required call that ended inside its header returned the
  header as content.
- **Cause:** The parser recognized only whole markers and headers, and released the rest as text.
- **Fix:** A marker that a stop string cuts still begins its section. A request records that it requires a call. Without
  that requirement, the start of an unmarked header may be ordinary JSON, and stays content.
- **Test:** `test_marker_that_a_stop_string_truncates_is_not_text`,
  `test_truncated_header_of_a_required_call_is_not_content`
- **Cost:** One optional stored field.

## Withheld text was assigned to the wrong token

- **Found by:** An independent tester (a model).
- **Symptom:** Text before a call vanished if it began a stop string. `text_offset` lagged, and content had the logprobs
  of `<think>`.
- **Cause:** The parser knew only when text was released, and not which token it came from.
- **Fix:** It now has each token's offsets, from which it derives the markers, the content's tokens and `text_offset`.
  The test found the same fault in `reasoning_tokens`.
- **Test:** `tests/api/test_withheld_text.py`
- **Cost:** A response sends a withheld token's logprobs with its text. `reasoning_tokens` counts both markers.

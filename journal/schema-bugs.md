# Bugs in JSON schemas and grammars

Each section describes the code at the time of its fix. The [known issues](../docs/known-issues.md) list the bugs that are still open.

## One compilation's timeout failed the others

- **Found by:** An independent tester (a model).
- **Symptom:** After a frozen compilation's 60 s, other running ones got 503.
- **Cause:** The timeout kills the fork server's whole process group, since the server may be frozen too.
- **Fix:** The other jobs are repeated on the new server.
- **Test:** `test_job_is_repeated_after_the_timeout_of_another`
- **Cost:** Their work is repeated.

## A recursive definition that allows no value refused the whole schema

- **Found by:** A comparison with jsonschema on 14,000 random schemas, which found no invalid answer.
- **Symptom:** 400 "no output satisfies a recursive `$ref`", although only an optional property referred to it.
- **Cause:** Rules that were compiled meanwhile referred to the definition, so the compiler gave up.
- **Fix:** It forgets those rules, and compiles them again when they are needed.
- **Test:** `test_model_can_write_exactly_the_allowed_values`
- **Cost:** None.

## A score of 8 became 8e-7

- **Found by:** An independent tester (a model).
- **Symptom:** Under `maximum: 1`, SmolLM2 wrote `8.00…0E-007` for "8 of 10".
- **Cause:** `8` begins the valid `8e-7`, so no mask can exclude it. The model cannot end the number, adds digits up to
  the limit of 40, and then draws an exponent that it never meant.
- **Fix:** After 40 decimals, only the exponent that gives the nearest valid value is allowed, for upper and lower
  bounds. Of 24 answers to prompts beyond a bound, 14 had a farther exponent before and none now (SmolLM2-135M,
  temperatures 0 and 0.7). `8e-7` and `2.5e-05` are still copied.
- **Test:** `test_forced_exponent_gives_the_nearest_value`
- **Cost:** Such a number still takes about 45 tokens. A mantissa with exactly 40 decimals has no free exponent.
- **Open:** A model that begins the exponent earlier still chooses it, as SmolLM2-360M did wrongly in 1 of those 24
  answers. That text is also the prefix of a valid value that a model may mean, so no mask fixes both. See
  `test_number_above_its_maximum_is_masked_at_its_first_digit`.
- **Second attempt:** No exponent under the bound, which masks the 8. With SmolLM2-135M and 360M, 15 of 16 copies of valid
  values then changed (`2.5e-05` became 0 or 0.0000025), and 8 became 0 in 3 of 4 answers. The digit is streamed before any
  token shows which number the model means, so the rule that keeps valid values stays. No valid answer is right for 8.
- **Later:** [The same under `multipleOf`](schema-bugs.md#314159-became-31e18-under-multipleof-001).

## A wide schema failed on a slow or busy CPU

- **Found by:** An independent tester (a model).
- **Symptom:** Records with an `anyOf` of 80 `required` lists ended with `generation_failed`, at a token that depended on
  the load. Release 0.4.1 answered them.
- **Cause:** [The limit on a stream's memory](schema-bugs.md#one-streams-grammar-state-had-no-limit) fails a replay after 4 s of CPU time. This one had built only 29 MiB after 6 s.
- **Fix:** One was written but not released. It limited llguidance's counts of parser items and lexer fuel, which only a verbose
  error reports. Those records then paused for 38 s instead of failing, one stream could use 663 MiB, and no tester had tried it.
- **Later:** [Fixed by measuring the heap](bugs/slow-cpu-fails-schema.md).

## One stream's grammar state had no limit

- **Found by:** The project's own records.
- **Symptom:** With an `anyOf` of 100 lengths, one request grew the last stage by 610 MiB in 280 s, and was still running.
- **Cause:** Neither quick masks nor the states of a rebuilt matcher were counted.
- **Fix:** llguidance does not report a matcher's size, but it grew by at most about 100 MiB for each second of CPU time.
  A matcher is now rebuilt after 4 s of any masks. The replay computes no masks, so it builds only what the stream needs,
  and the request fails if that takes over 4 s. The same request ends with `generation_failed` after 400 MiB. A replay of
  78,000 tokens of a plain string takes 0.2 s instead of 4 s.
- **Wrong guesses:** That fuel bounds memory: it counts neither wide lexer states nor parser rows. That four times the
  fuel could replace the exact replay: an existing test refuted it. That a failure frees the matcher: its traceback kept
  one for each of five attempts, 850 MiB in all.
- **Test:** `test_states_of_quick_masks_are_freed`, `test_sequence_fails_if_its_rebuilt_matcher_exceeds_the_limit`
- **Cost:** The limit depends on the CPU. One string with a `pattern` and `maxLength` failed at 21,000 tokens in one run, and
  reached 32,000 in another. A long answer pauses for each rebuild. In one run of a tester (a model) on busy cores, records with an
  `anyOf` of 80 `required` lists failed after 4,677 tokens, where 0.4.1 passed 7,875. With 40 lists, 23,809 tokens passed.
- **Open:** The limit is for each stream, and outside the KV budget. See [grammar memory](schema-bugs.md#a-string-with-maxlength-grows-the-last-stage).

## A string with `maxLength` grows the last stage

- **Found by:** An independent tester (a model).
- **Symptom:** 24 streams of 2,500 tokens took 973 MiB, and 329 MiB without the keyword.
- **Cause:** Each remaining length is a distinct lexer state, and llguidance frees none.
- **Fix:** Above 256 characters, the lexer matches chunks of 32 and the parser counts them. Over 2,344 tokens of English,
  the matcher grew by 4 to 7 KB for each token before, and not measurably now.
- **Wrong guess:** Rebuilding the matcher. At 2,500 tokens it has 8 MB instead of 20, so the growth stays linear.
- **Test:** `test_lexer_states_of_a_bounded_string_do_not_grow_with_its_length`,
  `test_long_string_has_exactly_the_allowed_lengths`
- **Cost:** Such a mask takes 0.4 ms instead of 0.1 ms with SmolLM2.
- **Open:** Beside a `pattern` or `format`, and within competing alternatives, the string stays one terminal. Only
  terminals can be intersected, and the greedy lexer would drop a chunk in favour of a longer alternative, which loses
  valid values. The first test has an `xfail` case for each.
- **Later:** [A limit for each stream](schema-bugs.md#one-streams-grammar-state-had-no-limit).

## A killed compiler gave a valid schema 400

- **Found by:** An independent tester (a model).
- **Symptom:** After SIGKILL on the child process, the client got a final "too complex".
- **Cause:** Nothing read the exit status.
- **Fix:** A supervising process does. The CPU limit sends SIGXCPU, and SIGKILL gives a retryable 503.
- **Test:** `test_killed_job_is_not_blamed`
- **Cost:** A second fork for each compilation.

## Integers above 2^53 in `enum` became other numbers

- **Found by:** An independent tester (a model).
- **Symptom:** 1234567890123456789 became 1234567890123456768.
- **Cause:** llguidance's schema compiler converts constants to doubles.
- **Fix:** [The schema compiler](schema-compiler.md) uses exact decimals.
- **Test:** `test_model_can_write_exactly_the_allowed_values`
- **Cost:** None.

## A long integer in an enum was read as infinity

- **Found by:** An independent tester (a model).
- **Symptom:** `enum: [10**400]` gave `1e400`. An integer with over 40 significant digits could not be written at all.
- **Cause:** The limit of 40 digits, which stops endless numbers, also applied to literals.
- **Fix:** Such a literal has its own terminal, and its bounds are checked at compilation. From 1e308 it has no
  exponent.
- **Test:** `test_model_can_write_exactly_the_allowed_values`
- **Cost:** A token for each digit.

## 3.14159 became 3.1e18 under `multipleOf: 0.01`

- **Found by:** An independent tester (a model), from the code.
- **Symptom:** SmolLM2 wrote `3.14159…0e+018`, `2.499…0e+001`, and for 9.5 under `multipleOf: 1` up to `9.5e+080`.
- **Cause:** Any 17 digits began a multiple of a power of ten, given a large exponent. The rule for
  [the nearest exponent](schema-bugs.md#a-score-of-8-became-8e-7) knew only single bounds.
- **Fix:** The mantissa has 3 digits, as for other factors, or the factor's decimals. So 0.01 and smaller powers of ten
  mask the first excess decimal. A forced exponent is the nearest one for all bounds and factors together. A comparison
  with exact fractions also showed that `1e10` was refused under `multipleOf: 1024`.
- **Test:** `test_decimal_beyond_those_of_the_factor_is_masked`, `test_forced_exponent_gives_the_nearest_value`
- **Cost, an open bug:** A tester (a model) showed that a valid `1.234e5` now becomes 1.23 under `multipleOf: 0.01`. The prefix `1.234` is
  either allowed or masked, so one of the two values must change, and excess decimals are far more common
  (`test_long_mantissa_of_a_multiple_is_kept`).
- **Later:** 4.25 became 42.5 under `multipleOf: 0.1`, because it begins the valid `4.25e1`. Now the request fails: if the mask
  excludes the likeliest token inside a number and forces digits or an exponent, the sampler returns a reserved token id.
  An exception would have been retried on other pipelines, and could not name the cause. A trap in the grammar would
  have allowed every prefix, and so failed 3.14159 under 0.01 too. The rule applies to all numbers of a request with a `multipleOf`
  (`test_number_that_only_scaling_would_make_a_multiple_is_an_error`).
- **Why no mask fixes both:** They are one choice. Take a mantissa from 1 to below 10 that is no multiple, such as `1.234`
  under 0.01 or `4.25` under 0.1. If its last digit is masked, the valid numbers that it begins change. If the digit is
  allowed, further digits cannot remove the excess decimal, so every valid continuation has a positive exponent, and is at
  least ten times the preferred value: 3.14159 would become at least 3141.59. The logits cannot decide either, because a model
  is as sure of that digit whether an exponent follows or not. The length of the mantissa only moves cases from one bug to
  the other. Masking all excess decimals would also change `2.5e3` under `multipleOf: 1`, and masking none restores the symptom above.
- **Rejected:** Allowing any digits, and shortening the number's text once it ends. The entry node would have to withhold every
  number and know which alternative of the schema it belongs to, which may depend on later members. The text would also
  differ from the tokens and logprobs, and between entry nodes of two releases in one resumed stream.

## A pattern was expensive only after a prefix

- **Found by:** The project's own records.
- **Symptom:** A limit of 100 words behind a literal, with `maxLength: 100000`, was accepted and ended with
  `generation_failed`.
- **Cause:** llguidance searches depth first for a text that satisfies both keywords, and may follow one loop for the
  whole length. The entry node's check did not reach those states.
- **Fix:** The check also follows up to 32 texts that pass through the pattern's alternatives and repetitions, with half
  of the stage's fuel. Of 54 combinations of prefix, pattern and length, the 3 that failed get 400, and the others are
  still answered. This remains a sample of the states, whose number can be exponential. Moving the quotes outside the
  intersection did not lower the cost.
- **Test:** `test_pattern_that_is_expensive_only_after_a_prefix_is_answered_or_refused`
- **Cost:** A pattern or format takes two to five times as long to compile, usually under 0.2 s.

## A stage replacement failed a stream with a pattern

- **Found by:** An independent tester (a model).
- **Symptom:** `generation_failed` after 21 of 160 tokens.
- **Cause:** The matcher was rebuilt within the fuel of one step.
- **Fix:** A replay computes a mask every 16 tokens. That can still need more fuel than the original run, so after a
  failure it repeats every mask.
- **Test:** `test_replay_that_runs_out_of_fuel_is_repeated_with_every_mask`
- **Cost:** Such a replay repeats the stream's grammar work.
- **Later:** The first replay [computes no masks](schema-bugs.md#one-streams-grammar-state-had-no-limit).

## Ordinary grammars waited for expensive replays

- **Found by:** An independent tester (a model).
- **Symptom:** After the loss of a last stage, a stream with a small schema waited 8.1 s for four expensive ones. It now
  waits 2.2 s (one run each, on a loaded machine).
- **Cause:** Replays ran to their end on one thread, also after a cancellation.
- **Fix:** A replay queues again after 50 ms of CPU time, and a cancellation ends it there.
- **Test:** `test_replay_does_not_wait_for_a_long_one_which_ends_when_it_is_cancelled`
- **Cost:** Expensive replays end together, and not one after another.

## One schema blocked other users' requests

- **Found by:** An independent tester (a model).
- **Symptom:** `allOf` with 100 `multipleOf` held the only parser thread and gigabytes.
- **Cause:** The work budget and llguidance's fuel were taken to bound all work. They do not.
- **Fix:** A fork server compiles each schema with limits of 10 s of CPU time and 512 MiB. Parsing returns the
  compilation without running it, and a queue shares four of them among keys and users. That schema now gets 400 in 2.6
  s. A pool of workers was rejected: each would load the vocabulary, again after every abort.
- **Test:** `tests/model/test_fork_server.py`, `tests/api/test_compilation_queue.py`
- **Cost:** With SmolLM2, the first schema takes 1.1 s and starts a process of 130 MiB. A small later one takes 35 ms.
  Callers of one key without `user` share two compilations, and two keys can fill all four.

## Everyday schemas were refused as too complex

- **Found by:** An independent tester (a model).
- **Symptom:** One tool with four integer ranges got 400. Release 0.3.0 served it.
- **Cause:** A check that missed a small allowance of fuel was charged for a large one: a quarter of the request's
  budget, for 5 ms of work.
- **Fix:** Fuel is not charged, because the process's limit of CPU time bounds it. The budget and the limit on rules are
  four times as large. A comparison with 0.3.0 on 466 schemas, most of them from Pydantic, also found `^(?i)` and
  `[+--]` in patterns.
- **Test:** `test_many_tools_with_ranges_and_nested_objects_are_accepted`
- **Cost:** Two of those schemas still get 400 where 0.3.0 accepted them: `minProperties: 2` on an open object, which it
  did not enforce, and a limit of 50 words with `maxLength: 2000`.

## A schema changed valid values

- **Found by:** An independent tester (a model).
- **Symptom:** Escapes, exponents, nulls and keys out of order became other values.
- **Cause:** llguidance allows one spelling of each value.
- **Fix:** See [schema-compiler.md](schema-compiler.md). Seeded property tests check whole values against jsonschema.
- **Wrong guess:** That more freedom can only preserve values. An independent tester (a model) showed otherwise with
  SmolLM2. With undeclared keys first in every open object, "Add 3 and 5" was called with invented keys and `a` = 5.
  With line breaks, 7 of 16 requests reached 150 tokens, against 3 in 0.3.0 and 2 without them. Both were removed.
- **Test:** `test_value_is_copied_if_and_only_if_the_schema_allows_it`,
  `test_smollm2_answers_an_open_schema_in_its_declared_keys`
- **Cost:** Larger grammars.
- **First rule:** No undeclared key preceded a required one, or four if the schema had `additionalProperties` or
  `patternProperties`. A model could then give such a key's value to a declared key.
- **Second attempt:** A mask cannot tell a further key from a misspelled required one, but the prompt might. SmolLM2-135M
  answered 10 prompts, each as a format and as a call. Four asked it to copy an object that begins with an undeclared key.
  The required values were right in 20 answers with today's rule, in 12 with any four early keys, and in 19 with only the
  keys that the prompt quotes: `{"x": 3, "y": 5}` then gave a call with `a` = 1 and `b` = 2. The rule stays.
- **Third attempt:** Let the logits decide: allow an early key if the declared keys have under `exp(-T)` of the
  probability. SmolLM2-135M and 360M each answered 20 prompts, greedily, as a format and as a call. The table counts the
  answers whose required values were right, of 40.

  | Early undeclared keys | Copy an object with one | Other prompts |
  |---|---|---|
  | None (today) | 33 | 33 |
  | `T` = 8, 5, 3 | 33, 34, 36 | 32, 28, 19 |
  | Any four | 37 | 15 |
  | Any four, and a second run with none if the mask overruled the model | 37 | 33 |

  No threshold gains more than it loses: a model that does not know the required key is at least as sure of its own.
- **Why no mask fixes it:** `{"x": 3` begins both a valid object that the model means, and one in which it will never
  write `a`, so that the grammar must invent a value. Only later tokens differ. The last row uses those, but it discards
  tokens, and each token is streamed, stored and final once it is sampled. It would have to withhold every open object.
- **Fix:** The mask had been the only thing that told the model the required keys. Now any key may come first, and the prompt
  names the required keys of an open object unless the messages quote them. The generic format shows each tool's own keys,
  because models copied its placeholder `"PARAMETER"`. The table counts answers with the right required values, of 12 tasks
  and 6 copies of an object that begins with an undeclared key (int8, greedy, 60 tokens). The same tasks selected the wording.

  | | SmolLM2-135M | 360M | 1.7B |
  |---|---|---|---|
  | Format, first rule | 7 + 5 | 7 + 5 | 9 + 6 |
  | Any keys | 1 + 6 | 1 + 6 | 4 + 6 |
  | Any keys, the schema in the system message | 1 + 6 | 3 + 6 | 2 + 6 |
  | Any keys, the required ones in the user's message | 7 + 6 | 11 + 6 | 11 + 6 |
  | **Any keys, the required ones in the system message**, which keeps a conversation's prefix | 8 + 6 | 9 + 6 | 11 + 6 |
  | Call, first rule | 8 + 5 | 9 + 5 | 10 + 6 |
  | Any keys | 1 + 0 | 7 + 5 | 10 + 5 |
  | Any keys, another placeholder | 3 + 5 | 6 + 5 | 10 + 5 |
  | **Any keys, the tool's own keys in the example** | 6 + 5 | 9 + 5 | Not run |

- **Cost:** SmolLM2-135M gets fewer calls with an open schema right. `/v1/completions` has no
  message for the hint. `additionalProperties: false` avoids both.

### A digit replaced a masked decimal point

- **Symptom:** Asked to copy 19.99 into an `integer`, SmolLM2-135M wrote 1999.
- **Cause:** The mask excluded the point, and the next likeliest token was the first decimal.
- **Fix:** If the likeliest token is a masked point or line break, and the number may end, the sampler ends it.
- **Test:** `test_digit_does_not_replace_the_masked_end_of_a_number`
- **Rejected:** The same for a comma. Granite 3.1 1B copies `1,250` as 1250 because a digit replaces the masked comma.

### Open: a bound adds or removes a digit

- **Symptom:** Models write 30 for 3 under `minimum: 10`, and 15 for 150 under `maximum: 100`.
- **Cause:** `3` begins 30, and `15` is valid, so no mask can exclude them. The model's next token is masked instead.
- **Test:** `test_number_outside_a_bound_is_not_scaled` (`xfail`)
- **Rejected:** The explicit error of `multipleOf`, for bounds too, and also where the mask removes a digit (a8d9a1e). SmolLM2-135M,
  SmolLM2-1.7B and Granite 3.1 1B each answered 36 prompts at temperatures 0 and 0.7, in `int8`. The table counts the errors, by
  the answer that the request gets without the rule.

  | Prompts | Answers | Errors instead of a wrong or arbitrary number | Errors instead of a good answer |
  |---|---|---|---|
  | The right value is outside the bounds | 48 | 48 | 0 |
  | The right value is inside | 96 | 3 | 0 |
  | The model chooses: a rating, a page size, a timeout | 72 | 3 | **5** |

  A `response_format` is not in the prompt, so a model that may choose begins a timeout of 1000 under `maximum: 600`. The mask
  ends it at 100, which is a good answer. At temperature 0, a retry would get the same error. Bounds are also in far more schemas than
  `multipleOf`: zod 4 puts them on every integer.
- **Why the logits cannot decide:** The guess was that a model which copies a number is surer of the masked token than one
  which chooses. The allowed tokens had up to 8.1% of the probability in the first row, and 1.5 to 48% in the five good answers.
- **Further cost:** The sampler cannot tell which subschema a number belongs to. The forced digits of `const: 42` look like
  those of a minimum, so the rule had to be off for a request with any numeric `const` or `enum`.

## Strict schemas admitted invalid values

- **Found by:** An independent tester (a model).
- **Symptom:** A negated class admitted its quote or backslash, `date` admitted 2023-02-29, and repeated or escaped keys
  passed.
- **Cause:** llguidance matched escaped text, and counted keys without comparing them.
- **Fix:** [The schema compiler](schema-compiler.md) matches unescaped characters. A `minProperties` that repeated keys
  could meet gets 400. Also fixed: the year 0000, leap seconds, long host names, `$ref` under a nested `$id`, and `.`,
  `\s`, `&&` and `[` in patterns, which did not have ECMAScript's meaning.
- **Test:** `test_model_can_write_exactly_the_allowed_values`, `test_answer_is_valid_whichever_value_the_model_prefers`
- **Cost:** Those `minProperties`, and `--` in a class, get 400.

## A literal that the tokenizer changes broke the JSON

- **Found by:** An independent tester (a model).
- **Symptom:** An `enum` value with `<|im_end|>` ended the answer, and one that is not in NFC failed it.
- **Cause:** llguidance encodes forced text with the model's tokenizer, and allows only the first token.
- **Fix:** If that encoding has other bytes or a control token, a greedy one replaces it. Other masks are unchanged, so
  the fingerprint is too. SmolLM2 then spent its tokens on escapes such as `\u0020`, so literals now have only those
  that encoders write.
- **Test:** `test_literal_that_the_tokenizer_would_change_is_exact`
- **Cost:** 0.1 s more to load a vocabulary, and a Python call for each forced text.

## Integers came back as floats

- **Found by:** An independent tester (a model).
- **Symptom:** `9.0` for an `integer`, and `8.00…E-007` for a score from 0 to 1.
- **Cause:** Every spelling was allowed, so a model that preferred 9.5 or 8 could begin it.
- **Fix:** An `integer` has no point.
- **Test:** `test_integer_that_the_model_would_write_with_a_point_keeps_its_digits`
- **Cost:** An integer cannot be spelled `1.5e3`.
- **Later:** [Forced exponents](schema-bugs.md#a-score-of-8-became-8e-7).

## Streams timed out behind a queue of schemas

- **Found by:** An independent tester (a model).
- **Symptom:** Of 543 simultaneous streams with distinct schemas, 438 ended with `UnreachableError` after 12 s, on a
  healthy node.
- **Cause:** The read timeout assumes keep-alives, and none precedes the 200. The queue had no bound.
- **Fix:** As for non-streaming calls, each answered probe renews the timeout of a new stream, up to 60 s. A request
  that gets no compiler within 40 s gets 429.
- **Test:** `tests/client/test_stream_timeouts.py`, `test_request_that_gets_no_compiler_in_time_is_refused`
- **Cost:** If an intermediary swallows a new prompt while `/health` answers, the client notices after 60 s instead of
  12 s.

## An accepted schema failed or never ended

- **Found by:** An independent tester (a model).
- **Symptom:** `generation_failed` for wide objects and ambiguous patterns, and digits until `max_tokens`.
- **Cause:** llguidance's default limits, a check of only the first mask, and unbounded numbers.
- **Fix:** See [grammar-isolation.md](grammar-isolation.md). Numbers have 40 digits. The trial of a pattern missed
  groups behind a prefix, so each counted group now has its own.
- **Test:** `test_schema_that_cannot_be_enforced_is_refused_with_the_cause`
- **Cost:** Some patterns that could be answered get 400.
- **Later:** [Patterns that are expensive after a prefix](schema-bugs.md#a-pattern-was-expensive-only-after-a-prefix).

## A deep schema ended entry nodes and stages

- **Found by:** An independent tester (a model).
- **Symptom:** A 20 KB chain of `$ref` gave SIGSEGV. Under `ulimit -s unlimited`, a shorter one passed the entry node
  and ended every last stage.
- **Cause:** llguidance recurses once for each level, inside the node's process, on a stack whose size came from the
  environment.
- **Fix:** A limit of 256 levels through references. Compilation runs in a child process with a stack of 32 MiB, and the
  stage's grammar threads have 64 MiB.
- **Test:** `test_schema_that_cannot_be_enforced_is_refused_with_the_cause`,
  `test_deep_grammar_does_not_depend_on_the_default_stack_size`
- **Cost:** Deeper schemas get 400.

## A grammar stalled every stream of its pipeline

- **Found by:** An independent tester (a model).
- **Symptom:** A 50 KB `pattern` gave other streams gaps of up to 49 s.
- **Cause:** Grammars were compiled inside the shared pass.
- **Fix:** See [grammar-isolation.md](grammar-isolation.md). Replays, and masks that take over 0.1 s, now also have
  their own threads, so ordinary schemas do not wait behind them.
- **Test:** `test_pass_does_not_wait_for_a_compilation`,
  `test_ordinary_grammar_waits_for_neither_a_replay_nor_a_very_slow_mask`
- **Cost:** Up to five threads on a last stage.

## A trivial schema waited behind expensive ones

- **Found by:** An independent tester (a model).
- **Symptom:** A trivial schema waited 14 s for a compiler.
- **Cause:** Callers of one key that send no `user` share two compilations, and two keys can fill all four.
- **Fix:** A schema's cost is known only after its compilation. One that has to wait is therefore also tried in a fifth
  process, which ends after 0.5 s of CPU time. Keys and users take turns there, and the first result counts.
- **Test:** `test_trivial_schema_does_not_wait_for_callers_without_a_user`,
  `test_trial_waits_for_one_trial_of_another_users_backlog`
- **Cost:** One more process. Each waiting schema of the same user still delays a trivial one by up to 0.5 s of CPU time.

## One unsupported keyword dropped a tool's schema

- **Found by:** An independent tester (a model).
- **Symptom:** With `uniqueItems`, required fields were missing. Later, a very large `maxLength` or `maxProperties` got
  400.
- **Cause:** The schema was compiled or dropped as a whole, and counts went to llguidance unchecked.
- **Fix:** Only the keyword is ignored. A bound that no answer can reach is none, and `maxProperties` is capped at 2,047
  optional keys.
- **Test:** `test_tool_that_is_not_strict_loses_only_the_unsupported_keyword`
- **Cost:** None.

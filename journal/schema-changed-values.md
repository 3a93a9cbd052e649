# A schema changed valid values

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
- **Open:** No undeclared key precedes a required one, or four if the schema has `additionalProperties` or
  `patternProperties`. For such a text, the first test requires that the value is copied in another order. See
  `test_undeclared_keys_may_precede_a_required_one`.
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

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

## A digit replaced a masked decimal point

- **Symptom:** Asked to copy 19.99 into an `integer`, SmolLM2-135M wrote 1999.
- **Cause:** The mask excluded the point, and the next likeliest token was the first decimal.
- **Fix:** If the likeliest token is a masked point or line break, and the number may end, the sampler ends it.
- **Test:** `test_digit_does_not_replace_the_masked_end_of_a_number`
- **Rejected:** The same for a comma. Granite 3.1 1B copies `1,250` as 1250 because a digit replaces the masked comma.
- **Open:** A bound still adds or removes digits. SmolLM2-135M writes 30 for 3 under `minimum: 10`, and 15 for 150 under
  `maximum: 100`.

# A string with `maxLength` grows the last stage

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
- **Later:** [A limit for each stream](grammar-memory-limit.md).

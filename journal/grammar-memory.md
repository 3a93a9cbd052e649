# A string with `maxLength` grows the last stage

- **Found by:** An independent tester (a model).
- **Symptom:** 24 streams of 2,500 tokens took 973 MiB, and 329 MiB without the keyword.
- **Cause:** Each remaining length is a distinct lexer state, and llguidance frees none.
- **Fix:** None. Rebuilding the matcher was measured: at 2,500 tokens it has 8 MB instead of 20, or 5 MB with almost no
  masks, so the growth stays linear. Counting chunks in the parser would conflict with other strings in the greedy
  lexer.
- **Test:** `test_lexer_states_of_a_bounded_string_do_not_grow_with_its_length`, expected to fail.
- **Cost:** The sizing needs 11 KB more for each such token.

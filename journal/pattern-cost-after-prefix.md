# A pattern was expensive only after a prefix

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

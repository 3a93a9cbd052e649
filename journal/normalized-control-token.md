# A random secret entered the prompt

- **Found by:** An independent tester (a model).
- **Symptom:** With `"normalized": true` control tokens, each process gave another answer.
- **Cause:** A control token is replaced by a secret alias with the same options. Where those prevent a match, the alias
  was encoded as text.
- **Fix:** Unmatched aliases get their text back, and the prompt is encoded again. Clearing the options would have
  differed from transformers.
- **Test:** `test_control_token_that_matches_only_in_some_contexts`
- **Cost:** Such prompts are encoded three times.

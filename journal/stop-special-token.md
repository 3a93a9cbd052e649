# A special token in `stop` was ignored

- **Found by:** An independent tester (a model).
- **Symptom:** The answer continued past `<|im_start|>`.
- **Cause:** Stop strings were matched against text that omits special tokens.
- **Fix:** A request stores the special tokens that its stop strings spell, and they take part in the match. Earlier
  requests have none, so their text is unchanged.
- **Test:** `test_stop_string_matches_a_special_token_that_has_no_text`
- **Cost:** A new optional field in stored requests.

# A response's logprobs did not join to its text

- **Found by:** An independent tester (a model).
- **Symptom:** They included special tokens, which the text omits.
- **Cause:** The parser took each token without text for the start of a character.
- **Fix:** `OutputText` records the tokens after which the detokenizer has no pending text either.
- **Test:** `test_logprobs_of_a_response_join_to_its_text`
- **Cost:** None.

# A token that the weights lack failed forward passes

- **Found by:** An independent tester (a model).
- **Symptom:** 503 after five failures, for `<pad>` in `prompt` or `logit_bias`.
- **Cause:** Only `logit_bias` was checked, and against the tokenizer's size.
- **Fix:** Both are checked against the smaller size.
- **Test:** `test_token_that_the_weights_lack_is_refused`
- **Cost:** None.

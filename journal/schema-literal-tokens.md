# A literal that the tokenizer changes broke the JSON

- **Found by:** An independent tester (a model).
- **Symptom:** An `enum` value with `<|im_end|>` ended the answer, and one that is not in NFC failed it.
- **Cause:** llguidance encodes forced text with the model's tokenizer, and allows only the first token.
- **Fix:** If that encoding has other bytes or a control token, a greedy one replaces it. Other masks are unchanged, so
  the fingerprint is too. SmolLM2 then spent its tokens on escapes such as `\u0020`, so literals now have only those
  that encoders write.
- **Test:** `test_literal_that_the_tokenizer_would_change_is_exact`
- **Cost:** 0.1 s more to load a vocabulary, and a Python call for each forced text.

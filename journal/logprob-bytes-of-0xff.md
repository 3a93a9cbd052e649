# The logprob of the byte 0xFF had no bytes

- **Found by:** An independent tester (a model).
- **Symptom:** Its token had `bytes: []`, so the bytes did not join to the text.
- **Cause:** llguidance marks special tokens with the prefix 0xFF, and strips it when it decodes.
- **Fix:** A special token without text is that byte.
- **Test:** `test_logprobs_have_the_bytes_of_all_256_byte_tokens`
- **Cost:** None. Stored logprobs keep their value.

# The default weight format was called lossless

- **Found by:** An independent tester (a model).
- **Symptom:** Its accuracy tests had been loosened.
- **Cause:** Keys and values are stored in 16 bits.
- **Fix:** The docs state the measured errors, and the tests assert them. Storing 32 bits would double KV memory and
  change the fingerprint.
- **Test:** `test_smollm2_logits_agree_with_the_unsplit_model`
- **Cost:** None.

# Partial characters collided in `top_logprobs`

- **Found by:** An independent tester (a model).
- **Symptom:** 1 to 3 entries for `logprobs: 5`.
- **Cause:** Each was keyed by U+FFFD.
- **Fix:** Such tokens get distinct `bytes:` labels.
- **Test:** `test_legacy_logprobs_keep_every_alternative`
- **Cost:** None.

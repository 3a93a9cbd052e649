# An answer of U+FFFD froze the entry nodes that read it

- **Found by:** An independent tester (a model).
- **Symptom:** One read of 8,000 such tokens blocked two entry nodes for 11 s each, and they were declared dead.
- **Cause:** Text that ends with U+FFFD may be an incomplete character, so each token decoded the whole run again.
- **Fix:** Beyond 16 pending tokens, only the last four decide, and the run is decoded once. The search for a stop prefix
  and the parser's scan of leading whitespace were quadratic too. Releasing the run earlier was rejected: a stream that
  resumes across the upgrade would lose that text.
- **Test:** `tests/model/llama/test_detokenizer.py`
- **Cost:** Such a run still arrives only at its end. With a byte fallback, an invalid byte turns the adjacent byte tokens
  into U+FFFD, and that now ends after about 16 of them.

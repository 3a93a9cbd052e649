# Keys were generated in fragments, and the values after them were wrong

- **Found by:** An independent tester (a model). The fix for [GLM's bounded integers](grammar-changed-valid-values.md) caused it.
- **Symptom:** SmolLM2-135M wrote `c|ust|ome|r|_|full|_|name`, and then copied 6 of 20 names, against 16 in release 0.5.0.
- **Cause:** Every grammar had `no_forcing`. A model that does not know a key gives its shortest prefixes the highest logits.
- **Fix:** Only a grammar with GLM's tools has that option. It is 16 of 20 again.
  On 40 other requests, SmolLM2 copies 93 of 120 facts in 1,365 tokens, and Granite 3.1 1B 114 in 1,421. Release 0.5.0 has
  the same numbers (greedy, one run).
- **Rejected:** Choosing the longest allowed token when all are prefixes of one another. A mask does not show that the text is
  forced: under the `enum` of `ab` and `aZ`, it may have only `a` and `ab`.
- **Test:** `test_key_is_generated_in_its_ordinary_tokens`. The property test of values now accepts another token than the
  preferred one if the mask allows no other, and its text is the same.
- **Cost:** None against 0.5.0, except with GLM's tools.

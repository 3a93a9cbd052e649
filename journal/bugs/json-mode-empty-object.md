# JSON mode answered `{  }`, and a banned token was sampled

- **Found by:** An independent tester (a model). The fix for [the last string](grammar-changed-valid-values.md#the-last-string-grew) caused both.
- **Symptom:** With `json_object` or optional keys, 9 of 10 extractions by SmolLM2-135M were `{  }`. With `logit_bias` -100 on
  the space, 9 of 10 answers still had that token.
- **Cause:** After `{` the model prefers a space with a line break. That masked token gave its logit to the bare space, after
  which the model seldom writes a quote. The transfer also came after the bias and the penalties, and overwrote them.
- **Fix:** A token whose first line is blank transfers nothing, and the transfer comes first. Such a token still ends a number,
  like a bare line break.
- **What failed:** Exempting each token whose longest prefix is whitespace. The property test showed that ` 2023}` with a
  newline then changed the value, in a vocabulary without a longer prefix.
- **Rejected:** Deleting the transfer, with which the last string grows again.
- **Test:** `test_masked_line_break_does_not_promote_a_bare_space`, `test_logit_bias_applies_to_the_prefix_of_a_masked_token`
- **Cost:** None.

## Granite's `{  }`

- **Symptom:** Granite 3.1 1B answered 6 or 7 of 10 such prompts with `{  }`, as in release 0.5.0.
- **Cause:** It prefers a line break after `{`, and its own second choice is a bare space. It then prefers ` "` (logprob -2.4) to
  ` }` (-5.8), but a second space was allowed only before the brace.
- **What failed:** Allowing only one space in an empty object gave `{ }` for the same prompts, because `}` beats a bare `"`.
- **Fix:** After a space, a masked token that begins with a space and `"`, `[` or `{` gives its logit to the token without the space.
- **Result:** Of 30 greedy answers by Granite, the 8 that were wrongly empty now have the data, and the other 22 are unchanged,
  among them a requested `{ }`. SmolLM2's 30 answers, and 20 more with schemas and calls, are unchanged.
- **Test:** `test_masked_second_space_does_not_empty_a_container`
- **Cost:** One more transfer after a token that ends with a space.

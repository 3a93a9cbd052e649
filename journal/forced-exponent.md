# A score of 8 became 8e-7

- **Found by:** An independent tester (a model).
- **Symptom:** Under `maximum: 1`, SmolLM2 wrote `8.00…0E-007` for "8 of 10".
- **Cause:** `8` begins the valid `8e-7`, so no mask can exclude it. The model cannot end the number, adds digits up to
  the limit of 40, and then draws an exponent that it never meant.
- **Fix:** After 40 decimals, only the exponent that gives the nearest valid value is allowed, for upper and lower
  bounds. Of 24 answers to prompts beyond a bound, 14 had a farther exponent before and none now (SmolLM2-135M,
  temperatures 0 and 0.7). `8e-7` and `2.5e-05` are still copied.
- **Test:** `test_forced_exponent_gives_the_nearest_value`
- **Cost:** Such a number still takes about 45 tokens. A mantissa with exactly 40 decimals has no free exponent.
- **Open:** A model that begins the exponent earlier still chooses it, as SmolLM2-360M did wrongly in 1 of those 24
  answers. That text is also the prefix of a valid value that a model may mean, so no mask fixes both. See
  `test_number_above_its_maximum_is_masked_at_its_first_digit`.
- **Second attempt:** No exponent under the bound, which masks the 8. With SmolLM2-135M and 360M, 15 of 16 copies of valid
  values then changed (`2.5e-05` became 0 or 0.0000025), and 8 became 0 in 3 of 4 answers. The digit is streamed before any
  token shows which number the model means, so the rule that keeps valid values stays. No valid answer is right for 8.
- **Later:** [The same under `multipleOf`](multiple-with-exponent.md).

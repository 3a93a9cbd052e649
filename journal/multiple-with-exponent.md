# 3.14159 became 3.1e18 under `multipleOf: 0.01`

- **Found by:** An independent tester (a model), from the code.
- **Symptom:** SmolLM2 wrote `3.14159…0e+018`, `2.499…0e+001`, and for 9.5 under `multipleOf: 1` up to `9.5e+080`.
- **Cause:** Any 17 digits began a multiple of a power of ten, given a large exponent. The rule for
  [the nearest exponent](forced-exponent.md) knew only single bounds.
- **Fix:** The mantissa has 3 digits, as for other factors, or the factor's decimals. So 0.01 and smaller powers of ten
  mask the first excess decimal. A forced exponent is the nearest one for all bounds and factors together. A comparison
  with exact fractions also showed that `1e10` was refused under `multipleOf: 1024`.
- **Test:** `test_decimal_beyond_those_of_the_factor_is_masked`, `test_forced_exponent_gives_the_nearest_value`
- **Cost, an open bug:** A tester (a model) showed that a valid `1.234e5` now becomes 1.23 under `multipleOf: 0.01`. The prefix `1.234` is
  either allowed or masked, so one of the two values must change, and excess decimals are far more common
  (`test_long_mantissa_of_a_multiple_is_kept`).
- **Later:** 4.25 became 42.5 under `multipleOf: 0.1`, because it begins the valid `4.25e1`. Now the request fails: if the mask
  excludes the likeliest token inside a number and forces digits or an exponent, the sampler returns a reserved token id.
  An exception would have been retried on other pipelines, and could not name the cause. A trap in the grammar would
  have allowed every prefix, and so failed 3.14159 under 0.01 too. The rule applies to all numbers of a request with a `multipleOf`
  (`test_number_that_only_scaling_would_make_a_multiple_is_an_error`).
- **Why no mask fixes both:** They are one choice. Take a mantissa from 1 to below 10 that is no multiple, such as `1.234`
  under 0.01 or `4.25` under 0.1. If its last digit is masked, the valid numbers that it begins change. If the digit is
  allowed, further digits cannot remove the excess decimal, so every valid continuation has a positive exponent, and is at
  least ten times the preferred value: 3.14159 would become at least 3141.59. The logits cannot decide either, because a model
  is as sure of that digit whether an exponent follows or not. The length of the mantissa only moves cases from one bug to
  the other. Masking all excess decimals would also change `2.5e3` under `multipleOf: 1`, and masking none restores the symptom above.
- **Rejected:** Allowing any digits, and shortening the number's text once it ends. The entry node would have to withhold every
  number and know which alternative of the schema it belongs to, which may depend on later members. The text would also
  differ from the tokens and logprobs, and between entry nodes of two releases in one resumed stream.

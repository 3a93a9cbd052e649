# A schema changed a number

- **Found by:** The project's own records.
- **Symptom:** Under `multipleOf: 0.01`, the valid `1.234e5` became 1.23.
- **Cause:** A mantissa had three digits, so that 3.14159 would become 3.14. [No mask keeps both](../schema-bugs.md#314159-became-31e18-under-multipleof-001).
  Since then, a number that only scaling would make valid has become an explicit error.
- **Fix:** A mantissa has up to 17 digits. The valid value stays, and the invalid one gets that error.
- **What failed:** llguidance's own `multipleOf` for the digits: it reads 0.00003 as 2.9999999999999996e-5. Mantissas for all
  exponents: `multipleOf: 8` from 7.2 to 8.8 ran out of fuel, so those that the bounds exclude are omitted.
- **Test:** `test_long_mantissa_of_a_multiple_is_kept`
- **Cost:** A number from 1 to below 10 with excess decimals fails the request, where it was truncated. Of 110 combinations of
  factor and range, 2 more are too expensive: narrow ranges above 60 million, under 60 and 64. A factor with
  many remainders, such as 360, keeps shorter mantissas.

## Still open

- **3.333 under `multipleOf: 0.01` fails the request.** Release 0.5.0 gave 3.33, and an independent tester (a model) reported the
  regression. The third decimal is streamed before any token shows whether an exponent follows.
  - **Tried:** Deciding by the second choice at that digit: mask it if the model prefers an ending to `e`. On random numbers
    that the models copied correctly from four prompts, that truncated all 60 plain numbers, as intended. But it also
    cut 31 of 40 valid numbers with an exponent with SmolLM2-135M, and 8 of 19 with Granite 3.1 1B. No margin separates them: the
    ending led by up to 5.2 and 3.1 logits before an exponent, and by as little as 2.9 and 1.7 before none.
  - **Not tried:** Withholding the digits and removing them later, for [the earlier reasons](../schema-bugs.md#314159-became-31e18-under-multipleof-001).
  - **Choice:** The fix stays. An error that names the cause is better than 1.23 for 123,400 with status 200. See
    `test_excess_decimal_of_a_mantissa_is_truncated` (`xfail`).
- **150 becomes 15, and 8 becomes 0.8.** The earlier attempts stand. Both prefixes begin valid numbers, and are streamed before a
  token shows the model's intent. The only other answer is an error, which failed 5 of 72 good answers. No new attempt was run.
- **The valid `integer` `1.5e3` becomes 1.** The property test found it. See
  `test_integer_may_have_a_point_before_its_exponent` (`xfail`). Two grammars were tried on 13 greedy prompts each with Granite 3.1 1B
  and SmolLM2-135M. Both kept the 4 values with an exponent that SmolLM2 wrote. Granite wrote none.
  - **A point only before an exponent:** 13 of the 26 answers got a huge magnitude, such as `5.0000000000000012e+23` for 5.0. Seven
    of them had been right.
  - **Also `5.0`:** Those seven became floats, which a client that needs an integer rejects. Five others got a huge magnitude, such as
    `4.5000000000000003e+099` for 4.5, and one repeated zeros until `max_tokens`. The error for scaled numbers would only turn those
    five into failures.
  - **Choice:** Neither is kept. The point is streamed before any token shows whether an exponent follows. What remains is to
    withhold the number and rewrite it, which needs the schema in the parser.

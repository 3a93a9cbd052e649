# A number above 0 reached the client as 0

- **Found by:** The project's own records: the random tokens of `test_value_is_valid_wherever_the_model_writes_markup`.
- **Symptom:** Under `exclusiveMinimum: 0`, the grammar allowed `8e-482`, which a client reads as 0.0.
- **Cause:** Bounds compare exact decimals, and an exponent may have three digits.
- **Fix:** Under an exclusive bound of 0, the exponent ends at the smallest double. After a mantissa below 1, it ends at -283,
  because that mantissa may have 40 decimals.
- **Test:** That test, and two cases of spellings in `tests/model/llama/test_schemas.py`.
- **Cost:** `0.1e-290` loses a digit of its exponent there. An encoder writes `1e-291`, which stays.

# Integers came back as floats

- **Found by:** An independent tester (a model).
- **Symptom:** `9.0` for an `integer`, and `8.00…E-007` for a score from 0 to 1.
- **Cause:** Every spelling was allowed, so a model that preferred 9.5 or 8 could begin it.
- **Fix:** An `integer` has no point.
- **Test:** `test_integer_that_the_model_would_write_with_a_point_keeps_its_digits`
- **Cost:** An integer cannot be spelled `1.5e3`.
- **Later:** [Forced exponents](forced-exponent.md).

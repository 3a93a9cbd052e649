# A long integer in an enum was read as infinity

- **Found by:** An independent tester (a model).
- **Symptom:** `enum: [10**400]` gave `1e400`. An integer with over 40 significant digits could not be written at all.
- **Cause:** The limit of 40 digits, which stops endless numbers, also applied to literals.
- **Fix:** Such a literal has its own terminal, and its bounds are checked at compilation. From 1e308 it has no
  exponent.
- **Test:** `test_model_can_write_exactly_the_allowed_values`
- **Cost:** A token for each digit.

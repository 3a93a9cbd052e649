# Integers above 2^53 in `enum` became other numbers

- **Found by:** An independent tester (a model).
- **Symptom:** 1234567890123456789 became 1234567890123456768.
- **Cause:** llguidance's schema compiler converts constants to doubles.
- **Fix:** [The schema compiler](schema-compiler.md) uses exact decimals.
- **Test:** `test_model_can_write_exactly_the_allowed_values`
- **Cost:** None.

# A recursive definition that allows no value refused the whole schema

- **Found by:** A comparison with jsonschema on 14,000 random schemas, which found no invalid answer.
- **Symptom:** 400 "no output satisfies a recursive `$ref`", although only an optional property referred to it.
- **Cause:** Rules that were compiled meanwhile referred to the definition, so the compiler gave up.
- **Fix:** It forgets those rules, and compiles them again when they are needed.
- **Test:** `test_model_can_write_exactly_the_allowed_values`
- **Cost:** None.

# A schema changed valid values

- **Found by:** An independent tester (a model).
- **Symptom:** Escapes, exponents, nulls and keys out of order became other values.
- **Cause:** llguidance allows one spelling of each value. See [schema-compiler.md](schema-compiler.md). Its successor
  still forbade undeclared keys before required ones, and its property test was narrowed to avoid them.
- **Fix:** Every open object allows them. The seeded property tests check whole values against jsonschema, also with
  `$ref`, `const` and `oneOf`. Three of them passed 2,500 unseeded examples each.
- **Test:** `test_value_is_copied_if_and_only_if_the_schema_allows_it`
- **Cost:** Without `additionalProperties: false`, a small model more often writes its own keys first.
- **Open:** At most four undeclared keys precede a required one. With no limit, a model that does not know the key can
  never close the object. See `test_any_number_of_undeclared_keys_may_precede_a_required_one`.

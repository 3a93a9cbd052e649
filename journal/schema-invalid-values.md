# Strict schemas admitted invalid values

- **Found by:** An independent tester (a model).
- **Symptom:** A negated class admitted its quote or backslash, `date` admitted 2023-02-29, and repeated or escaped keys
  passed.
- **Cause:** llguidance matched escaped text, and counted keys without comparing them.
- **Fix:** [The schema compiler](schema-compiler.md) matches unescaped characters. A `minProperties` that repeated keys
  could meet gets 400. Also fixed: the year 0000, leap seconds, long host names, `$ref` under a nested `$id`, and `.`,
  `\s`, `&&` and `[` in patterns, which did not have ECMAScript's meaning.
- **Test:** `test_model_can_write_exactly_the_allowed_values`, `test_answer_is_valid_whichever_value_the_model_prefers`
- **Cost:** Those `minProperties`, and `--` in a class, get 400.

# One unsatisfiable property dropped the whole schema

- **Found by:** An independent tester (a model).
- **Symptom:** With zod 4.1's `z.iso.time()`, a call lacked its required keys, and a nullable time was always `null`.
- **Cause:** Its `pattern` has no UTC offset, and the `format` requires one. A schema that was not strict and allowed no
  value became "any value".
- **Fix:** Such a schema gets 400, which names a required key without a value. A `pattern` that allows only the characters
  of a time decides whether it has seconds and an offset, so zod's local date-time gets no offset either. Any other `format`
  that contradicts its `pattern` is an unsupported keyword.
- **Caused by the fix:** Another tester (a model) suspected that a `date-time` with `maxLength: 19` now got 400 without `strict`, and it
  did. A `format` that contradicts the length or the `enum` beside it is unsupported too, so only the format is ignored
  (`test_format_that_contradicts_another_keyword_is_unsupported`). Under `strict`, such an alternative of a union now gets 400.
- **Twin:** If the keywords of a value were too expensive together, all were ignored, also a number's bounds and `enum`. Now
  they are added one by one.
- **Rejected:** Letting every `pattern` replace its `format`: `format: "uri"` with `^https` would admit any text. Ignoring the
  keywords of the impossible property: that cannot be told from an impossible alternative of a union.
- **Test:** `test_schema_without_a_value_is_refused_and_not_dropped`, `test_pattern_overrides_only_a_format_that_contradicts_it`
- **Cost:** A request with one impossible tool was served, and now gets 400.

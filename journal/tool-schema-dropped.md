# One unsupported keyword dropped a tool's schema

- **Found by:** An independent tester (a model).
- **Symptom:** With `uniqueItems`, required fields were missing. Later, a very large `maxLength` or `maxProperties` got
  400.
- **Cause:** The schema was compiled or dropped as a whole, and counts went to llguidance unchecked.
- **Fix:** Only the keyword is ignored. A bound that no answer can reach is none, and `maxProperties` is capped at 2,047
  optional keys.
- **Test:** `test_tool_that_is_not_strict_loses_only_the_unsupported_keyword`
- **Cost:** None.

# A strict tool accepted an unsupported keyword in a union

- **Found by:** An independent tester (a model). The fix for [tagged strings](grammar-changed-valid-values.md) caused it.
- **Symptom:** With Qwen3-Coder and GLM, `str | Filter` with `uniqueItems` in `Filter` returned duplicates under `strict`.
- **Cause:** If any text is a valid string, the grammar needs no container, so the compiler never read its keywords.
- **Fix:** Under `strict`, the container is compiled and discarded.
- **Test:** `test_strict_tool_reports_a_keyword_in_a_container_beside_a_string`
- **Cost:** That compilation, as in release 0.5.0.

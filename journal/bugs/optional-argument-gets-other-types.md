# An optional argument got the types of another one

- **Found by:** A developer (a model), while reading the code for [invalid members](invalid-property-drops-arguments.md).
  Release 0.5.0 has it too.
- **Symptom:** With Qwen3-Coder and GLM, a tool with several `anyOf` arguments, as Pydantic writes `str | None`, had wrong types for
  some. Of five such arguments, an array counted as a string, and a string as an integer, which left only `null` for both.
- **Cause:** `_TypeFinder` cached types by `id(schema)`. msgspec copies a node's subschemas, so they were freed with the node, and
  later ones got their addresses. The property test had only one argument in each tool.
- **Fix:** The cache retains each schema, as the compiler's does. No other cache in the source has the id of a freed object.
- **Test:** `test_each_optional_argument_has_its_own_types`
- **Cost:** None.

# One invalid member of `properties` removed all of a tool's arguments

- **Found by:** An independent tester (a model). Release 0.5.0 has it too.
- **Symptom:** Without `strict`, `required` one level too deep or a null member made every call `{}` beside
  `additionalProperties: false`. Without that keyword, Qwen3-Coder's string `10` became a number.
- **Cause:** One invalid member dropped the whole keyword, and `additionalProperties` then applied to the declared keys.
- **Fix:** An invalid subschema allows any value, in `properties`, `patternProperties`, `prefixItems`, `items`, `allOf`, `anyOf`
  and `oneOf`. `required` keeps its strings. If a keyword that is not empty has the wrong container, the keyword for the remaining
  members is ignored with it. `$defs` was not affected, because a `$ref` reads only its target.
- **Rejected:** Removing the member. `"limit": "integer"` declares a key, which a closed object would then forbid.
- **Test:** `tests/model/llama/test_invalid_keywords.py`
- **Cost:** A closed object with a misplaced `required` allows a key of that name.

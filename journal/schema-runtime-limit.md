# An accepted schema failed or never ended

- **Found by:** An independent tester (a model).
- **Symptom:** `generation_failed` for wide objects and ambiguous patterns, and digits until `max_tokens`.
- **Cause:** llguidance's default limits, a check of only the first mask, and unbounded numbers.
- **Fix:** See [grammar-isolation.md](grammar-isolation.md). Numbers have 40 digits. The trial of a pattern missed
  groups behind a prefix, so each counted group now has its own.
- **Test:** `test_schema_that_cannot_be_enforced_is_refused_with_the_cause`
- **Cost:** Some patterns that could be answered get 400.
- **Later:** [Patterns that are expensive after a prefix](pattern-cost-after-prefix.md).

# Open: a trivial schema waits behind expensive ones

- **Found by:** An independent tester (a model).
- **Symptom:** A trivial schema waited 14 s for a compiler.
- **Cause:** Callers of one key that send no `user` share two compilations, and two keys can fill all four.
- **Why it stays:** Nothing tells such callers apart, and a schema's cost is known only after its compilation. Higher
  limits move the threshold, at up to 512 MiB for each compilation. A further slot with a short CPU limit, which every
  schema tries first, might fix it. That has not been tried.
- **Test:** `test_trivial_schema_does_not_wait_for_callers_without_a_user` (`xfail`)

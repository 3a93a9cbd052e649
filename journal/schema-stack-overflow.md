# A deep schema ended entry nodes and stages

- **Found by:** An independent tester (a model).
- **Symptom:** A 20 KB chain of `$ref` gave SIGSEGV. Under `ulimit -s unlimited`, a shorter one passed the entry node
  and ended every last stage.
- **Cause:** llguidance recurses once for each level, inside the node's process, on a stack whose size came from the
  environment.
- **Fix:** A limit of 256 levels through references. Compilation runs in a child process with a stack of 32 MiB, and the
  stage's grammar threads have 64 MiB.
- **Test:** `test_schema_that_cannot_be_enforced_is_refused_with_the_cause`,
  `test_deep_grammar_does_not_depend_on_the_default_stack_size`
- **Cost:** Deeper schemas get 400.

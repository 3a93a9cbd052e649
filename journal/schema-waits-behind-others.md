# A trivial schema waited behind expensive ones

- **Found by:** An independent tester (a model).
- **Symptom:** A trivial schema waited 14 s for a compiler.
- **Cause:** Callers of one key that send no `user` share two compilations, and two keys can fill all four.
- **Fix:** A schema's cost is known only after its compilation. One that has to wait is therefore also tried in a fifth
  process, which ends after 0.5 s of CPU time. Keys and users take turns there, and the first result counts.
- **Test:** `test_trivial_schema_does_not_wait_for_callers_without_a_user`,
  `test_trial_waits_for_one_trial_of_another_users_backlog`
- **Cost:** One more process. Each waiting schema of the same user still delays a trivial one by up to 0.5 s of CPU time.

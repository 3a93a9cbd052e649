# A Hub id without a backend served random words

- **Found by:** An independent tester (a model).
- **Symptom:** The synthetic model answered under the real model's id.
- **Cause:** `backend` defaults to `synthetic`, which accepted any `name`.
- **Fix:** It refuses a Hub id, a directory, `revision` and `weight_format`. Requiring `backend` with every `name` was
  tried, and broke documented configurations that only label the synthetic model.
- **Test:** `test_name_without_a_backend_is_refused_only_if_it_names_a_real_model`
- **Cost:** A synthetic model's name has no slash. An alias may.

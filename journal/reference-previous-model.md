# `reference` ignored the previous model, and stopped at a failure

- **Found by:** An independent tester (a model).
- **Symptom:** `model_not_found` for a request that the cluster answered, and a traceback in place of later lines.
- **Cause:** It loaded only `[model]`, and caught only invalid requests.
- **Fix:** A body that `[model]` refuses goes to `[previous_model]`. A failed generation is an error line.
- **Test:** `test_request_for_the_previous_model_is_answered_by_it`, `test_lines_after_a_failed_generation_are_answered`
- **Cost:** Both models may be in memory.

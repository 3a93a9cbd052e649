# A prompt during a slow model change was accepted for the dismantled model

- **Found by:** An independent tester (a model).
- **Symptom:** On one pipeline's machines, the first new stage node joined 25 s after the first drain. A prompt in between failed
  with `stage_unavailable`, and the second drain waited for that, until 72 s. Now it completes, and that drain ends at 27 s.
- **Cause:** After 10 s with no node of `[model]`, the entry node guessed `[previous_model]`. Until the stage returns, it cannot
  tell a replacement from a restart, so either guess fails some prompts.
- **Fix:** If a stage of the old model has left, and the new one has no node, the entry node does not guess. The prompt waits
  unaccepted for up to 45 s, which is below clients' timeouts for the headers, and then gets 503 `model_retiring`.
  After a crash it still uses `[previous_model]`, and pauses as for any missing stage.
- **Tests:** `test_prompt_during_a_slow_model_change_of_the_only_pipeline_gets_the_new_model`, and
  `test_prompt_is_refused_within_60_s_if_the_drained_stage_of_the_only_pipeline_does_not_return`.
- **Cost:** In that outage, a background request and an invalid one also wait up to 45 s for their response,
  instead of 10 s. A prompt is refused if the old model's stage returns only after that.
- **Wrong guess:** That the wait could precede the lookup of an idempotent id. The retry of a completed request then took 45 s.
  It now does not wait at all (`test_retry_of_an_accepted_request_does_not_wait_for_a_drained_stage`), but the bodies of waiting
  prompts count against the node's budget. With 64 MiB of them waiting on real processes, larger uploads got 429 `body_budget_exceeded`
  at once, retries included, and a small retry got its answer.

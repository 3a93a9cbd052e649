# A prompt was bound to a model with no nodes

- **Found by:** An independent tester (a model).
- **Symptom:** During a model change, a prompt that arrived while the only pipeline restarted failed after 60 s,
  although the pipeline was back in 3 s.
- **Cause:** With one stage stopped, neither model had the nodes for a pipeline, and `[model]` won the tie.
- **Fix:** The prompt waits, unaccepted, for the stage to return with either model. See
  [resume-identity.md](resume-identity.md).
- **Test:** `test_prompt_during_a_restart_of_the_only_pipeline_gets_the_model_that_returns`
- **Cost:** Its acceptance takes up to 10 s longer.
- **A later return:** See [slow-model-change.md](slow-model-change.md).

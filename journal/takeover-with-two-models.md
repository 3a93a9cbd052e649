# Paused requests of one model prevented takeovers for the other

- **Found by:** An independent tester (a model).
- **Symptom:** During a model change, each entry node drove a paused request of the model that had no pipeline yet. One
  node then lost its route to the stages. Its streams of the other model got `stage_unavailable` beside a ready pipeline.
- **Cause:** A node takes over a stalled request only if its own requests advance, and that was one flag for all models.
- **Fix:** Heartbeats carry the request's fingerprint, and the rule applies to each model.
- **Test:** `test_paused_requests_of_another_model_do_not_prevent_a_takeover`
- **Cost:** One fingerprint in each heartbeat, twice a second for each request.

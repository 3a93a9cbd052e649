# `status` said "Healthy" under overload and with an expired certificate

- **Found by:** An independent tester (a model).
- **Symptom:** It did so while 98% of prompts got 429. During a model change it named only the model that no stage had
  loaded. Tokens/s omitted requests without a client, and past counts shrank when an entry node was lost.
- **Cause:** The diagnosis covered only members and pipelines. Tokens were counted at delivery, and counts came from the
  current reports.
- **Fix:** See [cluster-diagnosis.md](cluster-diagnosis.md#healthy-when-it-was-not).
- **Test:** `test_overload_is_not_healthy`, `test_a_certificate_that_expires_is_refused_and_is_renewed`,
  `test_a_model_change_names_the_model_that_serves`, `test_requests_without_a_client_count_in_the_throughput`,
  `test_past_counts_outlast_an_entry_node`
- **Cost:** A critical problem no longer implies `health: down`.

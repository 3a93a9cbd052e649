# The last pipeline's drain relied on a spare that accepted no connection

- **Found by:** An independent tester (a model).
- **Symptom:** Beside a pinned spare behind a firewall, the drain exited with 0, and the running request failed.
- **Cause:** After 5 s, a failed call counted as a confirmation, because gossip had spread the records.
- **Fix:** Only a spare that answers counts. Otherwise the drain waits for the model's requests, as without a spare.
- **Test:** `test_drain_waits_for_requests_beside_a_pinned_spare_that_accepts_no_connection`
- **Cost:** It also waits, and retires the model after 22 s, if only its own link to the spare is blocked.

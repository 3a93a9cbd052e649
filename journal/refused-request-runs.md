# A request that got 503 still ran

- **Found by:** The project's own records.
- **Symptom:** It completed, and was counted.
- **Cause:** An idempotent request's driver kept running after its write had failed.
- **Fix:** The driver stops. Without an idempotency key the request is left with a proposed failure. With one it may
  still run once two stores have it: a late acknowledgement looks like a lost write, and another node may already have
  answered a retry with 200. A failure would also be the answer to every retry of that key.
- **Test:** `test_request_that_no_second_store_recorded_stops`. Open:
  `test_idempotent_request_whose_acknowledgements_were_late_does_not_run`.
- **Cost:** None.

An independent tester (a model) showed that an answer which ended before the 503 was still recorded. A driver now proposes
nothing before its acceptance has ended.

# A holder that returned from a partition failed queued requests

- **Found by:** An independent tester (a model), in the first version of [agreed outcomes](agreed-outcomes.md).
- **Symptom:** When the partition healed, 12 of 16 requests that waited for their turn on a healthy pipeline ended with
  `stage_unavailable`.
- **Cause:** The returning holder's stall timer had expired. Only a later token withdrew its failure, and a queued
  request has none.
- **Fix:** A driver looks the request up before it proposes the failure. If another driver reaches a pipeline, it adopts
  that driver's timer.
- **Test:** `test_holder_that_returns_from_a_partition_fails_no_request_that_waits_for_its_turn`
- **Cost:** One more round trip before a refusal is final. An attached client still waits at most 1 s for it.

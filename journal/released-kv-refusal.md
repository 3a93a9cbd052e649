# A 429 for KV capacity that had just been released

- **Found by:** An independent tester (a model).
- **Symptom:** 9 of 20 sequential requests of a cluster's only client were refused.
- **Cause:** Admission read the free blocks from a status that preceded the end of the previous request.
- **Fix:** A refusal for KV capacity waits for statuses that are newer than the request. Stage 0 also publishes one when
  its last attempt ends.
- **Test:** `test_kv_capacity_of_a_finished_request_is_free_for_the_next`
- **Cost:** Such a 429 comes up to 0.5 s later.

# `verify` passed a run that lost every request

- **Found by:** An independent tester (a model).
- **Symptom:** All disks were wiped during `bench`, and `durability` passed.
- **Cause:** The final lookup ignored every error but 404, and every status but `completed`.
- **Fix:** The history records the final status. Another status than the streamed one fails, and a lasting 503 is
  `untested`.
- **Test:** `test_request_that_is_unavailable_at_the_end_leaves_durability_untested`
- **Cost:** `bench` retries for up to 10 s at its end.

# `verify` passed a run that lost every request

- **Found by:** An independent tester (a model).
- **Symptom:** All disks were wiped during `bench`, and `durability` passed.
- **Cause:** The final lookup ignored every error but 404, and every status but `completed`.
- **Fix:** The history records the final status. Another status than the streamed one fails, and a lasting 503 is
  `untested`.
- **Test:** `test_request_that_is_unavailable_at_the_end_leaves_durability_untested`
- **Cost:** `bench` retries for up to 10 s at its end.

## A provisional end whose status follows later

With two entry nodes, one was killed, two streams ended provisionally on the other, and that one was killed 60 ms after the new
store had joined. Both requests ran again without a client, and had their outcome 8 s after the first kill. The final lookup came
about a second earlier, and found no stored text. An orphan now waits 2 to 4 s for its client, where it waited 0.5 s. The lookup
therefore waits for the outcome of a provisional end, until 30 s after that end.

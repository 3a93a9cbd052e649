# Logprobs beyond the frame limit ended a driving entry node

- **Found by:** An independent tester (a model).
- **Symptom:** When a holder restarted, the driver's actor failed until the node exited.
- **Cause:** All resent tokens went into one message. Batches of writes and lookup replies did not count tokens and
  logprobs either.
- **Fix:** `split_items` bounds progress, write replies and lookup replies by their bytes. One request's progress is
  split too.
- **Test:** `test_holder_that_lost_them_receives_tokens_whose_logprobs_exceed_a_frame`
- **Cost:** None.

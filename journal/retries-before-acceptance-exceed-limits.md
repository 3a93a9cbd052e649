# Retries before the acceptance lifted a key's limits

- **Found by:** An independent tester (a model), by reading the code.
- **Symptom:** With the stages paused for 0.15 s, 12 prompts whose client timed out and retried with their
  `Idempotency-Key` all streamed at once, at `max_streams = 1`.
- **Cause:** A request without a client counted towards twice the limits only from its acceptance, and a retry is never
  checked.
- **Fix:** It counts from its quota check. It cannot be abandoned yet, so it is exempt as after a takeover.
- **Rejected:** Checking the retry. One that arrives just after the acceptance must pass, so that would bound nothing.
- **Test:** `test_requests_whose_clients_left_before_their_acceptance_fit_within_twice_each_limit`
- **Cost:** A key whose clients abort twice its limit before the 200 gets 429 until one of those is accepted or refused.

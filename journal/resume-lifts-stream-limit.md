# Disconnecting and resuming lifted `max_streams`

- **Found by:** An independent tester (a model).
- **Symptom:** A key with a limit of 2 had 40 streams at full priority.
- **Cause:** A request without a client holds no stream, and a resume is never refused.
- **Fix:** Beyond twice the limit, a resumed client polls and does not subscribe, so its request keeps the priority of
  one without a client. Such requests can still exceed the token burst on spare capacity. The key's later prompts then
  wait until its rate has covered them.
- **Test:** `test_resumes_beyond_twice_the_stream_limit_get_their_tokens_but_no_priority`
- **Cost:** None.
- **Rejected:** Counting closed streams, which blocks an editor that closes one at each keystroke. Abandoning them at
  the limit, which fails a request after a brief loss of its connection.
- **Open:** `test_requests_without_a_client_stay_within_the_token_burst` is expected to fail.

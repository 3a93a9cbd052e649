# Streams timed out behind a queue of schemas

- **Found by:** An independent tester (a model).
- **Symptom:** Of 543 simultaneous streams with distinct schemas, 438 ended with `UnreachableError` after 12 s, on a
  healthy node.
- **Cause:** The read timeout assumes keep-alives, and none precedes the 200. The queue had no bound.
- **Fix:** As for non-streaming calls, each answered probe renews the timeout of a new stream, up to 60 s. A request
  that gets no compiler within 40 s gets 429.
- **Test:** `tests/client/test_stream_timeouts.py`, `test_request_that_gets_no_compiler_in_time_is_refused`
- **Cost:** If an intermediary swallows a new prompt while `/health` answers, the client notices after 60 s instead of
  12 s.

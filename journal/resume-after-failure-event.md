# A resume after `response.failed` skipped a token

- **Found by:** An independent tester (a model).
- **Symptom:** The resumed stream lacked one token and ended normally. With tools or logprobs, a client that was ahead
  of the stored tokens was also not recognized.
- **Cause:** The failure events took the sequence numbers of the next two tokens. A structured response did not compare
  `starting_after` with its events.
- **Fix:** The failure events have two fixed numbers above every token. A resume after one never takes the request over:
  it repeats the error, or gets 400 with the remedy. A structured response counts its stored events, and reports a later
  cursor to the service.
- **Test:** tests/api/test_response_endings.py. `test_failure_follows_the_last_event_of_a_client_that_is_ahead` asserted
  the old numbers, and now asserts the new ones.
- **Cost:** The sequence numbers of a failed response have a gap.
- **Rejected:** Encoding the client's token count in the failure's number: the stream would continue after its terminal
  event, with numbers that decrease.

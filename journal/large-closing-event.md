# Clients failed a long response with logprobs

- **Found by:** An independent tester (a model).
- **Symptom:** Beyond about 9,400 tokens with 20 alternatives, the proxy ended a complete stream with
  `invalid_entry_response`.
- **Cause:** The closing events repeat all logprobs, and exceeded the client's limit of 16 MiB.
- **Fix:** The limit is 1 GiB, and the parser takes linear time.
- **Test:** `test_closing_event_of_a_long_response_with_logprobs_is_parsed`
- **Cost:** None.

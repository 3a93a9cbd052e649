# The retry of an accepted request was refused

- **Found by:** An independent tester (a model).
- **Symptom:** It got `model_retiring` during a drain, or 400 after a limit was lowered.
- **Cause:** The body was validated before its id was looked up.
- **Fix:** A refusal stands only if no request has that id.
- **Test:** `test_request_for_a_retiring_model_can_be_resumed`,
  `test_retry_finds_its_request_after_the_referenced_response_is_deleted`
- **Cost:** None.

# A truncated function call was `completed`

- **Found by:** An independent tester (a model).
- **Symptom:** A stop string inside the arguments gave a completed response and item with invalid JSON.
- **Cause:** Only the finish reason `length` made a response incomplete.
- **Fix:** The format asks the output parser whether the call ended. `incomplete_details.reason` is then null, because
  OpenAI defines no value for it.
- **Test:** `test_call_that_a_stop_string_truncates_is_incomplete`
- **Cost:** None.

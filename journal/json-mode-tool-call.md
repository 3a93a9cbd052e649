# Calls ignored their schema beside `json_object`

- **Found by:** An independent tester (a model).
- **Symptom:** A strict tool was called with any arguments.
- **Cause:** The JSON value could also spell a call, which the parser then reported as one.
- **Fix:** The header's last key and its colon are one lexeme. The greedy lexer prefers it to a value's key, so only the
  call's grammar continues.
- **Test:** `test_call_beside_json_mode_obeys_its_schema`
- **Cost:** None.

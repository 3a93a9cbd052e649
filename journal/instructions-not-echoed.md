# A response's `instructions` was always null

- **Found by:** An independent tester (a model).
- **Symptom:** The model received the instructions, but the response object denied having any.
- **Cause:** The field was not among the echoed ones.
- **Fix:** It is stored and echoed with them.
- **Test:** `test_response_has_the_instructions`
- **Cost:** The record has the instructions as text, beside their tokens. Earlier responses keep null.

# Llama's calls were content, and Mistral lost its system message

- **Found by:** An independent tester (a model).
- **Symptom:** A call with a `type` key or without spaces was not recognized. After a tool result, the system text was
  missing.
- **Cause:** One spelling of the header, and a template that writes the system text only in a final user message.
- **Fix:** See [tool-call-formats.md](tool-call-formats.md).
- **Test:** `test_each_spelling_of_a_call_is_parsed`,
  `test_system_message_survives_a_template_that_writes_it_only_in_a_final_user_message`
- **Cost:** None.

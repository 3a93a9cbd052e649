# U+FFFD before a marker made an answer undeliverable

- **Found by:** An independent tester (a model).
- **Symptom:** Content that ended with U+FFFD directly before `<tool_call>` gave 500, or reset the stream and each
  resume.
- **Cause:** The withheld character arrives with the marker's token. The content took that token's span, and the marker
  then removed it again.
- **Fix:** The marker removes its token from the list that has it.
- **Test:** `test_content_may_end_with_a_replacement_character_before_a_marker`
- **Cost:** None.

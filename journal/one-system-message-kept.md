# DeepSeek-R1's template dropped instructions and tools

- **Found by:** An independent tester (a model).
- **Symptom:** With a second or a late system message, the prompt lacked `instructions` and the tools' descriptions.
- **Cause:** The template keeps only the last system message, and the probes had only one.
- **Fix:** If a probe with two system messages loses either, all are joined into the first message.
- **Test:** `test_system_messages_are_joined_for_a_template_that_keeps_only_one`
- **Cost:** Such a prompt differs from that of transformers, which drops the text.

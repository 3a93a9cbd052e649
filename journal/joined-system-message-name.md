# Joined system messages lost their `name`

- **Found by:** An independent tester (a model), in the fix of [one-system-message-kept.md](one-system-message-kept.md).
- **Symptom:** With DeepSeek-R1's template, the `name` of a system message that was not first did not reach the prompt.
- **Cause:** The join took only the content. The merge for Mistral's template shares that code, and had always lost the name.
- **Fix:** Each text is prefixed with its name, as for any template without names.
- **Test:** `test_system_messages_are_joined_for_a_template_that_keeps_only_one`
- **Cost:** None.

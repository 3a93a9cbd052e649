# A Mistral prompt differed from that of transformers

- **Found by:** An independent tester (a model).
- **Symptom:** With a system message, tools and two equal user messages, transformers lists the tools twice and
  stagewire listed them once.
- **Cause:** The template compares each user message with the last one, into which the system message was always merged.
- **Fix:** A chat is not merged if it ends with a user message, has a system message only at its start, and the template
  keeps that message.
- **Test:** `test_template_that_keeps_the_system_message_receives_the_messages_unchanged`
- **Cost:** Such a prompt repeats the tools, as the template specifies.

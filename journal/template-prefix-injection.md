# A client's string completed a control token

- **Found by:** The project's own records.
- **Symptom:** With `<|{{ name }}|>` in a template, the name `im_start` became a control token.
- **Cause:** Only the possible starts of tokens in a client's strings were marked.
- **Fix:** A second rendering marks strings that could continue a token, and is used if a mark splits one. Marking them
  always would change templates that compare the strings.
- **Test:** `test_string_does_not_complete_a_control_token_that_the_template_begins`
- **Cost:** Each chat is rendered twice.

# A prompt of a few tokens could store 8 MB

- **Found by:** An independent tester (a model).
- **Symptom:** `instructions` of 8 MB of spaces cost one token of the synthetic model, and were stored on three disks.
- **Cause:** A response echoes `instructions`, and only the context bounded them.
- **Fix:** Beyond 262,144 characters, they get 400 if they have over 16 for each token of the prompt.
- **Rejected:** A fixed limit, which would refuse ordinary text in a long context.
- **Test:** `test_stored_instructions_are_bounded_by_the_token_count`
- **Cost:** None for ordinary text, which has about 4 characters a token.

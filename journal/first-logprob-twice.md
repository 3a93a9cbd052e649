# OpenAI's Node SDK returned the first token's logprobs twice

- **Found by:** An independent tester (a model).
- **Symptom:** `chat.completions.stream(...).finalChatCompletion()` gave "abc" the logprobs of a, a, b and c.
- **Cause:** The SDK starts from the first chunk's `logprobs`, and then appends them. OpenAI's first chunk has only the
  role, but ours had token 0.
- **Fix:** With `logprobs`, a chunk with only the role and no id precedes token 0, in the same write.
- **Test:** tests/api/test_role_chunk.py
- **Cost:** One more chunk in those streams.

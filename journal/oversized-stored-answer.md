# One answer over 32 MiB ended its holders

- **Found by:** An independent tester (a model).
- **Symptom:** Whenever a new node fetched an answer with 92,000 tokens and logprobs, both holders exited.
- **Cause:** A copy travelled in one frame, and the transport's error counted as an actor failure.
- **Fix:** A call or reply between entry nodes of over 16 MiB travels in parts of 4 MiB.
- **Test:** tests/entry/test_large_calls.py
- **Cost:** Each such call is encoded once more, to measure it.

# Reads of a long answer with logprobs got 503

- **Found by:** An independent tester (a model).
- **Symptom:** Of 24 simultaneous reads of 8,000 tokens with 20 alternatives, up to 18 failed.
- **Cause:** Each read blocked the event loop for 0.45 s, so the lookups of the others timed out.
- **Fix:** An answer is parsed in slices of 10 ms, and long ones take turns.
- **Test:** tests/api/test_render_queue.py
- **Cost:** None.

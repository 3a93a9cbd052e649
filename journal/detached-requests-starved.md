# Requests without a client starved, and blocked their key

- **Found by:** An independent tester (a model), and the project's own records.
- **Symptom:** With a small KV budget and steady load they had no token in 180 s. Three closed streams exhausted
  `max_streams = 3`.
- **Cause:** They always yielded their KV capacity, and still counted as streams.
- **Fix:** The oldest stops yielding after 10 s. They count towards no stream limit, and past 128 for one user, a new
  submission ends the oldest with `abandoned`.
- **Test:** `tests/pipeline/test_detached.py`
- **Cost:** One such request for each entry node holds KV capacity under any load.

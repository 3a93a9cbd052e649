# `Client.close()` blocked its readers

- **Found by:** An independent tester (a model).
- **Symptom:** Threads that were reading streams never returned. Readers of `AsyncClient` hung too.
- **Cause:** The loop stopped with their tasks pending, and closing an aiohttp session wakes no reader of a body.
- **Fix:** Closing cancels the calls and closes the responses. Callers get `ClientClosedError`.
- **Test:** tests/client/test_stream_lifetime.py
- **Cost:** None.

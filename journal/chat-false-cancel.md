# `chat` printed "Cancelled." while the request ran

- **Found by:** An independent tester (a model).
- **Symptom:** It happened after Ctrl-C before the 200, and when the cancel failed.
- **Cause:** The interrupt ended the submission before its id was known, and errors of the cancel were suppressed.
- **Fix:** The submission runs in a thread, and the cancel follows it there. A cancel that fails, or takes over 10 s, is
  reported.
- **Test:** `tests/cli/test_chat_cancel.py`
- **Cost:** Ctrl-C may take 10 s. A second one returns at once.

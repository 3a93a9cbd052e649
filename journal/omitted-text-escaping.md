# Omitted text froze an entry node

- **Found by:** An independent tester (a model).
- **Symptom:** 8 MB of `<|` as earlier reasoning stopped the event loop for 2 s.
- **Cause:** Text that the template omits has no context limit, but one regular expression marked 4 million positions in
  it while holding the GIL.
- **Fix:** The number of marked positions has a limit, beyond which the request gets 400.
- **Test:** tests/api/test_omitted_text.py
- **Cost:** None.
- **Rejected:** A limit on omitted characters, which would refuse long ordinary reasoning, and miss tool call ids.

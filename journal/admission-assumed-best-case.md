# Admission accepted what it could not serve in 30 s

- **Found by:** An independent tester (a model).
- **Symptom:** First tokens after 45 s when cached prefixes were lost, and after 81 s for prompts accepted before the
  first pipeline. Tokens 43 s apart for 480 streams accepted during an outage.
- **Cause:** The prefix index learns of no eviction or restart. An unmeasured model had no compute time. An outage
  priced only prefill. Also, short prompts could delay one of 25 s to 37 s.
- **Fix:** A prompt that is in time only with its prefix is accepted once the stages have pinned it. An unmeasured
  position costs at least 4 ms, or 20 ms with real weights. Streams accepted during an outage must have a token time of
  at most 5 s. Overtaking uses at most half of a prompt's margin to 30 s. The three cases now take 11.6, 12.1 and 4.6 s.
- **Test:** `tests/entry/test_worst_case_admission.py`
- **Cost:** More 429s in those cases. Behind a backlog, the acceptance of a long cached prompt waits up to 2 s.

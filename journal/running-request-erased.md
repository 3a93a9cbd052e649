# A cut-off holder's false failure erased a running request

- **Found by:** An independent tester (a model).
- **Symptom:** A `store: false` request became 404 at token 892 of 1,000, a minute after a partition had healed.
- **Cause:** The cut-off holder stored `stage_unavailable` on its own disk. That row expired into a tombstone, which
  outranks everything.
- **Fix:** With [agreed outcomes](agreed-outcomes.md), one store cannot create an outcome, and a row without one never
  expires.
- **Test:** `test_cut_off_holder_neither_reports_a_failure_nor_erases_a_running_request`
- **Cost:** Those of agreed outcomes.

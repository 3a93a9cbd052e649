# An entry node never saw a working pipeline as ready again

- **Found by:** An independent tester (a model).
- **Symptom:** After its monotonic clock stepped by 700 s, an entry node reported "its stages are being wired" for a
  pipeline that worked. On real processes, that followed 2 of 6 steps, and now none of 12.
- **Cause:** Membership drops so old a view. If the dispatcher then ran `_renew_attempts` before its tick, it deleted the
  pipeline's wiring. The connection was intact, so stage 0 did not announce the wiring again.
- **Fix:** A view is deleted only after 60 s of running time without a status or a member record. Stage 0 also announces its
  wiring again to an entry node that it had forgotten.
- **Test:** `tests/pipeline/test_view_retention.py`
- **Cost:** None.

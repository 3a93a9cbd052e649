# Disconnecting clients fired the failure alert

- **Found by:** An independent tester (a model).
- **Symptom:** One user caused the critical `StagewireRequestsFailing` with no fault.
- **Cause:** `abandoned` counted in `requests_failed_total`.
- **Fix:** It has its own counter.
- **Test:** tests/deploy/test_failure_counter.py
- **Cost:** None.

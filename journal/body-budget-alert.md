# Refusals by the body budget fired no alert

- **Found by:** An independent tester (a model).
- **Symptom:** `status` reported the overload, but `requests_overloaded_total` stayed 0, so `StagewireOverloaded` could
  not fire.
- **Cause:** The dispatcher had its own counter, which saw only refusals by admission.
- **Fix:** The metric exports the count that `status` uses.
- **Test:** `test_status_shows_the_refusals_by_the_body_budget`
- **Cost:** None.

# A lower token limit charged old usage again

- **Found by:** An independent tester (a model).
- **Symptom:** An idle key got 429 for 90 s after a reload.
- **Cause:** The bucket applied the new rate to all the time since its last update.
- **Fix:** The bucket keeps its rate, and scales its usage down with the limit.
- **Test:** `test_lower_limit_does_not_charge_earlier_usage_again`
- **Cost:** None.

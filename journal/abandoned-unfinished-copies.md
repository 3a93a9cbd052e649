# Unfinished requests vanished after a downtime

- **Found by:** The project's own records, and an independent tester (a model).
- **Symptom:** After 1 hour (`store: false`) or 7 days without a saved clock, which a full disk also caused, the id was
  404 with no outcome.
- **Cause:** Each store deleted such rows at its start, because their tombstones might have expired.
- **Fix:** Age deletes no unfinished row. After `retention_s` + 1 hour the row is dormant, and fails with
  `request_expired` unless a lookup finds a newer copy.
- **Test:** `test_unfinished_request_reaches_an_outcome_after_any_downtime`
- **Cost:** An ordinary request fails after a stop of all its holders for 2 hours, where it used to run for up to 7
  days.

# A crash just after a migration revived ended requests

- **Found by:** An independent tester (a model).
- **Symptom:** At its next start, the store ran a cancelled request and served an expired one.
- **Cause:** The format version was committed before the clock, so that start did not count the old format's downtime.
- **Fix:** One transaction writes both. Format 1 first becomes format 2, whose downtime counts in the same way.
- **Test:** `test_downtime_counts_after_a_crash_that_follows_the_migration`
- **Cost:** None.
- **Still open:** A store that was down for less than `retention_s` before its upgrade brings back the answers that expired
  meanwhile, for up to that downtime (`test_version_2_log_expires_an_answer_during_a_short_downtime`). Format 2 left no
  tombstones, and counting the downtime would let a wrong clock erase answers on every store.

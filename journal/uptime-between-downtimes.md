# A backup revived answers that had expired between two outages

- **Found by:** An independent tester (a model), in the fix of [backup-erased-intact-copies.md](backup-erased-intact-copies.md).
- **Symptom:** After two outages in quick succession, one restored node made all three serve expired answers.
- **Cause:** The uptime between the two counted as downtime, so the other holders seemed unable to have erased them.
- **Fix:** Only the downtimes add up.
- **Test:** `test_uptime_between_two_downtimes_ages_an_answer`
- **Cost:** None.
- **Wrong guess:** 0.4.2 kept only the sum. After three outages, an answer that had finished after the first was credited with it, and
  came back. [A list of downtimes](restore-beside-another-downtime.md) now credits only those within the last `retention_s` of uptime
  (`test_downtime_before_an_answer_does_not_extend_its_lifetime`).

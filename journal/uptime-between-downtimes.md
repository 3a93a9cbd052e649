# A backup revived answers that had expired between two outages

- **Found by:** An independent tester (a model), in the fix of [backup-erased-intact-copies.md](backup-erased-intact-copies.md).
- **Symptom:** After two outages in quick succession, one restored node made all three serve expired answers.
- **Cause:** The uptime between the two counted as downtime, so the other holders seemed unable to have erased them.
- **Fix:** Only the downtimes add up.
- **Test:** `test_uptime_between_two_downtimes_ages_an_answer`
- **Cost:** None.
- **Still open:** With three outages, an answer that finished after the first is still credited with it. 0.4.1 erased that answer
  (`test_downtime_before_an_answer_does_not_extend_its_lifetime`). Crediting only one outage would erase unexpired answers instead.

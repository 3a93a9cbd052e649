# Open: a stage that cannot reach its standby has no KV copy

- **Found by:** An independent tester (a model).
- **Symptom:** TCP was blocked between two pipelines. `status` was healthy, and one kill paused an 11,000-token stream for 53 s.
- **Cause:** An entry node judges a standby only by its own view of that pipeline, so the stage never copies to its successor instead.
- **Fix:** None was tried. A stage reports only that a copy is incomplete, as on a slow link, where a move would add work.
  It would have to report unreachable targets.
- **Test:** `test_stage_that_cannot_reach_its_standby_copies_to_its_successor` (`xfail`)

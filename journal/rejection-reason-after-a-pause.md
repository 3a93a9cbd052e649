# A stage that woke from a pause logged the wrong reason for a rejection

- **Found by:** The project's CI, in one of two runs.
- **Symptom:** A replaced last stage rejected 174 activations of its old epoch, four of them as `unknown_attempt` instead of
  `stale_epoch`. It processed none.
- **Cause:** The first of those came 4 ms before the stage noticed that its lease had expired. The code path is not traced.
- **Open.** No fix has been tried.
- **Test:** `test_stage_that_wakes_after_its_replacement_was_wired_processes_nothing` is expected to fail when that reason
  appears. Its other assertions come first, and still fail the test.

# A stage that woke from a pause logged the wrong reason for a rejection

- **Found by:** The project's CI, in one of two runs.
- **Symptom:** A replaced last stage rejected 174 activations of its old epoch, four of them as `unknown_attempt` instead of
  `stale_epoch`. It processed none.
- **Cause:** Stage 0 closes every sequence when it ends an epoch. The stage read those messages first, then activations
  from another connection, and only then the news of its replacement. So their epoch matched, and their sequences were gone.
- **Fix:** A stage without a lease cannot know that its epoch is current, so all of its rejections of segments have the
  reason `stale_epoch`.
- **Checked:** The reason hid no processing. An activation of a sequence that is still open is only queued:
  `Worker._take_pass` checks the lease before each pass, and `Fence.admit_output` before any output or KV block leaves it.
- **Test:** `tests/pipeline/test_lapsed_lease.py` forces that order, and asserts that no pass runs.
  `test_stage_that_wakes_after_its_replacement_was_wired_processes_nothing` uses real processes.
- **Cost:** None.

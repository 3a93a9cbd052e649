# Some crashes counted against no request, and pauses counted as crashes (partly open)

**Found by:** An independent tester (a model), by reading. The tests are in `tests/pipeline/test_crash_retries.py`.

## A request that ends two stages at once

- **Symptom:** In the simulator, it was retried without end.
- **Cause:** The loss of several members is taken for that of a host. The 4 s before each retry counted on no timer.
- **Fix:** That wait counts as lost work, so the request ends with `stage_unavailable` at the stall timeout.
- **Cost:** It still breaks about 30 pipelines, two in each 4 s.
- **Rejected:** Counting such a loss as a crash. Losing a stage with the holder of its copies returns a long prompt to the
  same position, so four ordinary losses would fail it.

## A stage that pauses four times

- **Symptom:** In the simulator, a slow prompt ended with `generation_failed`, although no process had ended.
- **Cause:** A member that was suspected 4 s after the loss counted as crashed, once for each loss.
- **Fix:** A node counts once, and no longer once it is alive again.

## A crash in `import_block` (open)

- **Symptom:** With a custom backend that aborts there, one request ended 5 of 6 real stage processes, and completed.
- **Cause:** A lost standby is replaced at once, and counts against no request. Neither does a crash during a fetch, which is
  the only model code that runs before every stage has opened an attempt.
- **Why it stays:** A standby stores the copies of many requests, and no message says which one it was importing. A rule
  could only stop the copies of every stream that lost several standbys in a few seconds. An ordinary loss of many machines
  does that too, and would leave its survivors without copies. The shipped backends only copy and hash checksummed bytes of a
  fixed size there, so no request's content is known to crash them.
- **Test:** `test_request_whose_kv_copy_crashes_stages_ends_at_most_four`, expected to fail.

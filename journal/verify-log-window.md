# `verify` failed logs that began after the wiring

- **Found by:** An independent tester (a model).
- **Symptom:** With rotated logs, a run without faults failed `epochs`.
- **Cause:** Processing without an `epoch_started` always counted as a violation.
- **Fix:** It is one only after an event that shows the log to be complete. Before that, the epoch is checked with the
  members that are known.
- **Test:** `test_logs_may_begin_inside_an_epoch`
- **Cost:** None.

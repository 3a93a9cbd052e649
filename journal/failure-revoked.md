# An explicit failure returned to `running`

- **Found by:** The project's own records.
- **Symptom:** A cut-off holder reported `failed`, and `running` after the partition.
- **Cause:** One store's `stage_unavailable` was a status, which a later token revoked.
- **Fix:** See [agreed outcomes](agreed-outcomes.md). A later token withdraws a failure only before it is proposed.
- **Test:** `test_cut_off_holder_neither_reports_a_failure_nor_erases_a_running_request`
- **Cost:** A final failure now also ends a stream that is ahead of it, on a node that was cut off.

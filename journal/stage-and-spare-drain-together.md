# Open: a stage of the last pipeline and its spare can both drain

- **Found by:** An independent tester (a model).
- **Symptom:** With 300 ms round trips, both drains exited with 0, and the running request ended with `stage_unavailable`.
- **Cause:** For about one round trip, the spare has confirmed the first drain but holds no name, so nothing delays its own.
- **Fix:** None was tried. The spare would have to treat a confirmed name as its own.
- **Test:** `test_stage_and_its_spare_do_not_both_drain_while_a_request_runs` (`xfail`)

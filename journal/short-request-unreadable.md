# One of two entry nodes refused to report short requests

- **Found by:** An independent tester (a model).
- **Symptom:** With the other node drained, 10 of 10 requests that had ended before their first fsync got 503.
- **Cause:** Each row's `recorded_on` named only its own store.
- **Fix:** The final outcome is written after its acceptance, with the stores that accepted it.
- **Test:** `test_survivor_of_two_entry_nodes_reports_a_request_that_ended_before_its_first_fsync`
- **Cost:** Those of agreed outcomes.

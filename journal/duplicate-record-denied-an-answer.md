# A holder's duplicate record erased an answer after a long downtime

- **Found by:** An independent tester (a model), by reading the code.
- **Symptom:** Shown in a unit test only: a holder that had accepted the same key, and missed the outcome, denied the answer.
- **Cause:** Any other record with the id counted as a later request.
- **Fix:** An unfinished record that was created before the outcome belongs to the same request.
- **Test:** `test_holder_with_a_duplicate_record_confirms_an_answer_and_a_later_request_denies_it`
- **Cost:** None.

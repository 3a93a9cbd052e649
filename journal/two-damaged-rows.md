# Two damaged rows of one request were never restored

- **Found by:** The simulator, with seeds 40687, 40845 and 40957.
- **Symptom:** The request stayed readable, but with two copies too few.
- **Cause:** Each store waited for the other's answer, and a damaged row counted as none.
- **Fix:** It counts as an answer, if the store with the intact copy is synced, so that the copy is already served.
- **Test:** `test_two_damaged_rows_of_one_request_are_restored`
- **Cost:** None.
- **Wrong guesses:** It first counted without that condition. A tester (a model) showed that a holder which had missed a delete
  then overwrote two damaged tombstones (`test_two_damaged_tombstones_are_not_restored_from_a_stale_copy`).

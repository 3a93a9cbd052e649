# Two damaged rows of one request were never restored

- **Found by:** The simulator, with seeds 40687, 40845 and 40957.
- **Symptom:** The request stayed readable, but with two copies too few.
- **Cause:** Each store waited for the other's answer, and a damaged row counted as none.
- **Fix:** It counts as an answer, since no wait can improve it.
- **Test:** `test_two_damaged_rows_of_one_request_are_restored`
- **Cost:** If both tombstones of a delete are damaged, a stale copy is restored. It was already served in that case.

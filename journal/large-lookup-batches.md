# Simultaneous reads of large requests got 503

- **Found by:** An independent tester (a model).
- **Symptom:** 153 of 500 reads failed on a healthy cluster.
- **Cause:** A store answered only a prefix of a large batch, and the rest counted as silence.
- **Fix:** `Batcher` sends the rest again.
- **Test:** `test_simultaneous_reads_of_large_requests_are_all_answered`
- **Cost:** None.

# An acknowledged cancel became `completed`

- **Found by:** The project's own records.
- **Symptom:** A driver that had not yet learned of a cancel completed the request, and every node then reported that.
- **Cause:** Outcomes merged by rank, and `completed` was the higher.
- **Fix:** See [agreed outcomes](agreed-outcomes.md). It remains open for a partition with two entry nodes on each side.
- **Test:** `test_cancel_stays_although_a_cut_off_driver_completes_the_request`,
  `test_racing_cancels_reads_and_drivers_reach_one_outcome`. Open:
  `test_cancel_stays_although_two_cut_off_stores_complete_the_request`.
- **Cost:** A cancel takes a lookup and two rounds of fsyncs.

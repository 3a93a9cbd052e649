# A new entry node reported a drained one as missing

- **Found by:** An independent tester (a model).
- **Symptom:** An entry node was drained just after its replacement had started. `status` showed "Missing: 1 of 4 entry nodes".
- **Cause:** The new node adopted its peers' expected size from reports that preceded the drain.
- **Fix:** A report has its sender's counts of live nodes. A node adopts the sizes only once no report counts more than it does.
- **Test:** `test_entry_node_that_is_drained_just_after_its_replacement_started_is_not_missing`
- **Cost:** One more field in a report. Those of 0.4.2 lack it, and are adopted as before.

# A tombstone on one store caused a 404

- **Found by:** An independent tester (a model).
- **Symptom:** A DELETE got 503 at a cut-off node, later calls there got 404, and the request returned when that node
  was lost.
- **Cause:** Any tombstone meant 404. Its `recorded_on` was inherited from the request, so it could not tell.
- **Fix:** A tombstone starts with an empty `recorded_on`. After two fsyncs it is written again with those stores. Until
  then, every call replicates it before it answers 404.
- **Test:** `test_tombstone_on_one_store_causes_no_404`
- **Cost:** One more round trip and fsync for each DELETE.

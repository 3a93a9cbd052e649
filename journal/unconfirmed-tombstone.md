# A tombstone on one store caused a 404

- **Found by:** An independent tester (a model).
- **Symptom:** A DELETE got 503 at a cut-off node, later calls there got 404, and the request returned when that node
  was lost.
- **Cause:** Any tombstone meant 404. Its `recorded_on` was inherited from the request, so it could not tell.
- **Fix:** A tombstone starts with an empty `recorded_on`. After two fsyncs it is written again with those stores. Until
  then, every call replicates it before it answers 404.
- **Test:** `test_tombstone_on_one_store_causes_no_404`
- **Cost:** One more round trip and fsync for each DELETE.

A tester (a model) suspected a second path, which the simulator confirmed. A write of a request met a tombstone in one reply, and
added the stores of later replies to that tombstone's `recorded_on`. A cancel could then get 404 with the tombstone on one store.
A store now counts only for the kind of copy that it was sent, and every 404 for a tombstone replicates it first
(`test_cancel_that_meets_a_tombstone_on_one_store_replicates_it_before_its_404`). A DELETE's 200 was not affected, because it
counts the replies to the tombstone itself.

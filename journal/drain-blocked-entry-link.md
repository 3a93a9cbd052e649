# A drain waited for a request that did not exist

- **Found by:** An independent tester (a model).
- **Symptom:** On an idle cluster, the drain of a stage that could not connect to one entry node never ended.
- **Cause:** A live entry node that did not answer was assumed to have one request.
- **Fix:** Another entry node relays the call.
- **Test:** `test_drain_counts_the_requests_of_an_entry_node_that_it_cannot_connect_to`
- **Cost:** A live entry node that no other node can call still counts as one request.

# Entry nodes that drained together lost every request

- **Found by:** An independent tester (a model).
- **Symptom:** Four nodes got SIGTERM within one round trip, retired, and left three new nodes empty.
- **Cause:** Each counted the others by a status from before their drains.
- **Fix:** A drain counts only statuses that it requested after its own start.
- **Test:** `test_stores_that_drain_together_do_not_count_each_other`
- **Cost:** One round trip for each drain.

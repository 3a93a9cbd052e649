# A cancelled request blocked a drain for ever

- **Found by:** An independent tester (a model).
- **Symptom:** In the simulator only (three trials on real processes missed the race).
  The drain of the last entry nodes but one waited for unfinished requests, although all were `cancelled`.
- **Cause:** A distant driver's heartbeat arrived after the outcome, and created a replica. The lookup of orphans
  removes those, but a draining node ran none.
- **Fix:** It runs those lookups, and still takes no request over.
- **Test:** `test_heartbeat_that_follows_a_cancel_does_not_block_a_drain`
- **Cost:** One lookup every few seconds for each request that no node drives.
- **Not a bug:** The drain of a last pipeline also waits for requests that are 503 beside two dead stores. They run once
  that wait ends, so they need the pipeline, and `status` names the addresses that end it.

# An old tombstone stopped or hid a later request with its id

- **Found by:** The project's own records, by reading the fix in [expiry-tombstones.md](expiry-tombstones.md).
- **Symptom:** In the simulator, one store still had an expiry's tombstone when a new request reused the id. The
  request's driver stopped if it had no client. That store answered 404 while the holders were late or cut off. As a
  new holder it never fetched the request, so a drain ended with one copy too few.
- **Cause:** Only the merge compared the two dates. The requests in memory got the tombstone before the merge, a lookup
  took any tombstone as final, and no row in a feed outranked it.
- **Fix:** An expiry's tombstone reaches the requests in memory only after the merge. It answers a lookup only if the
  replies are conclusive. A store that has one fetches any request that a feed lists with its id, and merges the two.
- **Test:** `tests/entry/test_reused_ids.py`
- **Cost:** An expired id is 503 instead of 404 while the replies are inconclusive, as with two silent stores.

# After a crash, the last entry node's drain waited for 7 days with a wrong reason

- **Found by:** An independent tester (a model).
- **Symptom:** One of three entry nodes crashed, and the others were drained. The last stored no request, but waited with "too few
  other entry nodes can store its requests; start one". A new node then waited in its place.
- **Cause:** The [wait for a lost store](last-drain-dropped-tombstones.md) applied to every lost store, even a drained or
  replaced one, or one that had every tombstone. It had no message of its own.
- **Fix:** Those stores are not awaited. For any other, `drain` and `status` name its address and the remedies.
- **Test:** tests/entry/test_last_store_drain.py
- **Cost:** The wait stays if a request was erased after the crash. Only the operator knows whether that disk will return.

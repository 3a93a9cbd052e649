# Cancelled and expired requests ran again

- **Found by:** An independent tester (a model).
- **Symptom:** Holders that returned together, from a pause or a full disk, or with format 1, ran a request that had
  been cancelled and had expired.
- **Cause:** An expiry left no trace, so "ended" and "never copied" looked alike.
- **Fix:** Every expiry leaves a tombstone, for 7 days longer if a holder is not writable then.
- **Test:** `test_cancelled_request_stays_absent_when_holders_return_after_its_expiry`
- **Cost:** About 500 bytes for each expired request, which repairs and drains also copy. Its `Idempotency-Key` with the
  same body stays 404 meanwhile.
- **Wrong guesses:** Downtime first did not age a tombstone, so a returning store could erase a new request that reused
  an expired key. A tester (a model) found that.
  Two testers also found that tombstones of 7 days could keep a disk full, so a full store now drops them early.
  A tester then showed that a tombstone which only one store still had erased a new request with the same key. An
  expiry's tombstone now supersedes no request that was created after it.

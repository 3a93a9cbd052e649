# Returning holders discarded an unfinished request

- **Found by:** The project's own records, and an independent tester (a model).
- **Symptom:** Holders that returned in turn after `retention_s` each deleted their copy. So did a drain after a long
  outage, and the last holder after a quick restart.
- **Cause:** A denial by any store that had run for `retention_s` counted as proof of an expiry, and fetches omitted
  such rows.
- **Fix:** No denial deletes a row. [Expiry tombstones](expiry-tombstones.md) supply the proof.
- **Test:** `test_unfinished_request_survives_holders_that_return_in_turn`
- **Cost:** That of the tombstones.

# An `Idempotency-Key` ran twice

- **Found by** independent testers (models), and the project's own records.
- **Symptom.** A retry got a new id, also for a deleted request: after a reboot or a staggered restart, after a resume on
  a minority, and on nodes outside the key's group.
- **Cause.** An unproven or sealed store's refusal counted as absence, and so did silence. The evidence of an acceptance
  was in a driver's report, which a restart or a later driver removed.
- **Fix.** `TraceReader` reads any store's row. The follower keeps and saves the acceptance. `KeySearch` refuses an own key
  that it cannot exclude ([the decision](../unknown-idempotency-keys.md)).
- **What failed.** `RequestLog.look_up_key` dropped the list of unread groups, which a new test showed.
- **Tests.** `tests/entry/test_unknown_keys.py`, and the last test of `test_minority_retries.py`. Half of the simulator's
  clients now have own keys, and a second id on a node that knew the first group is a violation.
- **Cost.** Own keys get 503 without a majority. A keyed prompt there takes one more round trip.
- **Remains.** Nodes that have never met, equal halves before the cluster's first group, and keys that are only on the
  missing stores of an older format.

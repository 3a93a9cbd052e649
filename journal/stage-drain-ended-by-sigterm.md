# A stage's drain reported success after SIGTERM had ended it

**Found by.** An independent tester (a model).

**Symptom.** `stagewire drain` exited with 0, and the request that it had waited for failed. While it waited, the stage's
`/health` was 200.

**Cause.** A stage node suppressed the timeout of its handover. Its health counted a drain only once the wait had ended.

**Fix.** It reports why it was still needed, as an entry node does, and is `draining` from the start.

**Tests.** `test_sigterm_makes_a_drain_incomplete_only_if_requests_remain`.

**Cost.** None.

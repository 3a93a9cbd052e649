# `verify` passed although the request log was lost early in a long run

**Found by** an independent tester (a model). With `retention_s = 80`, both entry nodes lost their disks 8 s into a run of 55 s.

**Cause.** The final lookup skipped requests that were older than half of `retention_s`, and nothing had looked them up before.

**Fix.** `bench` looks a request up once it is a third of `retention_s` old.

**Test.** `test_request_is_audited_before_it_may_expire` in `tests/testing/test_outcome_checks.py`.

**Cost.** One lookup for each request during such a run. A loss after that lookup stays unseen.

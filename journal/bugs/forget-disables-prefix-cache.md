# `forget` disabled the prefix cache

**Found by** an independent tester (a model). After `forget` of two of three entry nodes, 0 of 12 repeated prompts found their prefix, and
`status` said Healthy.

**Cause.** A cache namespace needs the certain absence of a tombstone, which a group that has lost a majority of its disks does not give
for `retention_s`.

**Fix.** None of its own. `forget` now [closes the group](../request-log-merge.md), so namespaces move to a new one, which has no doubt.

**Test.** In `tests/entry/test_maintenance_recovery.py`. It fails on 557b8101.

**Cost.** The prefixes that were cached before the closing are computed once more.

# A slow CPU failed a valid wide schema

**Found by** an independent tester (a model). [The symptom, and the fix that failed](../schema-bugs.md).

**Cause.** CPU time stood for a matcher's memory, at 100 MiB a second. A wide schema or a slow CPU builds far less.

**Fix.** When CPU time reaches a limit, it is lowered to what the growth of the whole C heap confirms (`mallinfo2`). Other
threads' allocations can only bring back the former limits. Their frees can hide growth, but only as much as they free.

| 34,801 tokens of records with an `anyOf` of 80 `required` lists | Before | After |
|---|---|---|
| Longest wait for a mask | 7.6 s | Under 0.1 s |
| With CPU time counted threefold | Failed after 15,690 tokens | Complete, with a longest wait of 4.7 s |

These are single runs of `MaskScheduler`, not of a cluster.

**Rejected without a trial.** A thread's page faults, which undercount with transparent huge pages.

**Test.** `test_slow_cpu_fails_no_sequence`, `test_slow_cpu_rebuilds_no_small_matcher`.

**Cost.** A matcher comes nearer to its limit: 399 MiB instead of 325 for an `anyOf` of 100 lengths. After a failover, the
replay of a wide schema takes as long as it needs, up to the stall timeout.

**Open.** Without glibc 2.33, CPU time alone decides. The limit is still for each stream, and outside the KV budget.

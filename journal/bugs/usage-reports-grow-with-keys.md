# Every request reported the counters of all keys

**Found by** an independent tester (a model). With limits on 12,000 keys, four entry nodes used 0.84 cores each at 33 prompts a second,
sent about 50 MB/s, and saturated at 55.

**Cause.** A name's counter was never removed. Each request sent all counters, and all running requests, several times to every peer, and each
admission compared all peers' counters again.

**Fix.** A request's report has only its own name. The periodic report has the names in use during the last 12 s, and repairs any loss. A peer
applies each report once. A counter has an id, so that a new one is not mistaken for a refund of the removed one.

Removing idle counters alone would have left every report with all running requests of its node, which is quadratic in the load.

| Real processes, one run each | 33 prompts/s | 55 prompts/s |
|---|---|---|
| Before, 12,000 keys (the tester's runs) | 0.84 cores, 45 to 59 MB/s | 0.97 cores, saturated |
| Without limits (the tester's run) | 0.30 cores, 1.7 MB/s | |
| After, 1,200 keys | 0.21 cores, 1.8 MB/s | 0.37 cores, 2.8 MB/s |
| After, 12,000 keys | 0.26 cores, 1.8 MB/s | 0.36 cores, 2.8 MB/s |

At 55 prompts a second, a request costs 26 ms of CPU time on all four nodes together and 51 KB, at either size.

**Tests.** The three tests of reports in `tests/api/test_tenant_isolation.py`.

**Cost.** The report's wire format changed. A lost report is repaired by the next periodic one, and no longer by another name's request.

# A repair beside a slow disk, or of a large log, refused reads and prompts

**Found by** an independent tester (a model). With 1 s fsyncs on one of three nodes and a reboot of another, half of the reads got 503 for minutes. With
100,000 requests and busy cores, a replacement made the intact nodes refuse prompts.

**Cause.** All 64 groups were urgent, so all sealed at once, and their votes waited behind each other's copies. The timeouts of calls and of takeovers came
from status calls, which wait for no disk.

**Fix.** [Pacing view changes](../view-change-pacing.md).

**Tests.** `test_groups_answer_after_a_reboot_beside_a_slow_disk`,
`test_starved_stores_postpone_a_change_that_survives_no_more_losses` and `tests/request_log/test_sealed_reads.py`.
`test_reads_succeed_and_the_repair_ends_beside_slow_fsyncs` also passed before; it bounds the time that pacing may add.

**Cost.** A small log's repair takes longer: 1.2 s instead of 0.4 s with round trips of 50 ms.

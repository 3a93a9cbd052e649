# An answer expired before it could be read

**Found by** an independent tester (a model). Two of three entry nodes were down for longer than `retention_s`. A client that polled all
the time saw `running`, 503 and then 404.

**Cause.** An outcome's expiry was fixed when it was proposed. The majority later had to adopt that value, and erased it at once. A view
change even dropped such a proposal if it was below the horizon.

**Fix.** An outcome stores its lifetime. A proposer that completes someone's proposal restarts the retention from when the group last
became able to answer, or from now if it has already expired. Two decided values of one request can then differ in their expiry, so a
tombstone outranks both, whatever its own.

Restarting from now in every case failed `test_content_expires_by_group_time_whatever_the_wall_clocks_show`: an outcome that was
delivered just before a power loss is only proposed on disk, and was kept for as long as nobody read it.

**Tests.** `tests/request_log/test_late_decisions.py`. `test_outcome_that_stays_proposed_until_the_horizon_passes_it_is_erased` asserted
the bug. Its successor expects the outcome, and then the same erasure.

**Cost.** About 20 bytes for each stored answer. An answer that was delivered in the last 0.1 s before an outage can be kept for its
whole retention after it. A proposal that format 4 stored keeps its expiry.

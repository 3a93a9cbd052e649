# A raised retention or a wrong clock let an old disk revive erased requests

**Found by** an independent tester (a model). After an upgrade from 0.5.0 that raised `retention_s`, a disk from 4 hours earlier brought back
40 of 40 deleted and expired requests. So did a wall clock that was 4 hours behind. The [fix for rollbacks](rollback-to-format-4.md) had caused it.

**Cause.** A row counted as too recent for a dropped tombstone by the returning node's own `retention_s` and clock.

**Fix.** The bound is the group's time minus its horizon, and the clock is the latest among the entry nodes: see [the rule](../old-disk-evidence.md).
The import of formats 1 to 3 had the same comparison. There, a row that only lost or drained stores have is now erased at any age, if an
active store had recorded it and no store is silent.

**What remains.** A store of formats 1 to 3 that the old roster still lists as active, such as a backup that is restored just before
its first upgrade, is judged by the new `retention_s`. Those formats saved no retention, and the other holders could be the old disks.

**Tests.** `test_old_disk_revives_nothing_with_a_raised_retention_or_a_late_clock` and
`test_lost_store_of_format_3_revives_no_request_that_a_shorter_retention_has_erased`.

**Cost.** An entry node whose clock is hours ahead makes a second upgrade withhold the requests of a rollback.

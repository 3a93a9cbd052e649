# An old disk's tombstone erased a later request with its key

**Found by** an independent tester (a model). Keys were used again 4 hours after their answers had expired. After the upgrade from 0.5.0,
one old disk erased 20 of 20 new answers. The [fix for rollbacks](rollback-to-format-4.md) had caused it.

**Cause.** Requests of format 4 have no creation time, so the import took both for one request, and the tombstone won. It asked whether a
row may have been dropped only if the group had no value.

**Fix.** It always asks. Such a row changes no request with another nonce: see [the rule](../old-disk-evidence.md). That covers an unfinished second
run and a DELETE. Two twins: such a DELETE is not imported while another group may have the key, where it would erase the
new request as a duplicate. And a DELETE of format 2 or 3 spares a request that was created over 7 days later, when its tombstone had ended.

**Tests.** `test_tombstone_on_an_old_disk_spares_a_reused_key` and `test_delete_of_format_3_spares_a_request_that_reused_its_key`.

**Cost.** One read in the shard's groups for each such DELETE. If two histories of format 4 accepted one key separately, a DELETE
from below the horizon no longer erases the other side's request.

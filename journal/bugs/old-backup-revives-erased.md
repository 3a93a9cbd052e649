# One backup from before the upgrade revived erased requests

**Found by** an independent tester (a model). One node of three was restored from an 8 days old copy of 0.4.3, after the import. 40 of 40 deleted
and expired requests returned. The [fix for restores around the import](restore-around-import.md) had caused it.

**Cause.** That fix assumed that a restored row had been imported once. A request that ended between the backup and the upgrade never was.

**Fix.** The import first reads the register, so that a restore has closed the group. Finished stores are ignored only if the group may have lost
registers: it is closed, and has lost a majority of its disks or several stores were restored. If it is open and one store was restored,
the row is erased at any age. See [the rule](../old-disk-evidence.md).

**Test.** `test_one_backup_of_format_3_revives_no_request_that_ended_before_the_upgrade`.

**Cost.** One more read for each restored row.

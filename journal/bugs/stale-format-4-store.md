# A stale store of format 4 ran deleted requests again

**Found by** an independent tester (a model). A process of 0.5.0 crashed, its running requests were deleted, and the upgrade came 3.4 hours
later. 7 to 9 of 10 ran again. The [fix for rollbacks](rollback-to-format-4.md) had caused it.

**Cause.** A row of format 4 has no creation time, so the import compared the segment's clock with the horizon. That clock had run on,
because the store was a member of its stale view.

**Fix.** An unknown running row of another lineage may have been dropped as soon as the group has a horizon. Its record's wall-clock age decides.

**Test.** `test_stale_store_of_format_4_does_not_run_a_deleted_request_again`.

**Cost.** An unfinished request of a rollback that is over `retention_s` + 1 hour old is withheld, and not imported.

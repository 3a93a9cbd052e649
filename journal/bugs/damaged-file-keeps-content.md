# Deleted content stayed in `requests.sqlite3.damaged-N`

**Found by** the project's own records, and reproduced by an independent tester (a model). After one zeroed page, or four
failed reads, the renamed file kept deleted and expired text for good, and `status` said Healthy.

**Cause.** Nothing read, reported or removed the file.

**Fix.** `DamagedFileCleaner` counts the files, also those of earlier releases, for `status` and the metric
`request_log_damaged_files`. It zeroes and deletes them once every group has all its members proven,
no group is in doubt, and no import waits.

That alone was wrong for a cluster whose stores all reset at their start: they have new ids and know no group, so nothing is
blocked or in doubt, and the only copies would go at once. The cleaner therefore also needs a group that is older than the
reset, or else waits for `retention_s`.

Erasing the file made the reset itself irreversible, and one zeroed page on each disk, even in the derived table `digests`, would have
cost every request. So `salvage_rows` now copies the groups and all reachable rows with a valid checksum into the new database. The store
is then in a state that view changes already handle: unproven, with lost rows. The cleaner does not wait for a writable store, because the
damaged file may be what fills the disk.

**Tests.** `test_damaged_page_on_every_disk_costs_no_intact_request`, `test_reset_keeps_the_rows_outside_a_damaged_page`,
`test_damaged_file_is_reported_until_the_groups_have_recovered` and
`test_damaged_files_with_the_only_copies_are_kept_for_the_retention`.

**Cost.** A reset takes as long as a copy of the log. One directory listing at the start, and one each second while a file exists. Erased content stays in the file for as long
as a group is incomplete or in doubt.

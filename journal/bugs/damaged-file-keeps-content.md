# Deleted content stayed in `requests.sqlite3.damaged-N`

**Found by** the project's own records, and reproduced by an independent tester (a model). After one zeroed page, or four
failed reads, the renamed file kept deleted and expired text for good, and `status` said Healthy.

**Cause.** Nothing read, reported or removed the file.

**Fix.** `DamagedFileCleaner` counts the files, also those of earlier releases, for `status` and the metric
`request_log_damaged_files`. It zeroes and deletes them once the store is writable, every group has all its members proven,
no group is in doubt, and no import waits.

That alone was wrong for a cluster whose stores all reset at their start: they have new ids and know no group, so nothing is
blocked or in doubt, and the only copies would go at once. The cleaner therefore also needs a group that is older than the
reset, or else waits for `retention_s`.

**Tests.** `test_damaged_file_is_reported_until_the_groups_have_recovered` and
`test_damaged_files_with_the_only_copies_are_kept_for_the_retention`.

**Cost.** One directory listing at the start, and one each second while a file exists. Erased content stays in the file for as long
as a group is incomplete or in doubt.

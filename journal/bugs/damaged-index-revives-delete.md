# A damaged index entry undid a DELETE

**Found by** an independent tester (a model). A proven store with a flipped bit in `registers_by_key` answered "absent".
Beside a member that had missed the writes, a deleted request was served, and a completed one got 404.

**Cause.** A lookup that finds nothing reads no checksum.

**Fix.** A second index confirms each absence, and each list of unfinished rows. See
[the design](../request-log-derived-structures.md). The tester's case now gets 503 until the third node returns.

**Twins.** The index of `groups` (a miss discarded the group's vote), the pages and the end of a segment, the list of
DELETEs, the groups that have rows, and the indexes of `metadata` and of formats 1 to 3. SQLite takes indexed columns from the
index, so a damaged entry also made an intact row fail its checksum, and the repair deleted it. The repair now finds the
damaged rows in the table itself.

**What failed.** Comparing only the row counts of a segment: the page's seek differs from the count's, and returned nothing.

**Tests.** `test_lost_entries_change_no_result` and `test_flipped_bit_changes_no_result`.

**Cost.** 34 bytes for each row, two more index writes, and one query for each batch with a miss.

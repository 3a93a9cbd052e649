# A fenced write ran after both members of its group rebooted

**Found by** an independent tester (a model). One member of two had a failed write. The retry [fenced](key-accepted-in-two-groups.md) the other
member, and ran in a new group. After both had rebooted, 15 of 100 keys ran again under their first ids.

**Cause.** The view change omitted the key, but its successor was closed. A store imports each unfinished row that a closed successor lacks,
because it cannot tell a fenced row from one that the voters missed.

**Fix.** Without a proven majority, the vote that accepts the successor lists the absences that outrank a voter's value, and each voter drops such
values. A fence's ballot proves that no lower one can be chosen, so this is safe whether or not that successor is chosen.

**Rejected.** Staging the absences reaches only the successor's members. A voter that leaves the group imports its rows too.

**Test.** `test_reboot_of_both_members_imports_no_fenced_write`, with and without the writer in the successor.

**Cost.** One more field in `Vote`. A store that was forgotten, and so did not vote, still imports its row.

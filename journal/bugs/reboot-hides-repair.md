# Every node passed `/health` while a reboot kept the groups from adding a replacement

**Found by** an independent tester (a model). One of three entry nodes was replaced, and another rebooted meanwhile. All three passed `/health`, and the
replacement had 0 of 100 requests, so a rolling replacement went on to the next node.

**Cause.** Members reported only if the node that started last was outside the group, and had started after a loss that they had
seen. The rebooted member was that node, and had seen no loss.

**Fix.** A member of a group that cannot change considers every writable store outside it. A store also counts as newer if
`choose_members` prefers it to a member, since the view would otherwise include it. That needs no memory, so it also holds after
a reboot of all members, and for a replacement that starts before the loss is detected.

**Test.** `test_member_reports_a_repair_if_a_reboot_keeps_its_group_from_adding_a_replacement`.

**Cost.** If a majority is lost during a scale-up, the members of the groups that had not changed yet fail `/health` until it returns or
is forgotten.

# Every node passed `/health` while a reboot kept the groups from adding a replacement

**Found by** an independent tester (a model). One of three entry nodes was replaced, and another rebooted meanwhile. All three passed `/health`, and the
replacement had 0 of 100 requests, so a rolling replacement went on to the next node.

**Cause.** Members reported only if the node that started last was outside the group, and had started after a loss that they had
seen. The rebooted member was that node, and had seen no loss.

**Fix.** A member of a group that cannot change considers every writable store outside it. A store also counts as newer if
`choose_members` prefers it to a member, since the view would otherwise include it. That needs no memory, so it also holds after
a reboot of all members, and for a replacement that starts before the loss is detected.

**Test.** `test_member_reports_a_repair_if_a_reboot_keeps_its_group_from_adding_a_replacement`.

**What failed.** Applied to every blocked group, that rule took the lone survivor of a lost majority out of service beside new nodes, although it
could accept prompts. It now needs a majority that answers, as after a reboot (`test_lone_survivor_passes_after_a_restart_beside_new_nodes`).

**Remains.** A survivor that restarts after the loss of a majority passes `/health`, although the new nodes have copied nothing. `status` reports it.

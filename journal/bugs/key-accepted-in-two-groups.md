# Two nodes that preferred different groups both accepted one idempotency key

**Found by** the project's own records. `verify` reported a key with two ids in `benchmarks/saturation.py`, on 16 starved cores with no fault.

**That report was false.** The stores showed that the second id was never recorded: its attempt had started during a write that then
failed, and no client got its tokens. The check counted every `attempt_started`. A node now logs `acceptance_failed`, which cancels its own
earlier attempts in the check. A later attempt, another node's, a takeover or an outcome still counts, and the last two did not before.

**The run did show a race.** Starved nodes had created 27 extra groups, and prompts waited for over 10 s between their search and their write. One node
prepared a key in its group, and waited for admission. The retry's node preferred another group, read the first, and found nothing. Both wrote.
That needs no partition, and affects a caller's own key too.

**Fix.** The search writes an absence to the shard's other groups, which overrides a waiting ballot and a write that only a minority has. A node
whose ballot was overridden searches again before it writes, and answers 503 if it finds the key.

An independent tester (a model) found the race at the same time, with 25 of 40 keys across one cut link. That script still failed: in a
group of two, one member's absence excluded a run, but fenced nothing. That member is now written to as well, which is safe because it is in every majority.

**Tests.** `tests/entry/test_concurrent_groups.py`: 14 of the race's 16 cases failed before.

**Cost.** While a shard has several open groups, as after a partition, a keyed prompt waits for one more round trip and two more fsyncs. A group
of which too few members answer cannot be fenced, so a best-effort key can still run twice there.

**Open.** If two entry nodes lose their link and each gets a new partner, each fences its own copy, and a key runs on both sides. Each
side is identical to a cluster of two that has lost one machine and got another. Letting only one fixed member exclude a key would refuse
half of all own keys after that ordinary fault, until `forget`. See `test_key_runs_once_if_two_separated_nodes_each_get_a_new_partner`.

**Starved members.** On 11 cores, one of three runs of that benchmark still failed `durability`, with 208 failed writes. Its logs were not kept. The
likely cause is a best-effort key that was accepted in a new group while its first group's members only lacked CPU time. Such a key now gets 503 while all
silent members are alive and report stalls. (At first, the stalls of any member sufficed, which refused prompts beside failed disks.) The cost is that these prompts wait for the stalls to end, also beside a broken link. See
`test_best_effort_key_does_not_run_twice_beside_members_that_are_only_starved`.

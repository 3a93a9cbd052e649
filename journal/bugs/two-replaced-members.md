# Two replaced members expired answers while all members were off

**Found by** an independent tester (a model). Two nodes were replaced in turn, and booted during an outage of the members. About half of 60
answers were erased early.

**Cause.** One copied the other's early tombstones while it was no member. The [cleanup](replaced-member-clock.md) ran only on former members.

**Fix.** It also runs on a store that was no member of the previous view.

**Test.** Only the tester's script on real processes; the suite has none for two nodes.

**Cost.** One index query on each non-member for each view.

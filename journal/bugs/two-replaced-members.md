# Two replaced members expired answers while all members were off

**Found by** an independent tester (a model). Two nodes were replaced in turn, and booted during an outage of the members. About half of 60
answers were erased early.

**Cause.** One copied the other's early tombstones while it was no member. The [cleanup](replaced-member-clock.md) ran only on former members.

**Fix.** It also runs on a store that was no member of the previous view.

**Test.** `test_clock_of_a_replaced_member_expires_no_answer_through_a_member_that_was_replaced_earlier`.

**Cost.** One index query on each non-member for each view.

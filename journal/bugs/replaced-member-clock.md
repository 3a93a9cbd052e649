# A replaced member's clock expired answers while all members were off

**Found by** an independent tester (a model).

**How it showed.** A crashed node was replaced, and booted while the other three were off. After their return, 35 of 60 answers
were 404 at about half their retention.

**Cause.** The store was a member of its outdated view, so its clock ran. It turned its rows into `expired` tombstones, and
handed them to the members.

**Fix.** A store that adopts a view that has its history, and for which it has not staged rows, deletes the `expired` tombstones that
are later than that view's time. The members have those requests. It would not suffice that members ignore such tombstones: the
store may become a member again, and would answer from its own.

A group that closes again before the store meets a member needed [another fix](closed-again-expires-answers.md). Letting the winner's
clock decide would serve an answer again after a real fork had answered 404 for it.

**Test.** `test_clock_of_a_replaced_member_expires_no_answer_while_the_members_are_off`.

**Cost.** One index query when a store that was a member adopts a view without staged rows.

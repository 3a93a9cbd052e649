# Open: a silent third member blocks a new group after one reboot

**Found by** an independent tester (a model). Three of five entry nodes were lost, the other two accepted 40 prompts, and one of them rebooted.
All 40 got 503, although both stores that have them ran. Finished answers also get 503 while one of the two is down. 0.5.0 answered them.

**Cause.** It is the cost of the [third member](loss-during-partition.md). The view is {A, B, W}. After B's reboot only A is proven, so
its change needs W.

**Why it has no fix in this protocol.** For the group to survive the loss of A, B and W must be able to continue without A. Suppose that they did,
confirmed a DELETE, and B was then restored from a backup. A and B see exactly what they see after a plain reboot. If they continue, one
old disk undoes that DELETE. The same holds if W only votes on views, and for a read from A alone.

**Rejected.**

- A closed successor from A and B: it gives that wrong answer until W returns.
- A lease, so that B and W wait before they exclude A: safety would depend on timing, and a slow reboot would still block.
- Undoing the third member. The old bug was worse: one loss among five nodes stopped unfinished requests until an operator ran `forget`.
  This one ends with the partition. If the three are gone for good, the older groups need the same `forget`.

**Test.** `test_group_of_two_survivors_answers_after_one_reboots` is expected to fail. It also checks that the group answers once W returns.

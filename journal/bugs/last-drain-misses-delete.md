# The last drain discarded the only tombstone

**Found by** the project's own records, and reproduced by an independent tester (a model). One node was down for a DELETE, and the two
others drained with exit code 0. After `forget` of those, the first served the deleted request.

**Cause.** The last store's drain waited only for content. It did not know that a stopped store lacked a tombstone.

**Fix.** `AbsentStores` lists the members that a group dropped while they were stopped, or stopping after a signal. The last store's
drain waits while it has the tombstone of a DELETE whose request had not expired when such a member stopped. That member's return, another
entry node, `forget` or the tombstone's end releases it. The list is saved, and a draining node sends it to its peers, since the last
node may never have met the stopped one.

The list is not part of the view, because every operation carries its views, and churn would add up to a kilobyte to each.

**Tests.** `tests/request_log/test_absent_members.py`. `test_lost_store_that_lacks_a_tombstone_serves_nothing_after_the_last_drain`
asserted that the drain does not wait. It now expects the wait and runs `forget`; its other assertions are unchanged.

**Cost.** The drain also waits if the stopped store had received the tombstone, which no other store can tell.

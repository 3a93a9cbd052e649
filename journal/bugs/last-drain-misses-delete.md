# The last drain discarded the only tombstone

**Found by** the project's own records, and reproduced by an independent tester (a model). One node was down for a DELETE, and the two
others drained with exit code 0. After `forget` of those, the first served the deleted request.

**Cause.** The last store's drain waited only for content. It did not know that a stopped store lacked a tombstone.

**Fix.** `AbsentStores` lists the members that a group dropped while they were stopped, or stopping after a signal. The last store's
drain waits while there is such a member, and it has the tombstone of a DELETE whose request would not have expired yet. That member's return, another
entry node, `forget` or the expiry releases it. The list is saved, and a draining node sends it to its peers, since the last
node may never have met the stopped one.

The first version waited for as long as the tombstone lasts, up to three hours, and also for a member that an empty store had replaced at
its address. That closes more of the gap, but breaks the released rule that the last drain ends once the requests have expired, on which
two earlier regression cases rely. So a disk that returns later than that, followed by `forget` of the drained nodes, still serves the
request: `test_store_that_returns_after_the_last_drain_and_the_expiry_serves_no_deleted_request` is an expected failure.

The list is not part of the view, because every operation carries its views, and churn would add up to a kilobyte to each.

**Tests.** `tests/request_log/test_absent_members.py`.

**Cost.** The drain also waits if the stopped store had received the tombstone, which no other store can tell.

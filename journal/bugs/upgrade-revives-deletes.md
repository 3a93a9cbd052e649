# The upgrade from 0.4.3 revived deleted requests

**Found by** two independent testers (models), in two forms.

1. Two outdated stores started first, formed a quorum of their outdated roster, and imported 10 deleted requests. The
   tombstones of the later stores lost to the existing registers, and were deleted.
2. Two outdated stores came 4 hours late, after the imported tombstones had ended. 108 of 300 deleted requests returned.

**Fix.**

1. An old DELETE erases an imported register, whatever other stores are silent. A store also waits for its first contacts
   before it chooses the import groups.
2. Once the import group's horizon has passed the start of the import, a missing register proves nothing. A late row is then
   erased if one of its holders has finished its import, or if only drained stores have it. The horizon replaces the wall clock
   here, so a late node's clock cannot revive anything.

**Rejected.** Holding the horizon while a store is pending is exact, but keeps every tombstone of the cluster, about 800 MB a
day at 36 requests a second, for as long as one dead machine is not forgotten. It also misses drained stores, which are never pending.

**What remains.** In form 1, the requests are served until a current store starts. The two stores cannot tell this from
one missing machine of three, for which the import must not wait. In form 2, a request that only the two late stores ever
recorded, although it names a third holder, is erased: it looks exactly like a deleted one. It is over `retention_s` + 1 hour old.

**Tests.** `test_delete_wins_although_two_outdated_stores_import_first`,
`test_two_late_stores_do_not_revive_a_request_whose_tombstone_is_gone` and
`test_retired_stores_do_not_revive_a_request_that_ended_long_before_the_upgrade`.

**Cost.** One more round trip for each DELETE that comes late.

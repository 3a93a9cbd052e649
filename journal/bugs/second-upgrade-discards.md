# A second upgrade erased what was accepted after a rollback

**Found by** an independent tester (a model). One format 4 directory survived a rollback. At the second upgrade, 30 of 30
answers that 0.4.3 had accepted meanwhile were deleted from every disk.

**Cause.** The roster's `finished_stores` only grew, and a store that found itself there discarded its old rows unread.

**Fix.** The discard is gone. A store with old rows publishes a *claim*, which makes it pending again, and imports its rows
like any late store. Finishing or `forget` closes the claims known at that time, and a store that still has rows claims again.
So a forgotten store that returns no longer loses its requests either.

The discard had kept a restored backup from reviving deleted requests. The rule for late stores does that now: see
[upgrade-revives-deletes.md](upgrade-revives-deletes.md). It must not count a store that finished before the request was
created, so the roster saves each store's finish time.

**Rejected.** Binding "finished" to the last change number: a rolled-back directory and an older backup both differ from it.
The time of the migration as the store's version: a clock that is behind would hide the second upgrade.

**Tests.** `test_second_upgrade_*` and `test_forgotten_stores_that_return_import_their_rows` in
`tests/request_log/test_upgrade_order.py`.

**Cost.** Four more fields in the saved roster, which older rosters lack and default. A restored pre-upgrade backup imports
row by row instead of discarding pages.

# The upgrade from formats 1 and 2 turned a completed answer into a failure

**Found by** an independent tester (a model). Three nodes got SIGTERM in turn, and the last one completed a request alone.
It started late after the upgrade. The others imported the request as unfinished, and it failed for good with 0 of 500 tokens.

**Cause.** The import assumed that every write took two fsyncs, and excused any one store. Before format 3, one holder
could record and report an outcome alone.

**What failed.** The first fix derived the last store from the merged roster, as the only active one. Its simulation passed, and the
real run still failed: in the directories of both releases, the two early nodes had saved no roster at all, and the last one's listed two
active stores. Nothing on the early disks tells that the third store was the last.

**Fix.** An unfinished request of format 1 or 2 waits for each of its holders, or for `forget`. Three rules cover the rest:

- The only active store of the merged roster is never excused, and drained stores cannot outvote active ones.
- A late store's outcome ends a register that is still running. The old rows used to be deleted as soon as any register existed.
- A store that is forgotten or emptied still counts as missing: see [import-excuses-two-stores.md](import-excuses-two-stores.md).

**Tests.** `test_unfinished_request_waits_for_a_holder_that_could_end_it_alone` and its neighbours in
`tests/request_log/test_upgrade_order.py`.

**Cost.** Those requests get 503 while one holder is missing. Answers, and format 3's unfinished requests, do not wait.

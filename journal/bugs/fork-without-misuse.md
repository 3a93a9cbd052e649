# The log forked after a restore, or after `forget` of destroyed nodes

**Found by** an independent tester (a model).

**How it showed.** Four nodes were restored from backups that straddled a view change: 68 to 100% of the requests got 503
on every node, for good. So did 16 to 20% after `forget` of two destroyed nodes, when an outdated survivor had returned
before the current one. The printed remedy named every node as a side to empty. A node that joined during a fork still
reported it after the remedy.

**Cause.** Restored members have forgotten their votes, so they choose a sibling of a view that another disk has. Two
siblings were rivals, and only emptying one side ended that. A node removed a rival only when that rival's sender sent
another view.

**Fix.** One total order of views replaces ancestors and rivals, so all stores agree on a winner without an operator, and
the others import their rows. The fork's 503, its status problem and its remedy are deleted. Stores that forked under
format 4 merge too. [request-log-merge.md](../request-log-merge.md) has the design, and the alternatives that failed.

**Test.** `test_forked_stores_of_format_4_open_with_all_their_requests`,
`test_store_keeps_its_rows_and_its_drain_waits_until_they_are_imported`, and `test_random_disasters.py`.

**Cost.** Each reboot of a group's majority closes the group, so its shard has one more until that one retires. The
limit is eight. A prompt with an `Idempotency-Key` reads each of them.

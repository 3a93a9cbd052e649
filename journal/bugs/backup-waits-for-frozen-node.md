# `backup` waited for ever for a frozen node

**Found by** an independent tester (a model).

**Cause.** The request for a copy had no timeout, because a large copy takes any time.

**Fix.** The command fails once the copy's size and modification time have stood still for 60 of its own one-second checks. A
heartbeat from the node was rejected: a running 0.5.0 sends none, and a live event loop does not show that its disk works.

**Test.** `request_log/test_backup_timeout.py`.

**Cost.** A backup fails if the node's disk thread spends over 60 s on a repair first.

**Not changed.** The node writes the copy on its disk thread, so a destination that hangs makes the store unwritable. The manual
demands a local disk.

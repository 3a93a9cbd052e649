# With no fault, long prompts over slow links failed with `entry_unreachable`

**Found by** an independent tester (a model): 10 of 198 prompts of 300 KB over links of 5 Mbit/s.

**Cause.** An upload delays its own node's probe, so the client suspected that node and aborted the upload. That freed the link, so the
node looked better than the next one, and the same happened there. After the last node, the call failed.

**Fix.** `EntryPool.try_entries` gives each suspected node that has recovered a second attempt, which only a failed probe aborts. It
covers resumes and other calls too, and probably the `UnreachableError` after 3.4 s that the project's own records list.

**Rejected.** Acknowledged bytes as a sign of life: the kernel of a frozen process acknowledges megabytes.

**Test.** `tests/client/test_slow_uploads.py`.

**Cost.** Such a prompt first loses about 0.3 s on each node. A node that freezes during a second attempt is left after 3 s instead of 0.2.

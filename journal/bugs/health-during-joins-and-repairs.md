# `/health` passed before a node had joined, and during repairs

**Found by** an independent tester (a model). Over links of 200 to 400 ms, a rolling replacement that waited for `/health` left all
100 requests on the discarded disks. Removing two of four nodes by the manual made half of the requests unavailable.

**Cause.** A new node counted as joined if no group could add it yet, which is also so while the second member has not answered. The
guard for that ended after 2 s, and the result was kept for good. Nothing reported a repair by nodes that had joined earlier.

**Fix.** `ReadinessMonitor` has both rules.

- A node has not joined while a peer that membership reports as alive has not answered, for up to 10 s after its last progress.
- A repair is pending while some group can change to a view that survives more losses than its present one still does. The entry node
  that started last then fails `/health` with `request_log_repairing`, and `status` reports the same condition.

Letting each node that copies fail would empty a load balancer: after the loss of one of four nodes, all three copy. Choosing one of
those that still copy moves the signal from node to node, and an operator who polls them in turn can miss it. The last one to start is the
same throughout, and is the one for which a rolling update waits. The proxy and the Python client treat it as healthy, because they would
otherwise move its streams.

A second tester cut off two of five nodes during a rolling replacement. The groups had no majority, so no repair was possible, every node
passed, and the replacement went on. Now the members that saw that loss fail while the newest node is no member. The newest node itself
keeps passing, because operators wait for it before they run `forget`, so a procedure must check every node.

**Tests.** `tests/request_log/test_readiness.py`.

**Cost.** A load balancer has one node fewer during a repair, and until it can end if the new member's disk is too small. A node that
starts beside an unreachable entry node passes `/health` up to 10 s later. A silent loss is reported only once it has been detected.

**Later.** That rule first took three of four survivors of a site's loss out of service, because the last node to start was no replacement.
It now needs a node that appeared after the loss: `test_survivors_of_a_lost_majority_pass_while_no_replacement_has_started`.

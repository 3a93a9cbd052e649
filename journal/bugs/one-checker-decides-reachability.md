# One peer's failed check made a node unreachable for good

**Found by** an independent tester (a model).

**Symptom.** One router that dropped new connections for 25 s made all entry nodes unreachable. Behind a router without
hairpinning, a rolling restart did the same to the stages. Spares went unused.

**Cause.** One checker confirmed its own failure, the failure never expired, and nodes that had given up their ports
could not check each other. A joining node took the verdict of a seed behind its own router.

**Fix.** Another peer confirms a failure. If it succeeds, only the first checker changes its route: it opens circuits on
its link, and tests the port again at each use. Verdicts expire after 30 s. Any peer may check an address that is public
or has worked before. A checker behind the same router declines. Such neighbours dial each other's private addresses for
probes, and relay if no other node can.

**Tests.** `tests/networks/test_route_recovery.py`, and `test_convergence.py` beside it.

**Cost.** A peer that alone cannot dial a node waits for one connection timeout (6 s) and a check whenever the two have
no link. Before, that node moved to relays once, for all peers. That slowed recoveries, so
[stages do so again](site-filter-keeps-stages-direct.md).

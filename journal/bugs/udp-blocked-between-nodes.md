# Nodes that UDP did not connect declared each other dead

**Found by** an independent tester (a model).

**Symptom.** With UDP dropped between two sites, the cluster split for good. A stage without outbound UDP was declared
dead, and never returned.

**Cause.** One datagram from any peer selected UDP for all peers, in both directions. No dead peer or seed was dialed by
TCP.

**Fix.** A probe that finds the port open and gets no ack starts a fallback for that peer: each datagram also takes a
direct link, until an ack arrives by UDP. About one node in each round dials a dead peer and a silent seed. See
[pair-routes](../pair-routes.md).

**What failed.** The link's traffic kept a node without any UDP from counting as isolated, so it never moved to relays.
The router now tracks UDP's silence by itself.

**Tests.** `tests/networks/test_route_recovery.py`, and `test_convergence.py` beside it.

**Cost.** No timeout of a probe changed. A frozen node gets a connection attempt from each node whose probe fails. A
starved node makes at most one such attempt in 30 s. Between filtered sites, a node opens up to one connection per
second.

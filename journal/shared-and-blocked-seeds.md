# Joins through a shared seed name, or beside a seed without TCP

**Found by.** An independent tester (a model).

**Symptom.** With one DNS name for two entry nodes, the cluster stayed split. With TCP blocked to the nearest seed,
joins took 20 to 45 s.

**Cause.** Only the first ack of a ping counted, which was the node's own or the nearest seed's, and the exchange then
dialed any address of the name. A near seed took every turn for an exchange. Pings also went only to a name's first four
addresses, and a node's own ack confirmed its view for the whole name.

**Fix.** Every ack to a seed counts, and the exchange dials its sender's advertised address. The four addresses are
random. A node's own ack confirms a name only if no other node has answered to it. Each peer has one exchange at a time,
and a retry after a failure delays no other.

**Tests.** tests/membership/test_discovery.py.

**Cost.** In a node's first 0.5 s, a lookup of an unknown request may wait that long if a seed name leads to the node
itself.

# Restarted relays did not rejoin, and relays that dropped large packets were kept

**Found by** an independent tester (a model).

**Symptom.** With entry nodes behind NAT and replaced seeds, a rolling restart of the relays ended the cluster, and
`status` advised an empty `--seeds`. Stages never left relays whose path dropped packets above 1,400 bytes.

**Cause.** Only entry nodes that accept connections became learned seeds. Only a failed dial made a node choose another
relay.

**Fix.** Relay nodes are learned too, and so are stages that relay while no entry node accepts connections. A node sends
a padded ping to each of its own relays every 5 s. If TCP gives up the connection before the answer, the relay comes
last until it answers one.

**Tests.** `tests/networks/test_route_recovery.py`, and `test_convergence.py` beside it.

**Cost.** 3.7 kB/s in each direction for a node that uses relays.

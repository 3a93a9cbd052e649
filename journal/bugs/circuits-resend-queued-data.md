# Circuits resent data that was only queued

**Found by** an independent tester (a model).

**Symptom.** Behind NAT with uplinks of 5 Mbit/s, a prompt of 75 tokens ended with `stage_unavailable`. A stage sent up
to 99 MiB.

**Cause.** 0.5 s plus a round trip without an ack, or a late pong, counted as the loss of the whole window. Twin: one
closed bulk connection resent the segments of all connections of its link.

**Fix.** A segment's timeouts do not run while the socket's queue before it shrinks (`TIOCOUTQ`). A timeout resends only
the oldest segments. The receiver reports whether the copy or the original came first, and each confirmed loss releases
four more segments. A closed connection resends only its own.

**What failed.** Without the socket's queue, 24 circuits on one uplink still sent 82% more than their data, because each
resent its oldest segment several times. Loss reports by the relay alone were not built: they miss a path that drops
only large packets.

**Tests.** `tests/networks/test_route_recovery.py`, and `test_convergence.py` beside it. On real processes, six runs
sent 27 to 35 MiB with longest pauses of 15 to 31 s. Direct connections sent 24 MiB, with 17 and 19 s.

**Cost.** After a relay's silent loss, a full window needs about three more round trips. A circuit whose link delivers
other circuits' data, and whose peer is alive, times out after 60 s instead of 10 s. Only Linux reports the socket's
queue.

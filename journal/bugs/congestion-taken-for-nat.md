# Congestion and busy CPUs were taken for a closed port

**Found by** an independent tester (a model).

**Symptom.** On an open network, 34 nodes logged `advertise_unreachable` after a site's loss, and 41 of 488 on starved
cores with no fault. They then used relays, which added load.

**Cause.** A check failed after 1.5 s plus two old round trips, with one port check, or after a handshake of 6 s with a
busy process.

**Fix.** The checker's link is the control. A silent port counts after six attempts, 1.5 s and two further round trips
on the link. A slow handshake counts only after eight such round trips, and never against an open port that has worked
before. Other results are discarded.

**Test.** `test_congestion_is_not_taken_for_a_closed_port` in `tests/networks/test_convergence.py`.

**Cost.** Five more SYNs for each check of a closed port. If a port that has worked stays open but no longer leads to
the node, and gives no answer, the node keeps its route. The planner's test of blocked links still replaces it.

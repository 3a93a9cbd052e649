# Keeping a request at its site

With three sites 70 ms apart, 35% of the attempts ran at their entry node's site, and both KV copies were remote. The loss of
one site then moved 40 streams of the other two (`benchmarks/mass_faults.py site-loss --sites 3`, 12 pipelines, seed 1).

## Routing

| Option | Why not |
|---|---|
| Only local pipelines while one is usable | A busy site would queue for 10 s, and then refuse, beside idle sites. |
| Add the round trip to the cost | 70 ms is under 2% of a route's cost at 15 streams, so noise would still decide. |
| **Double a remote pipeline's cost** | Chosen. |

The cost of a further stream doubles when a pipeline becomes saturated. So a site fills its own pipelines before it uses idle remote
ones, and under equal load it stays local. The factor equals the one at which streams move, so no move undoes the choice.

At peak, with full queues, 92% of the attempts were local, and the site's loss moved 7 of the other sites' streams. Tokens/s were 1,574
against 1,595, and the median first token 9.0 against 8.7 s, which is within the differences between seeds. The lost site's clients had a token
0.45 s after they noticed, against 0.53 s. So that target was already met in the simulator, and the gain is the isolation.

A remote pipeline that holds most of the prompt costs nothing extra while the site has no copy. The estimate of a fetch uses the
ring's own links, and would otherwise pull a long conversation over the long link at each turn.

## Copies

The first copy is remote, because a conversation keeps it between turns, and it must survive the site. The others are near,
so a failover stays at the site and only one copy crosses the long link. A request that has overflowed keeps its first copy at its
entry node's site.

## Placement

The planner already assembled pipelines within sites. But for 0.5 s after a death no survivor changes its stage index, and in that time
it combined the survivors of different sites. In 360 plans for three sites of 48 to 51 nodes, where 16 nodes died or joined at each step:

| | Pipelines across sites beyond the minimum, after the repair | Later regroupings | Their moves |
|---|---|---|---|
| Before | 512 | 431 | 2,141 |
| None formed until the deaths pause | 212 | 173 | 1,034 |

Both reach the minimum in the end. A join also leaves such a pipeline for the later regrouping. The price is 0.5 s for a vacancy that only a
remote spare can fill.

## Clients

A client uses the entry nodes whose shortest probe is within 25% and 20 ms of the nearest. It needs three samples, because the first has
the handshakes and any may have a stall, which would send all requests to the least busy node. The time of a TCP handshake would
exclude stalls, but a local tunnel or proxy hides the distance from it.

After a site's loss, its other entry nodes still count as healthy and nearest. So a node whose probe is overdue comes last.

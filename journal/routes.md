# Routes: how a node finds out how it is reached

## Problem

A node needed one port number for TCP and UDP that every peer could reach. Of 14 networks built from namespaces to resemble
rented machines, 7 formed no pipeline, and the stage said `ok` on `/health` meanwhile. Its only check, a connection to its
own advertised address, failed behind every router without hairpinning, whether or not peers could reach it.

## Decisions

**Routing lives in membership, and addresses a peer by its node id.** The alternative was a list of routes inside each
`Address`. Containers in different networks all have `172.17.0.2:7000`, relays change while a node runs, and the request
log needs one stable address, so the routes are a field of the member record. `Router` has the operations of `Network`, and
is built on it, so the simulator runs it unchanged. The actor layer changed in three places.

**No library.** None was built or timed; this is from their designs. py-libp2p and iroh own their sockets and event loops,
so they cannot run on the simulator's network. QUIC (aioquic) has streams and migration, but needs UDP, whose absence is
the problem, and would encrypt each 1,200 bytes in Python. TURN relays do not survive their own failure. The circuits reuse
this project's frame codec and `cryptography`'s X25519.

**A peer checks the address, and a node starts optimistic.** A reachable node joins as before, by UDP, and is checked
afterwards, at the cost of two handshakes (2 ms each). It gives up a route only after two failed checks. A node that hears
no datagram for 0.45 s dials its seeds, and joins only once it has a verdict.

- The check is an authenticated connection. A bare port check can succeed at another container with the same address.
- The datagram comes from another source port. A router admits the replies of a seed that the node has pinged, so the
  usual port makes an outbound-only node appear reachable.

**Every member links to every relay in use, and the relays come from one small pool.** Dialing a relay on demand costs
three round trips inside a probe's timeout. Forwarding between relays needs links between all of them where none has UDP.
With free choice, 120 hidden nodes would use most of 120 reachable ones. In the simulator, with 120 of 240 nodes hidden at
200 to 400 ms, the pool had 15 relays with 7 to 23 users each, and the median node had 15 links. The start raised no
suspicion. The silent loss of the three busiest relays at once raised 8, and no false death.

## What failed

- Joining before the verdict. The seed answered a UDP ping on the link, so hidden nodes joined with the record of a
  reachable one. They suspected their seeds and sent probes to themselves, and the first plan came after 19.5 s
  instead of 6.4 s.
- Discarding the verdict when isolated. Two isolated nodes did so before every ping, and ignored each answer for ever.
- Checking the address of the link. If the checker had dialed the link, at a seed address, it checked that one.
- Using any working link's address for new connections. A seed address may be a load balancer, and the wrong recipient
  there would count as proof of a death.
- One backoff for all dials of a node. Its unreachable private address then delayed the link to it as a relay, and
  excluded it as a checker. One seed of four showed that.
- Any linked peer as a checker. Once their checkers had died, two nodes of one private network confirmed each other's
  addresses, gave up their relays, and never rejoined.
- Distance classes of 100 ms. Links of 200 to 400 ms straddle a boundary, so nodes changed relays two to four times at the
  start and crowded on one. A relay is now distant only relative to the nearest.

## Placement

Exchanges that each save a relayed hop left up to 2 in a pipeline when 240 of 480 nodes were hidden, because two alternating
runs in opposite phases need several exchanges. Exchanges that cost nothing and move a hidden node to an even index now
count too, and three random fleets of that size have none. Exchanges stay within a latency group: alternating a distant
node with near ones would slow two pipelines instead of one.

## Cost where everything is reachable

`benchmarks/transport.py`, alternating with release 0.4.3 on one core, in microseconds of CPU for both ends:

| | 0.4.3 | With routes |
|---|---|---|
| 64 B frame | 7, 8, 7 | 7, 7, 7 |
| 64 KiB frame | 29, 30, 29 | 30, 30, 30 |
| Connection | 1,974, 1,957, 1,944 | 1,951, 2,072, 1,943 |

`stagewire chaos --faults none --pipelines 2 --streams 30 --prompt-tokens 50 --output-tokens 40` on 4 cores, alternating:

| | 0.4.3 | Before 11238e1 | At 0aeff6d |
|---|---|---|---|
| Tokens/s | 351, 374, 361 | 370, 364, 375 | 386, 377, 374 |
| CPU per hop, microseconds | 333, 339, 325 | 295, 346, 313 | 291, 338, 314 |

## A router's new address

`gateway_host` was set once, so `status` and the planner kept a router's old address. It now changes once no relay sees the
old one. Following the latest link instead would flap behind a router with two addresses.

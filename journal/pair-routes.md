# Routes for a pair of nodes

## Problem

A node had one verdict for all peers, but filters lie between two sites, or in one direction.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| A node gives up UDP or its port as soon as any peer fails | One faulty peer moves every entry node to relays. With two sites, both ends give up, and then each failure is explained by the other's record, so they flap. |
| Publish a verdict for each pair | The record grows with the cluster. |
| Each node keeps its own verdict for a peer, and tests it with each use | No gossip, and a mistake costs one connection. Chosen. |

The member record still describes a node that nobody reaches, because two relays cost less than a link to each peer.

A verdict for each pair was too slow for the TCP ports of stages: each recovery creates new pairs, and each pair's first
timeout (6 s) outlasts an epoch's lease. So a stage uses the first option for TCP while an entry node or a relay can relay
for it. See [the bug](bugs/site-filter-keeps-stages-direct.md).

## When to dial

A missing ack with an open port is also what a starved process looks like, and handshakes starve it further. So a probe
dials only after its network timeout, and once in 30 s if either node has published a stall. A node that has had an ack
by link in the last 30 s dials as soon as the direct ping fails. Otherwise, at a round trip of 300 ms, each first probe
across the filter would end in a suspicion. In the simulator, two sites of 50 nodes at 300 ms lose UDP between them with
no death, and raise no suspicion after the first 30 s.

## Not done

Two nodes that both accept connections, with TCP blocked between them in both directions, still use no relay. Each would
have to keep links to relays that it does not otherwise need, and the planner's replacement of blocked links assumes that
such a hop fails. `test_two_reachable_nodes_without_tcp_between_them_use_a_relay` is the strict xfail.

# Real faults on one machine

## Problem

A silent loss, a partition and a slow link cannot be made with signals: the kernel of a stopped process still acknowledges
TCP, and that of a killed one sends a reset. The test kernel has no netem. Runs must be concurrent, must not touch the
machine's firewall, and must leave nothing behind after SIGKILL.

## Choices

The alternatives were rejected by reasoning, and not built.

| Need | Chosen | Alternative |
|---|---|---|
| Hosts | Unnamed namespaces held by file descriptors, which the kernel frees with the last process | `ip netns add` leaves its mounts after SIGKILL |
| Topology | A router namespace with a point-to-point link to each host, and one nftables table for each fault | On a bridge, neighbour entries grow with the square of the host count |
| Delay | Marked packets are routed through a TUN device to a relay process. Other traffic stays in the kernel | VDE's wirefilter needs two more packages, and two processes for each host |
| No orphans | One process group, whose leader kills it when a pipe from the parent closes | `PR_SET_PDEATHSIG` is Linux only, and fires when the starting thread ends |
| Ports | Below the ephemeral range, reserved by a bound socket that never listens | A port that was only probed can be taken while hundreds of nodes start |

## Measurements

One run on a shared 32-core machine with a load average near 100: 500 processes (60 pipelines, 12 spares, 8 entry nodes)
were spawned in 3.7 s, all listened after 14.4 s, and every entry node saw 60 ready pipelines after 19.2 s. Their RSS summed
to 33 GiB. Stopping took 1.9 s, and left no child.

## Wrong guesses

- Packets to an isolated host were first dropped as they left the router. A sender in the router's own namespace then got
  `EPERM` for UDP, which is not silence. They are now dropped as they arrive at the host.
- The demo first waited for the replacement in a worker thread of its event loop. A node's failure then printed a long
  traceback after the one-line error. The cluster is now driven from the main thread.

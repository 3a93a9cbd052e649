# Circuits: connections that outlive their relay

## Problem

Two nodes without an inbound port need a relay, and its loss may pause their streams for at most 1 s plus two round trips.

## Options

| Option | After a relay's loss |
|---|---|
| Splice two TCP connections, with TLS through them | Six round trips of handshakes, then a new epoch and a replay. Not built. |
| Multiplex on standing links, and report a loss | A new epoch and a replay of every stream. Not built. |
| Number the segments, and retransmit through the other relay | The layers above see a delay. Chosen. |

The third needs no state in the relay, which may therefore drop what exceeds its buffers. It also makes a direct link just
another path: a circuit starts through a relay, both ends dial, and it moves if either succeeds. No message asks for a
connection reversal.

Each node pings the links that carry data five times a second. A timeout in each circuit alone would let the hops of a
pipeline discover a silent relay one after another, as the token reaches them.

## What failed

- **One bulk connection for each link.** It undid the striping of prompts over several connections. With half of the
  stages hidden and relays failing, a first token took up to 57 s, and `verify` failed. Each circuit now gets its own, up to 16.
- **Retransmitting at each "no route" report.** If the other relay was silent, the same one was chosen again, and each
  retransmission caused the next report. Six of 40 simulator seeds hit that livelock.
- **Cold standby connections.** A relay sends to the end that dialed, whose receive window started at 64 KiB. 400 KB took
  1.07 s at a round trip of 300 ms, against 0.15 s in the other direction. The circuit then timed out, and moved to the next
  cold connection. Raising the window after `connect` gave 0.75 s, and before it 0.16 s. That alone cut the worst pause
  after a silent loss from 1.84 s to 1.00 s, and the timeouts of a run from over 30 to 0.
- **An immediate answer to a port check.** The relays' report of a reset arrives a round trip later, so a killed stage was
  declared dead after 7.8 s, as if it were frozen. The check now waits for that report.
- Five of 60 further seeds never became ready. Each limited payloads to under 30 kB/s, for activations of 16 bytes, and in a
  circuit the heartbeats are payloads too. All five pass without that limit, so the seeds on rented networks now omit it.
- A wrong guess: pauses of 1.5 s with no fault looked like packet loss. The window of that measurement included the token
  that the next fault delayed.

## Measurements

All on 4 cores or fewer of a shared machine.

`benchmarks/relay_load.py`, one run, two stages with no compute delay and 64 KiB activations, on loopback:

| Route | Prefill, positions/s | Decode, tokens/s | Busiest relaying node in prefill |
|---|---|---|---|
| Direct | 10,210 | 2,392 | |
| Circuit on a direct link | 6,506 | 1,830 | |
| Through a relay node | 5,205 | 1,082 | 31% of a core |
| Through an entry node | 1,001 | 915 | 19% of a core, with its own work (13% when direct) |

The p99 of `/health` at the entry nodes stayed between 4 and 10 ms in every case. The second row is from an earlier run, in
which the stages could dial each other.

`stagewire chaos --streams 8 --output-tokens 20`, with half of 26 stages at 200 to 400 ms and 0.5% loss, one run each:

| Stages | Faults | First token, p50 and maximum | `verify` |
|---|---|---|---|
| Reachable (0.4.3) | None | 8.6 s, 20 s | Passes |
| Hidden | None | 10.3 s, 25 s | Passes |
| Hidden, 3 relay nodes | 8 of relays | 8.0 s, 20 s | Passes |
| Hidden, stages relay | 8 of relays, each of which also breaks one of 3 pipelines | 36 s, 83 s | Passes |

With the default load and `--faults relay --seed 3`, there was no false death and no wrong token, but `verify` failed: a
prompt of 4,086 tokens waited 42 s for its first token. After 17 s of prefill it was moved to another pipeline with the
reason `rebalance`, and its prefill took 25 s more. That is not fixed. In the simulator such a move keeps the computed
blocks, but detection, new connections and the window's slow start add 11 s. The 25 s were not reproduced.

## A mapped port beside a hidden node, and a port that closes

Two nodes counted as behind one router only if both had mapped ports. So a node without an inbound port dialed its own router's public
port, which needs hairpinning, and in 3 of 4 runs their pipeline never wired. As a checker it also made the other give up a working port.
Its observed source address now identifies the router, and the verdicts of such neighbours are discarded.

`Router.connect` took an open link as proof that its address could be dialed. After a firewall began to drop new connections, the old link stayed
open, and no pipeline could rewire for 57 to over 120 s. A node now closes the links that it dialed to a peer that gives up its port.
With real routers in namespaces, the first case is ready in 3 s, and the second pauses for 1.6 s.

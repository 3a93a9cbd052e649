# Prefill order, window and striping

Partly superseded by [scheduler.md](scheduler.md).

## Problem

Stage 0 fed one chunk of each prompt in turn into a fixed 24 MiB window, and a sequence used one TCP connection. On links
of 520 activations/s every prompt was late, and a failover's last chunk waited 0.7 s behind the window. Behind a 300 ms
link one prompt needed 47 s, which broke the 30 s resume promise.

All figures are from a shared 32-core machine with a load average of 20 to 150, which inflates the tails.

## Striping

Chunks go round-robin over one connection for each 15 ms of latency, up to eight. Each stage restores their order.

| Case | One connection | Striped |
|---|---|---|
| `fault_gap.py distant-replacement --seed 3`, last stream resumed | 46.7 s | 23.7, 10.4, 27.0 s (three intermediate versions) |
| `data_path.py distant-stage`: 4,000 tokens, 200-400 ms, 0.5% loss | 48.7-54.2 s | 12.3-20.2 s |
| The same with a window that adapts | | 11.4-39.5 s |
| The same with that window and 16 connections | | 10.9-31.6 s |

So the window stays at its maximum when all eight are in use. They connect during the wiring handshake, because a chunk
on a connection that is still opening holds back all later ones.

## The window: three wrong versions

1. It accepted a longer ring time while the window was at its minimum. In a model of a FIFO link that measured its own
   queue, and settled at 144 positions instead of 50.
2. It used the idle ring time. On saturated CPUs, scheduling alone made a lap longer than the target, the window stayed
   at 48 positions, and a 4,077-token prompt waited 57 s. A collapse of the rate is worse than a longer gap, so the target
   now follows the live ring time. That gives up protection against a network queue which delays heartbeats too, and the
   unit tests' link model changed accordingly.
3. It took the number of connections from the live ring time as well. On a slow link, queueing then added connections,
   which added queueing.

`data_path.py slow-link` (400 Mbit/s, 15 decoding streams, 78 to 92 ms between tokens before the prompts):

| Version | Median gap | p99 gap | First token of 4,000 |
|---|---|---|---|
| 1 MiB chunks, fixed window (one run, quieter machine) | 114 ms | 171 ms | 6.6 s |
| Version 2, beside it | 94 ms | 146 ms | 6.7 s |
| Version 3 (two runs) | 158-164 ms | 312-330 ms | 7.8-8.6 s |
| Final window (three runs) | 105-125 ms | 186-225 ms | 6.4-6.7 s |
| 256 KiB chunks and a fixed window, beside it | 99-117 ms | 167-214 ms | 6.5-6.9 s |

The adaptive window shows no gain for decode here. It stays because it keeps the backlog where a resumed stream can
overtake it: under 0.15 s at 500 positions/s in the unit tests' model. That wait was not measured on real links.

## Order

Resumed streams go first, then the fewest remaining positions. The oldest attempt gets every fourth chunk. After 5 s it
gets three of four, except against a resumed stream. The gain of this order by itself was not measured.

The window's target and the queue of prompts changed later: see [backlog.md](backlog.md).

The prompts' share, and the window on links that bind: see [prompt-share.md](prompt-share.md).

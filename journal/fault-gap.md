# The fault gap

Command: `python benchmarks/fault_gap.py CASE --fault-count N --seed S`. One loaded cluster at a time ran on a 32-core
AMD EPYC virtual machine: 8 pipelines, 3 entry nodes, 120 `chat` streams. A stage fault comes every 4 s, and its
replacement starts 1 s later. A gap is the p99 of each touched stream's longest wait, the warm-up included. With about 100
streams that is nearly the maximum. In every run in the table, all accepted streams completed and matched the reference.

| Case | Target | Each run | Faults per run; seeds | Commit |
|---|---|---|---|---|
| `kill` | 300 ms | 222, 277, 214 ms | 8; 11-13 | 442ff4e |
| `kill`, contended host | 300 ms: missed | 406, 357, 319 ms | 8; 11-13 | b76f8ad |
| `kill`, [baseline](baseline.md) | | 10,820 and 9,011 ms | 8; 11-12 | 78ddc20 |
| `pause-and-silent-loss`: pause | 750 ms | 517, 540 ms | 10; 11-12 | b76f8ad |
| The same runs and streams: silent loss | 750 ms | 517, 550 ms | 10; 11-12 | b76f8ad |
| `drain` | 200 ms | 186 ms | 8; 1 | 12ca376 |
| `drain`, contended host | 200 ms: missed | 254, 342, 260 ms | 7; 11-13 | b76f8ad |
| `rolling` | 200 ms: missed | 256 ms, no error | 64; 11 | b76f8ad |
| `entry-kill` | 500 ms | 446, 420 ms | 10; 11-12 | b76f8ad |
| `long-context` | 1.5 times `kill` | 211 ms, at about half the streams | 8; 11 | b76f8ad |
| `large-kv` | 1.5 times `kill`: missed | 16.7 s | 4; 11 | b76f8ad |
| `distant-replacement` | 15 s: missed | 9.5 to 15.8 s | 1; 3 | 12ca376 |
| `regroup` | 20 s | 5 of 5 possible pipelines in 7.2 s | 7; 1 | 12ca376 |
| `two-sites` | no crossing | 8 of 8 local after 3.9 s | 0; 1 | 12ca376 |
| `hedge-cpu` | 2% | 0.01%, no hedge | 0; 11 | b76f8ad |
| `hedge-relay` | 2% | 1 hedge, but 9.4% repeated work | 0; 1 | 12ca376 |
| `overload` | 90% | 94.7%; only 429s; 58% of light users' requests accepted, 3% of the heavy user's | 1; 1 | 12ca376 |

`two-sites` and `distant-replacement` ran beside `hedge-relay`. Only `kill` ran on the baseline.

"Contended" means that the virtual CPUs waited for the host: 971 s over the three `kill` runs and 439 s over the three
`drain` runs, against at most 59 s for any other run, the baseline's too. Those `kill` runs also rejected 33 to 266 requests.
The `kill` series was therefore repeated once, with the same seeds (63 s of CPU wait in all). Its maxima were 229, 277 and
232 ms, at 996, 1,027 and 1,092 tokens/s, with 18 of 695 requests rejected. The p99 of the waits that span a recovery was
214 to 216 ms. Other waits had a p99 of 153 to 178 ms and a maximum of 282 ms. `drain` was not repeated.

## What changed

Single runs with seed 1, so only large differences count.

| Change | Before | After |
|---|---|---|
| Replays of at most 48 positions run first, and `PREFILL_RATIO` falls from 0.6 to 0.3: `kill` gap | 469 ms | 215 ms |
| Its price: median time to the first token | 528 ms | 765 ms |
| No move at a first token, which the copies trail by 50 ms: longest recovery wait in `drain` | 366 ms | 149 ms |
| A move fetches missing blocks from the draining pipeline: longest gap in `rolling` (seed 11 after) | 943 ms | 258 ms |

The 469 ms run had 48 s of CPU wait and the 215 ms run 2 s, which overstates that gain. A ratio of 0.18 kept ordinary
waits under 146 ms, with a median first token of 824 ms. It was not taken, because slow prefill endangers the 30 s resume
promise. For that reason resumed and overdue prompts keep 0.6. The prototype also gave 351 ms for 4 entry kills, 531 ms
for 3 pauses and 474 ms for 3 silent losses.

Skipping crowded standbys did less than guessed. In `rolling` on a busy machine it halved the moves off slow pipelines
(143, 141 against 68, 61), but the gap did not resolve (598, 432 against 426, 749 ms).

## Open

- **`large-kv` breaks the resume promise** in every run. Earlier gaps were 1.7 s (the prototype, 3 kills) and 24.8 s
  (12ca376, where a move onto a backlogged standby took 33 s; such moves now wait). The cluster makes only 98 to 147 tokens/s,
  and waits without recovery reach 1.3 s. Untested guesses: page faults slow prefill, and the KV budget evicts copies.
- **`hedge-relay` breaks it too.** Every pipeline is behind a relay, and 134 prompts were moved 447 times between
  backlogs. a51da41 limits those moves, and was not measured here.
- **`long-context` never holds 120 streams.** Admission accepted 147 requests and rejected 3,238, so a kill touched 7
  streams. On a busy machine, a prototype run broke the resume promise.
- **`rolling`** piles up to 48 streams on one pipeline, whose token time alone is then 250 ms.

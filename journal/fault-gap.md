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

## Failures of the first series

- `large-kv` broke the resume promise in every run, at 98 to 147 tokens/s. Earlier gaps were 1.7 s (the prototype, 3 kills)
  and 24.8 s (12ca376, where a move onto a backlogged standby took 33 s). The causes are in [large-kv.md](large-kv.md).
- `hedge-relay` broke it too. Every pipeline is behind a relay, and 134 prompts were moved 447 times between backlogs.
- `long-context` accepted 147 requests and rejected 3,238. On a busy machine, a prototype run broke the resume promise.
- `rolling` put up to 48 streams on one pipeline, whose token time alone was then 250 ms.

## Second series

Same machine type and schedule, with `--fault-count 7` and seeds 31, 32 and 33 in that order: 21 faults of each kind, or
192 in `rolling`. The commits were ec49d2b, 9ab7122 and fcde4ba, which have the same source. Their runs alternated with
the baseline's, and none was repeated. Every accepted stream completed on both, and the newer code broke no promise.

| Case | Target | Each run | Baseline (seed) |
|---|---|---|---|
| `kill` | 300 ms | 177, 180, 213 ms | 11,161, 12,772, 18,184 ms (31-33) |
| `kill`: tokens/s | | 1,159, 1,139, 1,182 | 796, 822, 826 |
| `pause-and-silent-loss`: pause | 750 ms | 531, 522, 568 ms | 19,612 ms (31) |
| The same runs: silent loss | 750 ms | 545, 517, 568 ms | 20,169 ms (31) |
| `drain` | 200 ms | 149, 150, 136 ms | 13,626 ms (32) |
| `rolling` | 200 ms | 173, 193, 181 ms; maximum 205 ms | 31,418 ms (32); `resume` broken |
| `entry-kill` | 500 ms | 429, 437, 421 ms | 39,963 ms (33); `resume` broken |
| `long-context` | 1.5 times the `kill` median, so 270 ms | 231, 224, 243 ms, at about half the streams | 69,869 ms (33); `resume` broken |
| `large-kv` | 270 ms: missed | 493, 403, 433 ms | not run |

`long-context` rejected 446, 417 and 442 requests and accepted 178, 180 and 180. The first `large-kv` run rejected 2. No
other run in this table rejected any.

The baseline's runs waited longer for the host's CPUs: 162 s in `pause-and-silent-loss`, and 41, 40 and 12 s in `kill`,
against 11, 12 and 3 s for `kill` and `drain` together. On the newer code, seed 31 had 55 s over `entry-kill` and `rolling`,
and 96 s over `pause-and-silent-loss`, `long-context` and `large-kv`. Its other groups had at most 16 s. Four earlier
`pause-and-silent-loss` runs exited before starting a cluster, because nftables was not installed.

These ran afterwards on 835e80f (the same source), without the baseline, and broke no promise. The last four rows are from
`python benchmarks/data_path.py chat long-prompt --seed S`. CPU wait was 12, 147 and 47 s over the runs of seeds 31, 32 and 33.

| Case | Target | Each run |
|---|---|---|
| `distant-replacement`, stage 7 (seed 31) | 15 s | 4.2 to 8.6 s |
| `hedge-relay` (seed 32) | 2% | 0.39% repeated work; 1 hedge and 5 moves |
| `regroup` (seed 33) | 20 s | No result: the series' time limit interrupted it 24 s after launch, start-up included |
| `chat`: slowest first token of 52, 36 and 51 | 1 s: missed | 3.9, 6.6, 2.5 s, at 1,351, 921 and 1,321 tokens/s |
| `chat`: p99 gap over the median | 2 | 1.63, 1.91, 1.51 |
| `long-prompt`: p99 gap | 152 ms | 123, 128, 124 ms |
| `long-prompt`: 8,000 / 16,000 / 32,000 tokens | linear | 3.3 / 6.2 / 11.0, 4.2 / 7.0 / 12.4, 3.4 / 6.1 / 10.4 s |

## Open

- **`large-kv` misses its target**, at 2.4 times the `kill` median. In all three runs the longest wait spanned no recovery,
  but recovery waits also reached 473, 378 and 347 ms. The cluster made 268 to 297 tokens/s.
- **`long-context` never decodes 120 streams.** Admission rejects 70 to 71% of the requests, so a kill touches 5 streams,
  against 11 in `kill`. The median first token takes 14 s.
- **`rolling` has little margin:** 7 ms in its worst run.
- **`chat`'s slowest first token** took 2.5 to 6.6 s, against 1.8 to 2.6 s at 22cef15 ([data-path.md](data-path.md)). That
  commit had a `PREFILL_RATIO` of 0.6. Alternating runs of 20 s gave 4.6, 4.1 and 3.6 s at 9e3c4b4, and 3.9 and 3.4 s at
  e3f2e27 for the last two seeds; its first run rejected a request and printed no figure. Medians were 542 to 596 ms,
  against 608 and 620.
- **`hedge-relay`** made 178 tokens/s, rejected 247 of 398 requests, and had waits of up to 1.8 s.
- **`distant-replacement`** passed once, on stage 7. The first series missed on stage 3; see
  [distant replacement](membership-bugs.md#a-replacement-behind-a-long-link).
- **`regroup`** took 7.2 s at 9e3c4b4, but its gap was 4.0 s, probably where a stream lost its standby too.
- `overload` gave 90.7% and `hedge-relay` 0.7% at 68eced0, one run each on a shared machine. `long-context` gave 369 ms
  there. `two-sites` and `hedge-cpu` have no result in the second series.

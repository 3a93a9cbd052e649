# Several tokens for each lap

A stream got one token for each lap of the ring. One relayed link cost it 200 to 400 ms a token, and a lone stream left
all stages but one idle. A pass of SmolLM2-1.7B with 6 rows costs only a fifth more than one with a single row, so guessed
tokens are nearly free to check. This entry covers the pipeline. [draft-model.md](draft-model.md) covers the model.

## The segment

The first header (f9009f6) had the token ids, a committed count and a segment number, so that several chunks of one
stream could be in flight. With one chunk, the ids suffice: a segment's first token is always the sampler's, so it commits
all earlier positions, and a duplicate starts below the committed count. A stream without drafts still sends one integer.

The stage's list of token ids holds only committed tokens, and drafts are kept beside it. A block key therefore cannot
cover a draft, whatever else goes wrong. Reading the cache only after a rewind, when it has no uncommitted row, was the
alternative. It would have delayed every block by one position more, and needed a second rule for laps without drafts.

## Several chunks in flight: not built

An event model replayed 14 greedy answers of SmolLM2-1.7B with suffix drafts. It favours continuous drafts: each stage has
its own machine, a rejected chunk costs nothing, and the best chunk size is chosen afterwards. Speedup over no drafts:

| Pipeline | Chat: one chunk; several | Code edits: one chunk; several |
|---|---|---|
| 4 stages | 1.05; 1.07 | 2.96; 3.39 |
| 8 stages | 1.05; 1.07 | 2.88; 3.47 |
| 4 stages and 300 ms | 1.10; 1.10 | 3.74; 3.94 |

The guess was that a slow link would gain most. It gains least: every wrong guess costs a whole lap in both designs, and
31 drafts already cover most runs between two wrong guesses. What remains is the length of those runs, which only a better
guess or a tree of guesses extends. The 15 to 20% for edits without delay would cost cancellation, a second ordering rule
and work on shared cores.

## Suffix drafts

A suffix tree or an n-gram table must process the whole prompt, on the event loop. One numpy scan for the last token needs
no index, and a match is then followed without a search. A lap costs 21 µs at 500 tokens and 180 µs at 110,000, of
Zipf-distributed ids. A million took 1.3 ms, so the search ends after the latest 262,144. Where no draft could pay, no
matcher is created.

Each stream counts how often matches of each length predicted the next token, whether or not they were sent. On the
traces above:

| Variant | Chat | Edits | Edits, 300 ms |
|---|---|---|---|
| **Prior `length / (length + 3)` with the weight of 4 predictions** | **1.053** | **2.96** | **3.74** |
| 1.5; 6 instead of 3 | 1.033; 1.052 | 2.94; 2.90 | 3.70; 3.63 |
| Only the prior | 1.043 | 2.90 | 3.72 |
| Among equal matches, the first after the previous match | 1.057 | 2.92 | 3.79 |

The constants hardly matter. The last variant was expected to help after a renamed variable, and did not at temperature
0.7 (3.22 against 3.31). The measured rates gain little here, and are kept for text whose matches predict nothing.

## How many drafts

Micro-batches keep their order, so all streams have the lap time of the largest one. Maximizing tokens/s would let one
code edit triple everyone's lap. The rule maximizes the sum of the logarithms of the streams' rates instead.

The simulator ran closed-loop streams on 4 stages with 12 ms a pass and 0.7 ms a row. Its sampler replayed the traces for
suffix drafts. The last rows use the synthetic draft model, so they only compare the rules. Each cell is the total rate,
and the geometric mean of the streams' rates, relative to no drafts.

| Streams | Charged by the drafts in flight (ff0404f) | By the drafts on offer | **And a limit on bursts** |
|---|---|---|---|
| 4 chats | 1.02; 1.02 | 1.01; 1.01 | 1.01; 1.01 |
| 16 chats | 1.00; 1.00 | 0.99; 0.99 | 0.99; 0.99 |
| 1 edit, 3 chats | 1.38; 1.20 | 1.39; 1.20 | 1.40; 1.21 |
| 2 edits, 14 chats | 1.01; 1.00 | 1.04; 0.97 | 1.03; 1.00 |
| 16 edits | 1.47; 1.32 | 1.58; 1.33 | 1.52; 1.32 |
| 32 edits | 0.99; 0.99 | 1.22; 1.00 | 1.26; 1.14 |
| 16, acceptance 0.7 | 1.07; 1.07 | 1.54; 1.54 | 1.55; 1.55 |
| 32, acceptance 0.7 | 1.01; 1.00 | 1.25; 1.25 | 1.28; 1.28 |

- With no drafts in flight, the first stream was charged the whole delay of its row, so none began. Now a stream shares it
  with those that have drafts to offer.
- The threshold holds near a stream's average. One micro-batch far above it left the other stages idle.
- The price is that the slowest stream ran at 0.89 beside one edit, and at 0.62 among 16 or 32.
- The margin of 1.2 first applied to a row but not to the lap. After a run of accepted drafts the threshold passed 1, and
  a scored prompt sent a fifth of its tokens in laps of their own.

## The cost of a row

Passes with one token show only the sum of the fixed cost and a row's. After a noisy probe, the fit of a real pipeline
said 0.4 of a lap for a row, where a second pipeline said 0.13 and the kernels need 0.05. It stayed there for minutes,
because few drafts were sent and the multiplicative update hardly moves time between the terms. Now each stage compares
consecutive passes. In a run under faults, the estimate fell from 22 to 5 ms within 51 laps with drafts.

Tokens/s through HTTP relative to no drafts, with SmolLM2-1.7B in 4 stages on 8 cores of an AMD EPYC. The three workloads
ran at once on separate cores, and the two versions alternated (`benchmarks/model_drafts.py`, 3156513).

| Suffix drafts | Without that fit | With it |
|---|---|---|
| One stream, edits of 80 tokens | 1.46; 1.46; 1.47 | 1.68; 1.51; 1.72 |
| One stream at temperature 2 | 1.00; 0.97; 1.01 | 0.99; 1.00; 0.96 |
| 24 chats at temperature 0.7 | 1.06; 1.02; 1.06 | 1.05; 0.97; 0.92 |

The last row may be a loss, or noise: without drafts, those runs ranged from 74 to 95 tokens/s. With the draft model, the
24 chats reached 1.13 to 1.23 with the fit, and 1.02 to 1.45 without.

Five more runs of the 24 chats, on 4 cores of a shared Xeon, gave 1.05, 1.02, 0.94, 0.69 (with 11% of the CPU time stolen)
and 0.92. That misses the target of 0.97. In one logged run, 26% of the drafts were accepted at thresholds of 0.26 to 0.38,
so they gained nothing at best. Beside other streams, a suffix draft now needs twice the odds. In the simulator, that moves
16 edits from 1.52; 1.32 to 1.57; 1.38, their slowest stream from 0.62 to 0.69, and 4 edits from 1.86 to 1.82. Its effect on
the real model is unknown: 22 to 39% of the CPU time was stolen from those runs, which gave 0.48, 2.32 and 1.04.

## A timeout that made drafts a loss

In the same runs, edits with the draft model reached only 0.81 to 1.70. Stage 0 waited for drafts for a lap or 100 ms. A
draft model that is always right goes on for 31 steps, which take longer. The stream lost the time and the drafts, and its
lower rate made further steps look cheaper, so it never recovered. The simulator's draft model takes no time, so no test
showed it. The timeout is now 0.5 s, and each one halves the stream's limit. On the 4 Xeon cores, edits then reached
2.93, 2.79 and 2.37 with the draft model, and 1.45, 1.55 and 1.48 with suffixes.

## Faults

- **Crashes that a request causes.** Entry nodes count crashes that recur with no token in between. With drafts, a retry
  yields one token and then reaches the fatal position again, so one request could end 35 processes instead of 4. An attempt
  after a fault therefore sends no drafts for 31 tokens. Counting crashes across tokens would have blamed requests for
  unrelated losses.
- **The pause.** A copy lacks the last lap's tokens. In the simulator, with a lap of 45 ms, a killed stage paused a stream
  for 62 to 127 ms without drafts, 80 to 113 ms at an acceptance of 0.7, and 113 to 151 ms at 0.97.
- **False hedges.** The first long laps of a pipeline can exceed its silence timeout, which then adapts. That caused 2
  hedges in 20 simulated scenarios, both with a single stage.
- **The checks.** The first planted bug, reading blocks up to the cache's end, went unnoticed at an acceptance of 0.6,
  because short drafts rarely complete a block. The draft seeds therefore include cheap rows and 31 drafts.

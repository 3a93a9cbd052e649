# The draft model, and the cost of checking drafts

Suffix drafts give chat 1.1 tokens for each lap. SmolLM2-135M guesses 70% of SmolLM2-1.7B's greedy chat tokens, so it
should give about 3. This entry covers the model's side. [speculation.md](speculation.md) covers the pipeline's.

Unless stated otherwise, times are from 5 cores of a Xeon with AMX, with `int8` weights. Other tenants took up to 85% of
that machine's CPU time in bursts, so kernel variants alternate every few milliseconds in one process.

## Verification

The last stage computes the logits of all positions in one pass, and then calls the unchanged sampler for each position
in order. A grammar or a penalty therefore sees only sampled tokens, and needs no rollback.

- Each next mask is computed on another thread. Computing quick masks inline would have been simpler, but nothing says
  in advance that a mask is quick. So the remaining logits are copied, and the verification goes on in the mask's
  callback. It ends after 0.1 s, so that slow masks do not withhold the tokens before them.
- An error at a later position ends the verification there. The next lap meets it again, so the client gets the same
  tokens before the error as without drafts.
- A truncation into a block that was read or restored raises, instead of copying the block. A copy would keep the
  other holders' bytes, but hide a wrong key.

## Where a lap's time goes

| Rows | 1 | 2 | 4 | 6 | 8 | 16 | 32 |
|---|---|---|---|---|---|---|---|
| 1.7B, ms | 30.2 | 32.2 | 35.4 | 37.8 | 39.7 | 44.6 | 61.5 |
| 135M, ms | 3.6 | 3.8 | 4.4 | | 5.8 | 7.9 | |

The guess was that the interpreter dominates a step of the 135M model. It takes 0.23 of the 3.6 ms. The output matrix
takes 0.6, the other products 1.5 to 2, and attention and the 270 small steps 0.7. Reading its 139 MB at the large
model's 58 GB/s would take 2.4 ms.

## How many steps

These are replays of 10 chat answers (1,572 tokens) with the times above and 2 ms for the ring, each at its best
threshold. They show the speedup over no drafts. None of the prompts is in the benchmark.

| Option | Temperature 0 | 0.7 | 0, with 300 ms |
|---|---|---|---|
| A fixed count | 1.72 | 1.51 | 2.84 |
| **Stop by the draft's probability, calibrated** | **1.83** | **1.63** | **2.92** |
| By its lead over the second token | 1.83 | 1.64 | 2.92 |
| By the distance of the random number from the token's interval | 1.77 | 1.56 | 2.88 |
| The draft model in `int4` (2.35 ms a step, 66.8% right instead of 69.8%) | 1.86 | 1.68 | |
| A step of 2 ms | 2.03 | | |
| A step that costs nothing | 2.53 | | |
| 8 rows at 1.13 times the cost of one | 1.96 | 1.73 | |

- A draft model in `int4` beside an `int8` model gains 2 to 3%. It was not built: its kernels would have to be compiled
  beside running streams, and numba holds the GIL for seconds.
- An output matrix of only the first 16,384 ids and the sequence's own saves 0.4 ms, and loses 2.0 points of acceptance.
  That is a net loss.
- Sharing the request's random bits gave 62.1% at temperature 0.7, against 61.6% for the likeliest token. The earlier
  estimate was 5 points. It stays, because it costs nothing and follows the request's other parameters too.
- Fusing the normalization and the gate with the next quantization would save about 0.2 ms, which is 1% of a lap.
- The suffix matcher's guess goes into the first step as further rows, and is kept as far as the draft model agrees.
  16 repeated tokens then take 7.9 ms instead of 57.

## Several rows at the cost of one

For up to 6 rows the arithmetic needs a third of the time that the memory does, yet the two added up. The weights were
prefetched only into the second-level cache, and while a load waits for that, no further prefetch starts. The table has
the lower quartile in ms for 24 layers, from 80 samples each.

| Rows | 1 | 2 | 4 | 6 | 8 | 16 |
|---|---|---|---|---|---|---|
| Before (AMX from 5 rows) | 34.3 | 34.3 | 38.6 | 43.0 | 44.3 | 49.5 |
| Vectors; weights into the first level too | 32.9 | 34.8 | 37.5 | 38.4 | 50.7 | 61.4 |
| **The same, further ahead, and the inputs** (up to 6 rows) | **32.0** | **32.8** | **35.2** | **37.3** | 51.1 | 61.7 |
| AMX; weights into the first level | 37.4 | 38.1 | 39.3 | 38.8 | 41.4 | 50.3 |
| AMX; tile loads with the streaming hint | 39.9 | 40.7 | 41.8 | 43.2 | 46.2 | 49.6 |

`int4` gains nothing from the prefetches, but 12% at 5 and 6 rows from starting AMX at 7. Prefetching every second line
was 6 to 20% slower, and four pages at a time changed nothing. AMX's gain at 8 rows was left out, because few laps have
7 to 12 rows, and it would need a second distance for prompts. Of the 14 ms that 16 rows add, 5 are attention and the
small steps.

## Never in the way

- The draft model processes a sequence only once drafts are requested for it. Processing the prompt beside the pipeline
  would add 8% to the work before the first token, also on a full pipeline that never uses a draft.
- Catching up only in idle time never ends on a pipeline of one stage, so it may also take an eighth of the time.
- The first version averaged the time of steps with one row, and probed every 16 tokens. A probe has 16 rows, so one
  stall could have turned drafts off for good. The estimate is now the least of the last four steps, and probes get a
  share of the time.
- A hung step would have cost every later token the first stage's timeout. After one cancelled request, later ones now
  end at once until the thread goes on.

## Through HTTP

`benchmarks/model_drafts.py`, with SmolLM2-1.7B in 4 stages that share the cores, `int8` against Q8_0, and prompts that
played no part above. The servers take turns at each prompt. All of stagewire's texts were equal with and without drafts.

| Xeon, one 300 ms link, temperature 0, 128 tokens | Stolen CPU time | 0.4.3, tokens/s | With the draft model | Ratio |
|---|---|---|---|---|
| Chat (target 2.5) | 34%; 3%; 3% | 1.8; 2.9; 2.9 | 4.4; 7.0; 6.9 | 2.41; 2.41; 2.39 |
| Code edits (target 5) | 47%; 2%; 0% | 1.8; 2.9; 2.9 | 5.5; 24.9; 23.7 | 3.02; 8.50; 8.17 |

Chat's limit is the acceptance: at 70%, a lap gives at most 3.3 tokens, and the replay above 2.9 times the speed. More
needs a better draft model, or a tree of drafts, which needs attention masks. Temperature 0.7 was not measured here.

| Tokens/s without a link | Stolen | llama.cpp | With its own drafts | stagewire | Ratio to the first |
|---|---|---|---|---|---|
| 4 cores of an EPYC with AVX2: chat, 0 | 4%; 2% | 13.7; 11.8 | 12.5; 10.1 | 17.1; 14.6 | 1.25; 1.23 |
| Chat, 0.7 | 2% | 11.2 | 9.2 | 15.2 | 1.35 |
| Edits, 0 and 0.7 | 2% | 9.3 and 9.6 | 13.6 and 11.1 | 12.3 and 10.9 | 1.32 and 1.13 |
| Xeon: chat, 0 and 0.7 | 32% and 15% | 8.0 and 15.2 | 10.6 and 16.3 | 43.1 and 38.1 | |
| Edits, 0 and 0.7 | 20% and 47% | 12.9 and 3.4 | 35.4 and 15.6 | 78.2 and 27.2 | |

These runs do not show the targets of 2 for chat and 3 for edits. [Later ones](#three-runs-without-stolen-time) replace them.

- No row has three runs. The EPYC ran several comparisons at once, and its runs reached their time limit.
- The Xeon's ratios of 2.5 to 8 are no result, because llama.cpp loses far more from stolen time than stagewire does. On
  that CPU, the replay predicts 1.8 to 2.0 times stagewire's own speed without drafts for chat.
- The EPYC's rows precede e73cfcc. Until then, stage 0 cancelled drafts after 100 ms, which is about 10 steps there, so
  most edits lost both the time and the drafts. Without 8-bit dot products, a further row probably also costs more.
- llama.cpp's drafts are `llama-draft` for the EPYC's chat, and `llama-both` elsewhere. Their options were not tuned.

Where drafts do not help, one run on the EPYC gave 0.96 of the speed without drafts at temperature 2, and 1.00 for 24
streams. An earlier one gave 0.94 at temperature 2, where suffix drafts alone gave 0.96. The target is 0.97.

## Three runs without stolen time

4 cores of an EPYC with AVX-512, at a load average of 22 to 65 on 32 cores. At most 0.6% of the CPU time was stolen.
[Performance](../docs/performance.md#drafts) has the commands and ratios. All of stagewire's texts were equal.

| Tokens/s | llama.cpp | With its own drafts | stagewire | 300 ms: 0.4.3 | 300 ms: stagewire |
|---|---|---|---|---|---|
| Chat, 0 | 18.8; 20.7; 20.9 | 16.7; 19.9; 20.5 | 33.3; 37.8; 38.2 | 2.9 | 7.1; 7.1; 7.2 |
| Chat, 0.7 | 16.8; 21.1; 20.5 | 13.2; 18.8; 17.6 | 29.6; 39.3; 37.7 | 2.9 | 6.5; 6.4; 6.8 |
| Edits, 0 | 16.7; 24.1; 20.3 | 20.1; 30.1; 29.2 | 65.0; 80.9; 72.1 | 2.9 | 21.8; 23.0; 24.1 |
| Edits, 0.7 | 12.8; 23.2; 22.2 | 16.0; 25.2; 30.4 | 57.4; 86.1; 63.5 | 2.9 | 16.0; 19.4; 17.1 |

Edits meet both targets. Chat misses both, with 1.8 of 2 and 2.46 of 2.5. These are medians of 15 passes in one process,
while numpy read 39 GB/s on the same cores:

| Rows | 1 | 2 | 4 | 6 | 7 | 12 | 16 | 32 |
|---|---|---|---|---|---|---|---|---|
| 1.7B (1,765 MB), ms | 40.9 | 40.8 | 43.7 | 45.7 | 56.0 | 62.7 | 65.1 | 99.3 |
| 135M (139 MB), ms | 5.6 | 6.0 | | | | | | |

- **The roofline.** The model's pass runs at the memory's speed, 43 GB/s, and 4 rows add 7%. Only the draft model's step has
  slack: it takes 0.14 of a pass, and its bytes 0.08. By [the replays](#how-many-steps), a step at the memory's speed would
  gain about 8%, which gives 1.9 to 2.0. So the target needs a perfect step, or more accepted tokens for each lap.
- **Tried:** A thread that waits for a small step prefetches up to 256 KiB of its next panels. It had failed for large matrices, but the
  draft model has 330 short steps. In 400 alternating pairs, a step took 0.981 of the time, or 0.966 with 4 rows. The 1.7B
  model took 0.992 to 1.004. That is under 1% of a lap, so it was dropped again.
- **A larger draft model** suits a slow link, where steps are a small part of the lap. With SmolLM2-360M, chat over 300 ms reached
  2.48, 2.64 and 2.67 at temperature 0. Those runs did not alternate with the 135M model's, and their load average was only 9 to 29.
- **Temperature 2** gave 0.88 in the first of three runs, as on the earlier machine. The runs without drafts ranged from
  19.8 to 24.2 tokens/s, so it may be noise. It may also be the drafter's start, since its rates begin optimistic. That was not traced.

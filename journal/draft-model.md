# The draft model, and the cost of checking drafts

Suffix drafts give chat 1.1 tokens for each lap. SmolLM2-135M guesses 70% of SmolLM2-1.7B's greedy chat tokens, so it
should give about 3. This entry covers the model's side.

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

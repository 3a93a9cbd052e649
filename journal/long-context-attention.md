# Attention at long contexts

## Problem

At 32,000 tokens, attention was 92% of a prefill pass, and decode read its KV at a third of the memory's bandwidth.
Stored requests need the same bits, so every sum had to keep its order. That excludes an online softmax, a split of one
sum among threads, and AMX.

The causes, from the code: each tile of 6 queries read the whole context again; a tile of scores had 16 lanes, so it
loaded one broadcast for each multiply-add; and the values were prefetched during the keys' pass, which at this length
evicted them before their use.

## Roofline

On the 4 cores of [integer-matrices.md](integer-matrices.md): 43 to 50 GB/s, and 640 GFLOPS in float32 if no other
hyperthread is busy.

## Design

Both products are the same operation on 64 positions by 64 dimensions, so one loop computes them. A segment has up to 60
queries, and may now cross KV blocks. Its scores take 244 bytes for each position and thread instead of 24, which is
7.8 MB at 32,000 positions. Computing them twice would avoid that, for half as much arithmetic again.

## Measurements

`benchmarks/model_attention.py`, in ms for 4 layers with Llama 3.1 8B's heads, at a load average of 35. Both versions
print the same digest.

| Rows at positions | 0.4.3 | This design | Ratio |
|---|---|---|---|
| 1 at 8,000 | 5.1; 5.1; 5.3 | 3.6; 3.4; 3.6 | 1.4; 1.5; 1.5 |
| 1 at 32,000 | 37.3; 36.7; 38.1 | 17.7; 16.5; 17.2 | 2.1; 2.2; 2.2 |
| 120 at 8,000 | 401; 385; 338 | 223; 190; 217 | 1.8; 2.0; 1.6 |
| 120 at 32,000 | 1,895; 1,789; 1,504 | 873; 762; 773 | 2.2; 2.3; 1.9 |

A separate loop for the tiles that convert nothing then gave 707; 748; 692 ms against 794; 748; 697. On a quieter host,
the first version took 548 ms (460 GFLOPS) against 1,320.

Single changes, for one row at 32,000 positions, with heads (32, 8, 128) / (32, 32, 64):

| Change | Before, ms | After, ms |
|---|---|---|
| Chunks that are converted to floats once, with the next one prefetched | 30.7 / 48.7 | 14.7 / 33.5 |
| The first tile converts them, and one tile alone stores nothing (busier host) | 18.3-19.6 / 38.7-40.1 | 18.3-18.4 / 31.0-32.4 |
| Prefetching two chunks ahead. Dropped. | 18.6-20.0 / 32.6-32.9 | 18.0-19.8 / 33.7-36.0 |
| Prefetching the four blocks in turn. Dropped. | 19.3-20.5 / 30.8-32.0 | 18.3-18.8 / 32.0-34.7 |

## What stands in the way

- Decode reaches 65% to 75% of the bandwidth. With all blocks in the cache it takes 9.2 ms, and the memory alone would
  take 12, so the two overlap poorly. One head's keys are 4 KiB pieces of separate blocks, which probably gives the
  hardware's prefetcher too short a run. Longer pieces need another block layout, which stored KV copies depend on.
- One stream's decode has one task for each KV head, so cores beyond that number are idle. The scores could be divided
  by positions and the values by dimensions, with the scores in shared memory and two more steps for each layer.

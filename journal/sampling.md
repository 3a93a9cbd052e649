# Sampling

## Problem

Sampling is on the last stage's critical path. 0.2.0 evaluated a float64 polynomial with numpy and sorted the vocabulary,
which took longer than a whole forward pass of the 135M model now does.

## Decision

One kernel turns logits into 40-bit integer weights, whose sums are exact in any order. The draw scans them in vocabulary
order, by blocks, so it needs no sort. `top_k`, `top_p` and `min_p` each reduce to a minimum weight. The first two lower a
cutoff by 8 bits at a time until enough tokens pass, and sort only those values. The one logarithm of a logprob comes from
the decimal module, which rounds correctly everywhere.

Microseconds per token, the minimum of 7 batches, in three alternating runs on a machine with a load of 40. The logits are
normal with deviation 2.5, plus 20 peaks.

| Parameters | 0.2.0, 49,152 tokens | Now | 0.2.0, 151,936 tokens | Now |
|---|---|---|---|---|
| Greedy | 14, 15, 29 | 11, 11, 20 | 49, 74, 46 | 28, 38, 50 |
| Temperature 1 | 6223, 6479, 5464 | 67, 76, 100 | 24588, 23933, 22179 | 186, 197, 256 |
| 0.7, `top_p` 0.9 | 3416, 5240, 3081 | 103, 102, 158 | 16870, 16478, 14967 | 282, 263, 403 |
| 1.5, `top_p` 0.95 | 5520, 8139, 5545 | 161, 224, 254 | 21622, 21790, 22673 | 1589, 1491, 2138 |

The last cell is the weak case: the nucleus is most of the vocabulary, so most of it is sorted. A histogram would avoid
that, at the cost of a scalar pass in every other case. It was not built.

The first version used `numba.njit(cache=True)` with the sum fused into the first pass, and took 43 µs at temperature 1.
It was replaced to share the model kernels' cache, which tolerates a read-only directory and concurrent writers.

20 logprobs add about 360 µs. The weights have the same digest with AVX-512 and with numba's generic x86-64 target.

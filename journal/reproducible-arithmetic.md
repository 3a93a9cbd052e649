# A real model whose replay equals its decode

Its arithmetic is superseded by [kernels.md](kernels.md).

## Problem

Recovery recomputes positions in chunks, on other machines, and compares the tokens with those already sent. PyTorch
2.13 in float32 does not give the same bits. With SmolLM2-135M-Instruct and a 64-token prompt:

| Change | Last position's logits |
|---|---|
| One chunk, against one position at a time | 99% of them differ, by up to 6e-5 |
| Native kernels, against `ATEN_CPU_CAPABILITY=avx2` | differ, also one position at a time |
| 1 thread, against 4 | equal in this run |

A near-tie between two logits then changes a token.

## Options

**A. PyTorch, one position at a time, with an arithmetic id.** Each stage advertises a digest of its kernels, a
pipeline's members must share it, and a request pins it. It was the first plan, and was not built beyond the timing
below. Rented machines with mixed CPUs would split into classes that cannot replace each other. A prompt that is
accepted while no pipeline is ready has no id to pin, so the first token would need another durable write. And
`stagewire reference` would be right only on a machine of the same class.

**B. Exact sums (chosen).** Weights are rounded to 22 bits below each row's maximum, and each input vector so that its
magnitudes sum to 30 bits. Every partial sum then fits in float64's 53 bits, so any BLAS may add in any order. `exp`,
`sin` and `cos` are polynomials in separate numpy operations. The runtime needs no new concept, and prefill can stay
batched.

One thread of an AMD EPYC, shared with other load, ranges over three runs:

| | Decode, ms per token | Prefill and replay, ms per position | Same bits on other kernels |
|---|---|---|---|
| PyTorch, batched (not reproducible) | 65 to 100 | 5.1 to 6.3 | no |
| A | 65 to 100 | 65 to 100 | no |
| B | 108 to 145 | 8.9 to 10.7 | yes |

B's logits were within 5.5e-5 of PyTorch's (the largest was 29.5), which is as close as PyTorch's two chunkings are to
each other. They were identical with native and Haswell OpenBLAS kernels. The self-test digest was also identical with
Nehalem kernels and numpy's AVX2 and AVX-512 paths disabled. No Arm machine was tried.

B's costs: decode is about 1.5 times slower than A, and the decoder layer is this project's own code, so each
architecture must be added and tested against transformers. In return a stage needs no PyTorch: 148 to 214 MiB with its
weights.

## Details that mattered

- Attention sums over positions, and each position's value has its own power of two. The cache stores that unit, and it
  is folded into the attention weights before they are rounded.
- Bounding a vector's L1 norm, and not its maximum, makes the rounding independent of the vector's length. Masked
  positions are zeros, so a chunk's size cannot change a result.
- Weights stay in float32 and are converted one tile at a time. One vector times a 49,152 x 576 matrix, in CPU ms:

  | float32, inexact | float64 resident | Tiles of 2^16 | 2^17 | 2^18 (chosen) | 2^20 |
  |---|---|---|---|---|---|
  | 8.3 | 13.6 | 22.1 to 24.7 | 14.9 to 19.2 | 10.8 to 13.7 | 12.6 to 13.1 |

  Wrong guess: that a tile should fit in the L2 cache. Larger tiles match float64 weights at half the memory. On the
  whole model, the change from 2^16 to 2^18 was within the noise.

## Model files

Probing the Hub for each optional file failed through a mirror, whose plain 404 the client reports as a connection
error. Treating errors as absence could have given two nodes different tokenizers. A node now reads the commit's file
list once, and keeps it for offline restarts.

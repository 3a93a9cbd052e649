# Fast kernels with the same bits everywhere

## Problem

Release 0.2.0 made its sums exact in float64 ([reproducible-arithmetic.md](reproducible-arithmetic.md)). That cost 4
bytes per weight, a conversion in every pass, and one pass per sequence: 5% of llama-server's rate. Attention copied the
whole context for each chunk, which added 1.25 GiB at 32,000 positions.

Unless a line says otherwise, figures are from a virtual AMD EPYC (Zen 5) that ran other work at a load average of 30 to
70. The same code varied by 30% between runs, so only larger differences count.

## Roofline

One core, measured with C loops: 80 to 105 GMAC/s in float32, 160 to 210 with 16-bit integers (so 320 to 420 with 8-bit
ones), and 24 to 32 GB/s of sequential reads. Four cores at once read 22 to 25 GB/s each. Prefetching 4 to 8 KiB ahead
gained 3 to 10%. Four interleaved streams gained 20% in one test and lost 30% in a longer one, and permuted prefetches
lost 20 to 30%, so the weights are one sequential stream in huge pages.

| One core, SmolLM2 | Measured | Bound |
|---|---|---|
| One token, 1.7B, int8 or bfloat16 | 25 to 37 GB/s | memory |
| Four tokens, 1.7B, int8 | 1.0 to 1.2 times one token | memory |
| Matrices of 32 positions, 135M and 1.7B, int8 | 290 to 297 GMAC/s | 320 to 420 |
| Prompt, bfloat16 | 67 to 75 GMAC/s | 80 to 105 |
| Attention of 32 positions at 500, 135M | 67 GMAC/s | 80 to 105 |
| Attention of one token at 1,000, 135M | 19 GB/s | 24 to 32 |
| Attention of 120 positions at 32,000, 135M | 31 GMAC/s, and 1 MiB of added memory | 80 to 105 |
| A pass of a tiny model, which is Python's share | 18 us for one sequence, 30 us for four | |

Long prompts were furthest from the bound, because each tile of 6 queries read the head's whole context again.
[long-context-attention.md](long-context-attention.md) and [integer-matrices.md](integer-matrices.md) continue from here.

## Design

The order of each sum is fixed, instead of making the sum exact. A lane owns one output, so the tile shape and the
vector width can follow the CPU. numba has no vector type, and its loop vectorizer keeps no tile in registers, so
`intrinsics.py` adds one type, a tile, and the kernels are ordinary Python over it. The inner loops have no spill with
AVX-512 or AVX2. One wrong guess: a loop of two prefetches was not unrolled, so the intrinsic takes a constant count.

A stage is a table of (kernel, arguments) that one compiled function walks. The model's structure stays in plain Python,
only the kernels in use are compiled, and a pass releases the GIL once.

## 8-bit weights

KL divergence from float32 on SmolLM2-135M, over 1,020 positions of the project's documentation. The first five rows are
simulated in PyTorch.

| Weights' group | Inputs | Hadamard transform | KL |
|---|---|---|---|
| 32 | int8, groups of 32 (Q8_0) | no | 0.0045 |
| 64 | float32 | no | 0.0020 |
| 64 | float32 | yes | 0.0014 |
| 32 | int8, groups of 32 | yes | 0.0017 |
| 64 | int8, groups of 64 | yes | 0.0020 |
| llama.cpp's Q8_0 | | | 0.0045 |
| 64, first version (7a3c0ab) | int16, one scale per token | no | 0.0024 |
| 64, chosen | int8, groups of 64 | yes | 0.0021 |

The first version assumed that 8-bit inputs could at best tie with Q8_0. Their error comes from outliers, which the
transform spreads. By itself the change took the matrices of 32 positions from 18.7 to 11.4 ms (135M) and from 82 to 44
ms (1.7B), and left decode, which is bound by memory, as it was. Its first quantizer was a scalar loop that LLVM unrolled
and then could not vectorize, which cancelled most of the gain on the small model. The costs: the worst single position
went from 0.011 to 0.025, and a random model, which has no outliers, became less accurate (0.006, from under 0.005).
CPUs without an 8-bit dot product multiply the same integers as 16-bit ones, and gain nothing.

## Keys and values

They are int16 with a scale for each position and head. float16 has the same size, but 11 bits and an overflow at
65,504. The default format's KL divergence is 1e-8. Single logits differ from PyTorch's by up to 0.009, against under
0.001 before.

## Threads

numba's parallel loops end each region in a barrier for all threads, which fails when stages share cores. Here a thread
waits only for claimed tasks. Rows per second of a 9-layer stage of the 135M model, in batches of 4, on 4 cores:

| Processes | 1 thread each | 4 threads each |
|---|---|---|
| 1 | 2,400 | 3,900 |
| 2 | 4,500 | 5,200 |
| 4 | 6,900 | 7,600 |
| 12 | 7,700 | 8,200 |
| 1, beside 4 busy loops | 1,250 | 1,020 |

- Polling 50,000 times before the first `sched_yield` did not help beside busy loops (960), and cost 14% with 4
  processes. It was dropped.
- One counter for each step, claimed in sixteenths, gave 3,400 rows/s and 385 to 441 GMAC/s on prompts. A range for each
  thread, with stealing, gave 3,900 to 4,300 and 478 to 504, because prefetches now reach the thread's own next panel.

## Equal bits

The self-test's digests are equal with AVX-512 (with and without VNNI), AVX2 (with and without AVX-VNNI), baseline
x86-64, and aarch64 under qemu (with and without `sdot`). Tests cover batches, chunks, threads and restores.

## Through HTTP

`benchmarks/model_serving.py`, int8, with 4 stages, 2 entry nodes and the client on 4 cores. Tokens/s for 135M / 1.7B.

Three alternating runs on an otherwise idle virtual machine, whose instruction sets were not recorded. Its prompt rate
suggests that it had no 512-bit VNNI. One core read 22 GB/s.

| System | 1 stream | 16 streams | 1,000-token prompt |
|---|---|---|---|
| stagewire | 95-102 / 9.4-9.9 | 819-1,092 / 78-100 | 1,140-1,240 / 104-117 |
| llama-server, Q8_0 | 169-189 / 23 | 361-425 / 54-64 | 610-780 / 68-76 |
| llama-server, F16 (an earlier such machine) | 94-130 / 11-13 | 426-447 / 60-61 | 751-806 / 75-77 |

The gap after a kill was 70-87 ms at a token time of 17-25 ms (3.0 to 4.1 times) on 135M, and 426-673 ms at 164-211 ms
(2.3 to 3.3 times) on 1.7B. Before resumed streams joined the decode batches, it was 3.7 to 8 times.

On the loaded Zen 5 machine. A range has two to five runs, and a single figure one.

| System | 1 stream | 16 streams | 1,000-token prompt |
|---|---|---|---|
| stagewire | 65-116 / 10-15 | 593-867 / 66-128 | 1,450-1,995 / 215-293 |
| llama-server, F16 | 83-91 / 14-17 | 391-512 / 71-96 | 986-1,097 / 91-113 |
| llama-server over RPC, Q8_0 | 24-41 / 5.8 | 82-89 / 12 | 191-216 / 23 |
| stagewire, `checkpoint` format | 53 / 4.8 | 596 / 40 | 1,143 / 105 |
| stagewire, AVX2 | 58 / 9.1 | 463 / 59 | 616 / 75 |
| llama-server, Q8_0, AVX2 | 99 / 19 | 306 / 37 | 514 / 70 |
| 360M: stagewire | 34 | 336 | 763 |
| 360M: llama-server, the faster format | 68 | 219 | 362 |

KL divergence of int8 against Q8_0: 0.0021 and 0.0045 (135M), 0.0015 and 0.0033 (360M), 0.0012 and 0.0028 (1.7B). The
reference for Q8_0 is llama.cpp's F16.

16 streams on 1.7B miss the target of twice llama-server. Four micro-batches read every weight four times for each 16
tokens, where one process reads it once, and the four cores share a memory bus: a pass of 4 tokens took 26 ms of CPU
time beside the other stages, and 13 to 17 ms alone. Forcing three micro-batches showed no gain (69 against 78). One
micro-batch, with every stage using all four cores, gave 173 tokens/s, and 24 for one stream. That helps only stages
on one machine, and the scheduler cannot yet tell that stages share cores.

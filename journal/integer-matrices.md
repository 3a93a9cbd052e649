# 4-bit weights, published blocks and AMX

## Problem

A token reads every active weight once, and the `int8` kernel was already at the memory's bandwidth, so only fewer bytes
could make a stream faster. Most published checkpoints are quantized, and a second rounding would add to their error.
Prompts reached 9% of what AMX can do.

Figures are from 4 virtual cores of a Xeon (Emerald Rapids), whose other 28 ran other work at a load average of 15 to
75. The cores appear to be hyperthreads: the same C loop took 113 or 190 ns, depending on the hour. Compare only within
a table, whose variants ran alternately unless it says otherwise.

## Roofline

C loops on the 4 cores: 43 to 50 GB/s of reads, 2.4 TOPS with VNNI, and 8 to 17 TOPS with AMX. The unit below is the
time in which one core multiplies 64 x 64 weights by all rows.

| Bound | int4 | int8 |
|---|---|---|
| Memory, at 50 GB/s | 174 ns | 338 ns |
| AMX's products alone, for each 16 rows | 22 ns | 22 ns |
| With the loads and stores of its registers | 66 ns | 66 ns |
| With the scaling of each group of 64, best C loop | 113 ns | 113 ns |

| Measured, ns (one run) | 1 row | 4 | 16 | 32 | 120 |
|---|---|---|---|---|---|
| int4 | 179 | 189 | 251 | 322 | 1,154 |
| int8 | 323 | 339 | 333 | 409 | 1,232 |
| Q4_0 | 190 | 193 | 318 | 550 | 1,998 |
| Q4_K | 197 | 213 | 342 | 582 | 2,193 |
| Q6_K | 271 | 329 | 581 | 933 | 3,493 |
| Q8_0 | 317 | 339 | 425 | 541 | 2,007 |
| int4, VNNI without AMX | 203 | 236 | 528 | | 4,083 |
| int4, AVX2 | 261 | 495 | 1,737 | | 13,485 |
| int8, AVX2 | 449 | 630 | 2,286 | | 14,985 |

Up to 4 rows are at the memory's bound. 120 rows reach 78% of the best C loop, but only 15% of AMX's products, because
every 64 inputs have their own scales: the sums leave the registers after each instruction. No order of the loops
overlapped that with the vector work (66 + 48 ns, in seven orders). One scale for 256 inputs would about halve the time,
at 25% more squared error and 4% fewer bytes. It was not built: `int8` must keep its bits, and it would pad every
dimension to 256.

## One kernel for all layouts

A `BlockLayout` is a compile-time constant, so one source gives nine kernels. GGUF blocks keep their codes and both
levels of their scales. A float16 scale and minimum for each group would have been simpler, but 5 bits instead of 4.6.
Their inputs are rounded to 8 bits for each group without a Hadamard transform, as in llama.cpp.

- Levels are below 128, so AVX2 can use `vpmaddubsw` without saturation: 3 instructions for 32 products instead of 4.
- An integer sum starts at the bits of 1.5 x 2^23, so one fused multiply-add both converts and scales it, with the same
  rounding as before. That is 3 vector instructions for 16 sums instead of 4.

## AMX

| Step | int4, 16 rows | 32 rows | 120 rows |
|---|---|---|---|
| Groups in the outer loop, all rows' sums in memory (separate run) | 331 | 416 | 1,511 |
| Software pipelining of the tiles (separate run) | 370 | 423 | 1,577 |
| Bands of 16 rows | 323 | 487 | 1,645 |
| Bands of 32 rows | 317 | 416 | 1,372 |
| The same without prefetches (a later run, as the next line) | 382 | 457 | 1,389 |
| Prefetches between the AMX instructions too (chosen) | 282 | 349 | 1,194 |

Wrong guesses: that the latency from a tile's store to its load was the limit, so pipelining would help; and that 30 KiB
of sums fit the first-level cache. They do in an idle core, but beside a busy hyperthread the C loop went from 120 to
190 ns, while one with 4 KiB of sums stayed near 117.

With the first version alone, 120 rows of SmolLM2-1.7B's `int8` layers took 72 ms instead of 164, and 16 rows 23 instead
of 34. That includes the new attention.

## The 4-bit format

Each group of 64 goes through `int8`'s Hadamard transform, which makes it nearly Gaussian, and gets the best of 6 scales
for a table of 16 levels. The squared error of Gaussian values is 0.0067 with 5 candidates and 0.0065 with 16.

KL divergence from `checkpoint`, over 765 positions of the project's documentation. llama.cpp's is from its own F16.

| In 6 bits | SmolLM2-1.7B | MiB | Granite 1B | 135M |
|---|---|---|---|---|
| Nothing | 0.238 | 867 | | |
| The head | 0.174 | 891 | 0.150 | 0.223 |
| The head, in 8 bits | 0.169 | 915 | | |
| Head, `v_proj` | 0.116 | 915 | 0.093 | 0.148 |
| Head, `v_proj`, `k_proj` | 0.110 | 939 | **0.084** | 0.135 |
| Head, `v_proj`, `o_proj` | 0.114 | 939 | | |
| Head, `v_proj`, `down_proj` of the first eighth | 0.084 | 927 | 0.094 | 0.143 |
| The same and of the last eighth | **0.075** | 939 | 0.090 | 0.127 |
| Head, `v_proj`, every `down_proj` | 0.059 | 1,011 | | |
| llama.cpp Q4_0 | 0.123 | 943 | 0.199 | |
| llama.cpp Q4_K_M | 0.091 | 1,005 | 0.107 | |

The plan was 8 bits for the sensitive matrices, but 6 remove 93% as much error with half the further bytes. The rule
takes the head, `v_proj`, `k_proj` where query heads share it, and the outer `down_proj` except those of routed experts.

On other text (Python's language reference, 1,020 positions), which played no part in the choice, Granite's divergences
were 0.060 for `int4` and 0.0018 for `int8`, against 0.138 for Q4_0, 0.085 for Q4_K_M and 0.0028 for Q8_0.
SmolLM2-1.7B's were 0.089 for `int4`, 0.115 for Q4_0 and 0.083 for Q4_K_M, so its lead over Q4_K_M did not carry over.

A scale that keeps each group's mean product, instead of the least squared error, changed nothing (0.1166 and 0.1160).
The prototype had 0.135 where this has 0.169, with nearly the same levels. Three early `down_proj` cause a
fifth of the divergence, so the rounding of a few weights probably decides that difference.

Rounding is slow: 0.2 G weights/s on one core, against 0.65 for `int8`. A binary search for the level and shorter sums
took it from 7.1 to 3.8 ns for each weight.

## Around the products

The first three lines compare single runs, and the last alternating ones.

| Change | Its own gain |
|---|---|
| Threads wake on disjoint cores | In half of Granite's passes through HTTP, two of the 4 threads had shared a core from start to end: 12 ms instead of 9.5. One stream went from 74 to 86 tokens/s. A benchmark without the entry node and the client does not show it. |
| Equal passes of at most 128 rows, or 256 with experts | A chunk of 128 positions had been 120 rows and then 8, which took 36 ms beside 225. Granite's prompt went from 1,075 to 1,300 tokens/s, together with the line above. |
| A row is quantized once for all its experts | Copying and quantizing went from 15% of a pass of 120 rows to 7%. |
| A thread that waits for a step prefetches its next panels | 0 to 2% for one row, with 64 KiB to 1 MB. Dropped. |

## Through HTTP

`benchmarks/model_serving.py compare`, in tokens/s, with the entry nodes and the client on the same 4 cores. llama.cpp is
the native build of `build_llama_cpp.sh`, with AMX. That script's program had died at its first AMX instruction, because
GCC 12 dropped the stores to the tile configuration. conda-forge's build has no AVX, AMX or RPC code.

| One process or stage | Load average | 1 stream | 16 streams | 1,000-token prompt |
|---|---|---|---|---|
| SmolLM2-1.7B, `int4` | 100-157 | 37.7; 34.0; 35.8 | 355; 302; 375 | 500; 463; 598 |
| llama.cpp Q4_0 | | 32.6; 30.6; 31.6 | 130; 118; 124 | 168; 161; 173 |
| llama.cpp Q4_K_M | | 17.9; 19.6; 17.8 | 106; 116; 109 | 147; 167; 148 |
| SmolLM2-1.7B, `int4` | 57-99 | 37.3; 36.5; 34.6 | 336; 316; 306 | 551; 483; 453 |
| llama.cpp Q4_0 | | 32.0; 26.0; 31.4 | 142; 112; 127 | 162; 146; 155 |
| Granite, `int8` | 80-187 | 77.9; 78.0; 86.3 | 356; 343; 372 | 1,121; 1,121; 1,214 |
| llama.cpp Q8_0 | | 43.2; 41.4; 44.8 | 102; 100; 109 | 170; 179; 180 |
| Granite, `int4` | | 110; 112; 112 | 459; 432; 448 | 1,158; 1,015; 1,063 |
| llama.cpp Q4_0 | | 63.6; 64.2; 75.8 | 125; 130; 142 | 173; 181; 193 |

| 2 stages or RPC servers of 2 cores | Load average | 1 stream | 16 streams | 1,000-token prompt |
|---|---|---|---|---|
| SmolLM2-1.7B, `int4` | 17-41 | 20.2; 21.2; 21.2 | 196; 202; 188 | 410; 520; 366 |
| llama.cpp Q4_0 | | 7.6; 10.2; 8.8 | 25; 27; 29 | 26; 26; 28 |
| Granite, `int8` | 20-26 | 44.6; 43.2; 44.0 | 249; 235; 246 | 1,099; 1,192; 1,206 |
| llama.cpp Q8_0 | | 21.0; 22.7; 18.7 | 55; 65; 55 | 78; 86; 64 |

One stream of SmolLM2 misses its target of 1.2 times Q4_0, with a median of 1.14. Both read almost the same bytes for a
token, 985 and 989 MB. At the 43 GB/s of the busy host that allows 44 tokens/s, of which llama.cpp reaches 72% and
stagewire 82%. About 1 ms of each token is Python between the passes, and about 1 ms the steps between the products.
Prefetching 4, 8 or 16 KiB ahead gave the same speed, and 2 or 64 KiB less.

## On an EPYC without AMX

4 cores with AVX-512 and VNNI, at a load average of 43 to 76 on 32 cores, with under 0.1% of the CPU time stolen. Suffix drafts
are now on by default. The commands are in [Performance](../docs/performance.md#throughput).

| One process or stage | 1 stream | 16 streams | 1,000-token prompt |
|---|---|---|---|
| SmolLM2-1.7B, `int4` | 39; 51; 34; 30; 39; 34 | 332; 394; 349; 352; 318; 349 | 450; 491; 440; 482; 335; 457 |
| llama.cpp Q4_0 | 42; 34; 41; 44; 48; 41 | 165; 149; 153; 193; 168; 157 | 212; 199; 207; 241; 203; 212 |
| llama.cpp Q4_K_M | 37; 37; 45; 38; 36; 30 | 118; 114; 116; 129; 119; 135 | 164; 157; 186; 167; 168; 189 |
| Granite, `int8` | 152; 127; 138 | 423; 455; 438 | 1,559; 1,748; 1,470 |
| llama.cpp Q8_0 | 49; 74; 84 | 128; 190; 181 | 230; 305; 277 |

- **One stream** of SmolLM2 was slower than llama.cpp's in five of six runs. Each figure is 64 tokens just after a start, and half a minute
  from its peer's, while other programs moved the bandwidth between 35 and 68 GB/s. With both servers up and taking turns, 12 pairs gave
  a median of 1.14 without drafts (0.97 to 1.44), and 12 gave 1.32 with them (0.83 to 1.48). The load average was then 33 to 46.
  Why the two methods differ so much was not found. Both servers read the same bytes, and a pass in `int4` reaches 84 to 86% of the GB/s of one in
  `int8`, so perfect kernels would give about 1.35 without drafts.
- **A prompt** is bound by arithmetic. A loop of only `vpdpbusd` did 320 to 440 G multiplications/s on each core, which allows
  800 to 1,090 tokens/s. A token takes 2.1 ms: 1.6 in the products, which is 57% of the higher peak, and 0.2 in attention. The target of
  3 times llama.cpp needs 1.6 ms in all, so products at 85% of that peak. `int8` takes 1.5 ms, so unpacking is not the cause. With AMX, the Xeon above
  reached the target.

## Equal bits

`checkpoint` and `int8` keep their digests. All formats and layouts give the same digests with AMX, AVX-512 (with and
without VNNI), AVX2 (with and without AVX-VNNI) and baseline x86-64, and with numba 0.61. They also do with CPython and
numba for aarch64 under qemu, as Neoverse N1 (`sdot`) and as Cortex-A72. No Arm hardware was timed.

## Compiling

The kernels of a dense `int8` model take 1.7 times as long to compile as before (12.2 s against 7.2 s on a busy core, and
6.5 s on a quieter one). Each further layout adds about 2.5 s. LLVM is only a third of that, and the rest is numba's
Python, spread over its passes. A process compiles only the layouts that its model has.

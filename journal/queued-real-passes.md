# A queued pass for real models

S4 asks that a device has its next pass queued before the current one ends. `InlineDevice` does that. `ThreadDevice`
waits for the event loop between passes. Commit d9f47fc queued one pass behind the running one, with its tests. The next
commit removed it: decode gained nothing beyond the noise, and streams waited longer beside a prompt.

All runs use SmolLM2-135M-Instruct in 4 stages, started as in `benchmarks/model_serving.py`: each stage on one core,
which its event loop, the two entry nodes and the client share. The other 28 cores were saturated, and other programs
used these four in some runs. Rates are tokens/s.

## The idle time

The share of the elapsed time in which a device was idle although a micro-batch had arrived, from timestamps around
`compute_outputs`. Ranges are over the stages of one run. For the prompt they leave out the last stage, which is 80% idle.

| Format | Load | Busy | Idle with work queued | Of that, work that preceded the last pass's end |
|---|---|---|---|---|
| checkpoint | 16 streams | 59-83% | 2.8-3.7% | 0.8-2.9% |
| checkpoint | 1,000-token prompt | 68-79% | 0.6-0.8% | 0.6-0.8% |
| int8 | 16 streams | 53-70% | 4.2-8.2% | 2.0-5.5% |
| int8 | 1,000-token prompt | 63-81% | 1.5-3.7% | 1.4-3.6% |

A queued pass can remove only the last column: 0.2 to 1 ms for each pass. The event loop needs the same core for its
sending and receiving, so on a CPU even that time mostly moves into the next pass.

## The design

After a pass without an error, the device's thread started the queued one if no sequence had closed and the lease and
epoch held. Otherwise the event loop rebuilt the pass from its open sequences. So caches were still freed only while the
device was idle, and hang detection needed no change. It added 39 lines. Every run gave the same text for 16 streams.

"Tokens only", which was not committed, queued a pass only while no prompt chunk or replay waited.

## Results

Each ratio compares adjacent runs with and without the change: the median, and the range.

| Figure | Queued, 12 pairs | Higher in | Tokens only, 6 pairs |
|---|---|---|---|
| 1 stream | 0.99 (0.84-1.37) | 6 | 0.99 (0.86-1.17) |
| 16 streams | 1.02 (0.88-1.39) | 8 | 1.01 (0.82-1.19) |
| Prefill | 1.13 (0.81-1.45) | 10 | 1.06 (0.92-1.46) |
| Longest gap of 8 streams beside a 1,000-token prompt | 1.37 (0.42-2.42) | 8 | 1.01 (0.47-1.44) |
| Their median gap | 1.46 (0.40-2.46) | 11 | 1.11 (0.36-1.53) |
| That prompt's first token | 0.83 (0.62-1.19) | 2 | 0.95 (0.68-1.09) |

- In runs 4 to 6, which had the timestamps, the stages' mean idle time with work queued fell at 16 streams from 3.0-3.9%
  to 2.0-2.8% (checkpoint), and from 4.6-5.4% to 2.8-3.7% (int8).
- Prefill may have gained, but the idle time explains at most 4%. "Tokens only" runs a lone prompt as before, so its
  prefill ratios show the noise, and they are as wide.
- The likely cause of the gaps: a chunk is queued while no token waits, so a token that arrives next waits for two chunks
  at a stage. The prompt's earlier first token is the other side of that.

Try it again with a GPU backend, whose passes are shorter and do not share the event loop's core. Start from "tokens
only", or let an arriving token replace a queued chunk.

| Format | Run | Version | Load average | 1 stream | 16 streams | Prefill | Longest gap, ms | Median gap, ms | First token, s |
|---|---|---|---|---|---|---|---|---|---|
| checkpoint | 1 | before | 263 | 53 | 486 | 975 | 385 | 257 | 1.13 |
| checkpoint | 1 | queued | 306 | 55 | 542 | 1,114 | 162 | 102 | 0.93 |
| checkpoint | 1 | tokens only | 241 | 49 | 437 | 920 | 182 | 92 | 1.14 |
| checkpoint | 2 | before | 189 | 56 | 480 | 973 | 172 | 100 | 1.33 |
| checkpoint | 2 | queued | 184 | 49 | 490 | 998 | 215 | 143 | 1.12 |
| checkpoint | 2 | tokens only | 172 | 48 | 448 | 891 | 173 | 112 | 1.45 |
| checkpoint | 3 | before | 147 | 46 | 439 | 794 | 266 | 177 | 1.43 |
| checkpoint | 3 | queued | 150 | 50 | 443 | 1,152 | 644 | 348 | 0.89 |
| checkpoint | 3 | tokens only | 148 | 54 | 523 | 1,135 | 141 | 108 | 1.10 |
| checkpoint | 4 | queued | 129 | 58 | 505 | 1,066 | 181 | 93 | 1.24 |
| checkpoint | 4 | before | 121 | 54 | 531 | 1,109 | 131 | 76 | 1.04 |
| checkpoint | 5 | queued | 131 | 56 | 615 | 1,195 | 182 | 121 | 1.05 |
| checkpoint | 5 | before | 148 | 54 | 574 | 1,156 | 113 | 82 | 1.14 |
| checkpoint | 6 | queued | 160 | 64 | 491 | 1,424 | 197 | 103 | 1.21 |
| checkpoint | 6 | before | 167 | 74 | 443 | 1,268 | 144 | 84 | 1.02 |
| int8 | 1 | before | 149 | 88 | 750 | 1,812 | 91 | 48 | 0.71 |
| int8 | 1 | queued | 139 | 84 | 839 | 2,074 | 168 | 118 | 0.55 |
| int8 | 1 | tokens only | 133 | 102 | 838 | 2,647 | 131 | 74 | 0.48 |
| int8 | 2 | before | 132 | 90 | 822 | 1,980 | 128 | 64 | 0.53 |
| int8 | 2 | queued | 106 | 75 | 793 | 2,115 | 186 | 96 | 0.53 |
| int8 | 2 | tokens only | 92 | 94 | 890 | 2,213 | 131 | 69 | 0.52 |
| int8 | 3 | before | 79 | 92 | 837 | 1,708 | 151 | 69 | 0.67 |
| int8 | 3 | queued | 63 | 81 | 769 | 2,407 | 151 | 91 | 0.52 |
| int8 | 3 | tokens only | 86 | 84 | 688 | 1,726 | 172 | 78 | 0.62 |
| int8 | 4 | queued | 164 | 118 | 802 | 2,191 | 210 | 123 | 0.42 |
| int8 | 4 | before | 162 | 131 | 906 | 2,708 | 112 | 63 | 0.55 |
| int8 | 5 | queued | 152 | 112 | 987 | 2,316 | 168 | 111 | 0.56 |
| int8 | 5 | before | 128 | 81 | 709 | 1,988 | 201 | 102 | 0.60 |
| int8 | 6 | queued | 110 | 103 | 676 | 2,177 | 156 | 92 | 0.47 |
| int8 | 6 | before | 86 | 83 | 667 | 1,658 | 182 | 63 | 0.69 |

## The final code against llama.cpp

`model_serving.py compare`, with the native build of [llama-cpp-comparison.md](llama-cpp-comparison.md). Other programs
used at most 3% of any of the four cores before each run.

| Run | Server | Load average | 1 stream | 16 streams | Prefill |
|---|---|---|---|---|---|
| 1 | checkpoint | 67 | 58 | 438 | 1,030 |
| 1 | int8 | 115 | 89 | 716 | 1,632 |
| 1 | q8_0 | 153 | 115 | 380 | 748 |
| 1 | f16 | 156 | 95 | 417 | 885 |
| 2 | checkpoint | 157 | 65 | 482 | 1,442 |
| 2 | int8 | 156 | 94 | 765 | 1,649 |
| 2 | q8_0 | 154 | 114 | 450 | 967 |
| 2 | f16 | 162 | 88 | 512 | 1,086 |
| 3 | checkpoint | 171 | 54 | 479 | 1,294 |
| 3 | int8 | 193 | 78 | 692 | 1,714 |
| 3 | q8_0 | 198 | 110 | 396 | 776 |
| 3 | f16 | 210 | 86 | 522 | 1,222 |

| Ratio to the faster format | 1 stream | 16 streams | Prefill |
|---|---|---|---|
| checkpoint | 0.51, 0.57, 0.49 | 1.05, 0.94, 0.92 | 1.16, 1.33, 1.06 |
| int8 | 0.78, 0.83, 0.71 | 1.71, 1.49, 1.33 | 1.85, 1.52, 1.40 |

Neither format reached twice llama.cpp's rate at 16 streams in any run.

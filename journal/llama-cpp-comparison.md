# Comparing with llama.cpp

0.3.0 was compared with Q8_0 alone. On SmolLM2-135M, F16 was faster in all six runs below at 16 streams and in prefill,
so `model_serving.py compare` takes the faster format for each figure of each run.

conda-forge's build (9222, `cpu_mkl`) reports only SSE3, so these runs use the native one of `build_llama_cpp.sh`.

    taskset -c 28-31 python benchmarks/model_serving.py compare --model HuggingFaceTB/SmolLM2-135M-Instruct --llama-cpp DIR

They ran on 4 cores of a 32-core AMD EPYC virtual machine that was never idle. "Busy" is other programs' mean use of
those cores in the second before a run. Rates are tokens/s. No request got 429.

## Other programs on the same cores

| Run | Server | Load average | Busy | 1 stream | 16 streams | Prefill |
|---|---|---|---|---|---|---|
| 1 | checkpoint | 30 | 89% | 70 | 436 | 1,102 |
| 1 | int8 | 30 | 81% | 87 | 811 | 2,558 |
| 1 | q8_0 | 31 | 88% | 147 | 391 | 662 |
| 1 | f16 | 33 | 69% | 136 | 527 | 859 |
| 2 | checkpoint | 34 | 96% | 60 | 576 | 1,115 |
| 2 | int8 | 37 | 100% | 109 | 1,019 | 2,825 |
| 2 | q8_0 | 33 | 47% | 147 | 421 | 892 |
| 2 | f16 | 31 | 95% | 92 | 581 | 938 |
| 3 | checkpoint | 29 | 31% | 62 | 751 | 1,305 |
| 3 | int8 | 26 | 97% | 158 | 1,292 | 2,284 |
| 3 | q8_0 | 27 | 62% | 147 | 445 | 833 |
| 3 | f16 | 26 | 33% | 116 | 550 | 1,024 |

| Ratio to the faster format | 1 stream | 16 streams | Prefill |
|---|---|---|---|
| checkpoint | 0.48, 0.41, 0.42 | 0.83, 0.99, 1.37 | 1.28, 1.19, 1.27 |
| int8 | 0.59, 0.74, 1.07 | 1.54, 1.75, 2.35 | 2.98, 3.01, 2.23 |

## Mostly free cores, with the rest of the machine saturated

| Run | Server | Load average | Busy | 1 stream | 16 streams | Prefill |
|---|---|---|---|---|---|---|
| 1 | checkpoint | 128 | 19% | 65 | 743 | 1,378 |
| 1 | int8 | 136 | 6% | 100 | 1,087 | 2,175 |
| 1 | q8_0 | 149 | 1% | 103 | 300 | 543 |
| 1 | f16 | 168 | 22% | 98 | 403 | 811 |
| 2 | checkpoint | 238 | 0% | 57 | 540 | 1,000 |
| 2 | int8 | 267 | 0% | 79 | 748 | 1,967 |
| 2 | q8_0 | 287 | 0% | 118 | 344 | 723 |
| 2 | f16 | 303 | 0% | 119 | 375 | 865 |
| 3 | checkpoint | 326 | 10% | 61 | 582 | 1,413 |
| 3 | int8 | 335 | 16% | 66 | 802 | 1,810 |
| 3 | q8_0 | 346 | 29% | 119 | 321 | 565 |
| 3 | f16 | 359 | 32% | 121 | 539 | 1,028 |

| Ratio to the faster format | 1 stream | 16 streams | Prefill |
|---|---|---|---|
| checkpoint | 0.63, 0.48, 0.50 | 1.84, 1.44, 1.08 | 1.70, 1.16, 1.37 |
| int8 | 0.97, 0.67, 0.54 | 2.70, 1.99, 1.49 | 2.68, 2.27, 1.76 |

`int8` met the target of twice the rate at 16 streams in two of six runs, and the default format in none.

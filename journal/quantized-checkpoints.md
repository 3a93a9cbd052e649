# Reading GGUF files and FP8 checkpoints

## Problem

Most large models that run on CPUs are published quantized, and a 235B model is 470 GB in bfloat16. A directory with a
GGUF file got "has no config.json".

## Weights

| Option | Result |
|---|---|
| Dequantize, and pack as `int4` | The two rounding errors add up. |
| Dequantize, and pack as `int8` | A 4-bit model needs twice its memory and bandwidth. |
| **Keep the codes and scales, and only reorder them** | Chosen for six types. Others become bfloat16, which adds no error worth measuring. |

Mean KL divergence over 765 positions of English. "Exact" dequantizes the file with the gguf library, and computes in
float32. The other columns are against the unquantized weights.

| File | Exact | stagewire | stagewire from exact | llama.cpp |
|---|---|---|---|---|
| SmolLM2-1.7B, Q8_0 | 0.0010 | 0.0029 | 0.0020 | 0.0029 |
| SmolLM2-1.7B, Q4_0 | 0.1147 | 0.1170 | 0.0015 | 0.123 |
| SmolLM2-1.7B, Q4_K_M | 0.0713 | 0.0723 | 0.0014 | 0.091 |
| Granite 1B, Q4_K_M | 0.0982 | 0.0983 | 0.0023 | |
| SmolLM2-135M, FP8 in blocks of 128, as bfloat16 | 0.0112 | 0.0113 | 0.00004 | |
| The same as `int8` | 0.0112 | 0.0144 | 0.0022 | |

The unpacked weights equal the library's bit for bit, so all of the difference comes from rounding the products' inputs to
8 bits in groups of 32. For Q8_0 that is twice the file's own error. Inputs of 16 bits would remove it, at half the rate
of the multiply instructions.

FP8 has no kernel. Its values have 3 or 4 significant bits, so bfloat16 holds them times their scale almost exactly.

## Header and tokenizer

- The gguf library's reader maps the whole file, and took 8.5 s for Qwen2's vocabulary, because it creates several numpy
  arrays for each string. A parser of 60 lines takes 0.19 s and reads from a stream, so a node closes its request to
  the Hub after the header. The library supplies the constants, the other types' dequantization, and the tests' files.
- That header is unverified, so its digest is part of the fingerprint, and a stage compares it with the verified file's.
- The metadata is translated into the JSON files of a transformers checkpoint, so tools, grammars and templates have one
  code path. The converter in the transformers library needs that library at run time.
- With llama.cpp's vocabularies, all 46 of its test texts give its token ids for `gpt-2`, `llama-bpe`, `qwen2`, `refact`
  and `starcoder`. For SentencePiece, the 15 that start with a space differ: llama.cpp adds another, and transformers does
  not. Chat templates are written for the latter.
- On 120,000 tokens of this project, SmolLM2's file gives the ids of its `tokenizer.json`. Granite's differs in 5
  paragraphs, because the converter names its rule `refact`, which also splits at digits.
- An unknown metadata key of the architecture is refused. Ignoring one, such as a sliding window, would give wrong answers
  without an error.

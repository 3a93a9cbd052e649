# The synthetic model's forward pass

The transform runs once per hop, so its cost is part of every throughput figure. One 64 KiB position in a warm cache,
best of 25 runs on an AMD EPYC:

| Step | µs |
|---|---|
| xor, multiply and add, allocating each result | 4.86 |
| In place, with numpy scalars | 3.81 |
| In place, with reused 0-d arrays as the scalars (chosen) | 3.09 |
| The same with buffers aligned to 16 bytes, not 64 | 3.59 |
| The same with an unaligned activation | 9.18 |
| xxh3 of the activation | 0.65 |
| All of `forward` | 5.67 |
| The same function written plainly, with a list of rows | 7.40 |

Three numpy passes and the hash are 3.7 µs, the floor without a fused kernel. The rest is the KV row and the interpreter.
Alignment to 64 bytes would gain 0.5 µs and was left out. Alignment to the word size matters, and the transport gives 16.
On the same machine under other load, `benchmarks/model_forward.py` gave a median of 10 µs per position and stage.

Rows are kept in a list until 16 are joined into a block. The cache and the block store then share that `bytes` object.
With 64 KiB rows a position took 60 to 111 µs, against 54 to 56 for a plain list of rows, which never builds blocks and
would double the memory if it did.

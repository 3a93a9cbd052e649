"""Measures attention at long contexts, in 4 layers whose matrices are negligible. Run it under taskset.

    python benchmarks/model_attention.py [QUERY_HEADS KV_HEADS HEAD_SIZE]

The default heads are those of Llama 3.1 8B. The last line is a digest of all results, for comparing two versions.
"""

import hashlib
import os
import statistics
import sys
import time

import numpy as np

from stagewire.model.block_pool import create_block
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.model.llama.families import parse_architecture
from stagewire.model.llama.self_test import PseudorandomTensors
from stagewire.model.llama.stage import LlamaStage

LAYER_COUNT, HIDDEN_SIZE = 4, 128
CONTEXT_SIZES = (8000, 32000)
REPEAT_COUNTS = {1: 25, 120: 3}  # For each row count.


def main() -> None:
    head_count, kv_head_count, head_size = map(int, sys.argv[1:] or (32, 8, 128))
    config = {"model_type": "llama", "vocab_size": 128, "hidden_size": HIDDEN_SIZE, "intermediate_size": 64}
    config |= {"num_attention_heads": head_count, "num_key_value_heads": kv_head_count, "head_dim": head_size}
    architecture = parse_architecture(config | {"num_hidden_layers": LAYER_COUNT, "max_position_embeddings": 2**16})
    thread_count, digest = len(os.sched_getaffinity(0)), hashlib.sha256()
    stage = LlamaStage(architecture, PseudorandomTensors(), range(LAYER_COUNT), None, "int8", thread_count)
    stage.forward([cache := stage.create_cache(())], [BLOCK_POSITIONS], stage.embed_tokens(range(BLOCK_POSITIONS)))
    block = memoryview(cache.read_block(0))
    blocks = [create_block([block]) for _ in range(max(CONTEXT_SIZES) // BLOCK_POSITIONS)]
    for row_count, repeat_count in REPEAT_COUNTS.items():
        for context_size in CONTEXT_SIZES:
            durations_s, context = [], blocks[: context_size // BLOCK_POSITIONS]
            for _ in range(repeat_count):
                cache, activations = stage.create_cache(context), stage.embed_tokens(range(row_count))
                start_time = time.perf_counter()
                stage.forward([cache], [row_count], activations)
                durations_s.append(time.perf_counter() - start_time)
            digest.update(activations)
            duration_s = statistics.median(durations_s)
            operation_count = 4 * row_count * context_size * LAYER_COUNT * head_count * head_size
            rates = np.array([len(context) * block.nbytes, operation_count]) / duration_s / 1e9
            print(
                f"{row_count} at {context_size}: {1000 * duration_s:.1f} ms, {rates[0]:.0f} GB/s, {rates[1]:.0f} GFLOPS"
            )
    print(digest.hexdigest()[:16])


if __name__ == "__main__":
    main()

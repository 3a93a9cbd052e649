"""Measures the passes of one stage, without the runtime. Run it under taskset, which sets its thread count.

Usage: python benchmarks/model_forward.py [CONFIG_FILE]
"""

import statistics
import sys
import time
from pathlib import Path

import numpy as np

from stagewire.config import load_config
from stagewire.model.backends import create_backend

REPEAT_COUNT = 15
CHUNK_POSITIONS = 120


def measure_pass(stage, caches: list, position_count: int) -> float:
    activations = stage.embed_tokens(range(position_count * len(caches)))
    start_time = time.perf_counter()
    stage.forward(caches, [position_count] * len(caches), activations)
    return time.perf_counter() - start_time


def measure_read_bandwidth() -> float:
    """Return the bytes per second that one core reads from memory, which bounds a pass of one token."""
    values, durations_s = np.ones(2**27, np.int64), []
    for _ in range(REPEAT_COUNT):
        start_time = time.perf_counter()
        values.max()
        durations_s.append(time.perf_counter() - start_time)
    return values.nbytes / statistics.median(durations_s)


def main() -> None:
    backend = create_backend(load_config(Path(sys.argv[1]) if sys.argv[1:] else None).model)
    print(f"one core reads {measure_read_bandwidth() / 1e9:.1f} GB/s")
    stage = backend.load_stage(0)
    for sequence_count in (1, 2, 4, 8, 16):
        caches = [stage.create_cache(()) for _ in range(sequence_count)]
        measure_pass(stage, caches, 32)
        durations_ms = [1000 * measure_pass(stage, caches, 1) for _ in range(REPEAT_COUNT)]
        print(
            f"decode {sequence_count}: median {statistics.median(durations_ms):.2f}, worst {max(durations_ms):.2f} ms"
        )
    caches = [stage.create_cache(())]
    for start in range(0, min(1000, backend.max_context_tokens - CHUNK_POSITIONS), CHUNK_POSITIONS):
        print(f"{CHUNK_POSITIONS} positions from {start}: {1000 * measure_pass(stage, caches, CHUNK_POSITIONS):.1f} ms")


if __name__ == "__main__":
    main()

"""How many KV blocks a stage stores."""

import os
from pathlib import Path

from stagewire.config import Config
from stagewire.errors import UsageError
from stagewire.model.cgroups import read_cgroup_files
from stagewire.model.interface import BLOCK_POSITIONS, ModelBackend
from stagewire.pipeline.messages import MAX_RUNNING_ATTEMPTS, count_blocks

BLOCK_OVERHEAD_BYTES = 384  # The key, the object headers and the table entries.
DEFAULT_BUDGET_CONTEXTS = 16
MIN_BUDGET_LIMIT_BYTES = 4 * 2**30
MAX_BUDGET_LIMIT_BYTES = 8 * 2**30
MAX_PREFIX_CACHE_BYTES = 256 * 2**20  # Under the default budget.


def read_memory_limit(root: Path = Path("/")) -> int:
    """Return the bytes of memory that this process may use: the machine's, or less if a cgroup limits it."""
    texts = (text.strip() for text in read_cgroup_files("memory", ("memory.limit_in_bytes", "memory.max"), root))
    limits = (int(text) for text in texts if text.isdigit())
    return min([os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"), *limits])


def compute_budget_limit(memory_bytes: int) -> int:
    """Return the most bytes of a default budget: a quarter of the memory within fixed bounds, and at most half."""
    return min(max(memory_bytes // 4, MIN_BUDGET_LIMIT_BYTES), MAX_BUDGET_LIMIT_BYTES, memory_bytes // 2)


def compute_capacities(config: Config, backend: ModelBackend) -> tuple[int, int]:
    """Return the most blocks to store in all, and the most to keep for finished requests.

    A request reserves its whole output limit, but a reserved block uses no memory until it is written. So the default
    budget has room for the largest limit of every stream, as far as the memory allows.
    """
    block_bytes = BLOCK_POSITIONS * backend.kv_bytes_per_token + BLOCK_OVERHEAD_BYTES
    context_blocks = count_blocks(backend.max_context_tokens)
    if config.stage.kv_budget_mib is None:
        memory_bytes = read_memory_limit()
        if (max_blocks := memory_bytes // 2 // block_bytes) < context_blocks:
            raise UsageError(
                f"one sequence of max_context_tokens = {backend.max_context_tokens} needs "
                f"{context_blocks * block_bytes / 2**20:.0f} MiB of KV blocks, over half of this stage's "
                f"{memory_bytes // 2**20} MiB of memory: lower [model] max_context_tokens, or set [stage] kv_budget_mib"
            )
        limit_blocks = compute_budget_limit(memory_bytes) // block_bytes
        min_blocks = min(2 * context_blocks, max_blocks)  # One sequence, and the copy of another.
        output_blocks = min(count_blocks(config.model.get_output_limit(backend.max_context_tokens)), context_blocks)
        base_capacity = min(DEFAULT_BUDGET_CONTEXTS * context_blocks, limit_blocks)
        capacity = max(base_capacity, min(MAX_RUNNING_ATTEMPTS * output_blocks, limit_blocks), min_blocks)
        return capacity, min(base_capacity // 2, MAX_PREFIX_CACHE_BYTES // block_bytes)
    capacity = int(config.stage.kv_budget_mib * 2**20) // block_bytes
    if capacity < context_blocks:
        raise UsageError(
            f"[stage] kv_budget_mib is {config.stage.kv_budget_mib:g}, but one sequence of max_context_tokens = "
            f"{backend.max_context_tokens} needs {context_blocks * block_bytes / 2**20:.3g}"
        )
    return capacity, capacity

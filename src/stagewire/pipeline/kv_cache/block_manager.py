"""Immutable KV blocks under a memory budget, addressed by a hash chain over their tokens (I6)."""

import hashlib
import json
import os
from collections import OrderedDict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from stagewire.actor import ActorAddress
from stagewire.config import Config
from stagewire.errors import UsageError
from stagewire.model.interface import BLOCK_POSITIONS, KvBlock, ModelBackend
from stagewire.pipeline.messages import count_blocks
from stagewire.transport.interface import Clock

BLOCK_OVERHEAD_BYTES = 384  # The key, the object headers and the table entries.
DEFAULT_BUDGET_CONTEXTS = 16
MIN_BUDGET_LIMIT_BYTES = 4 * 2**30
MAX_BUDGET_LIMIT_BYTES = 8 * 2**30
MAX_PREFIX_CACHE_BYTES = 256 * 2**20  # Under the default budget.
RETENTION_S = 120.0


def compute_root_key(fingerprint: str, stage_index: int, cache_namespace: str) -> bytes:
    return hashlib.sha256(json.dumps([fingerprint, stage_index, cache_namespace]).encode()).digest()


def compute_block_key(previous_key: bytes, packed_token_ids: bytes) -> bytes:
    return hashlib.sha256(previous_key + packed_token_ids).digest()


def compute_budget_limit() -> int:
    """Return the most bytes of a default budget: a quarter of the machine's memory, within fixed bounds."""
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return min(max(memory_bytes // 4, MIN_BUDGET_LIMIT_BYTES), MAX_BUDGET_LIMIT_BYTES)


def compute_capacities(config: Config, backend: ModelBackend) -> tuple[int, int]:
    """Return the most blocks to store in all, and the most to keep for finished requests."""
    block_bytes = BLOCK_POSITIONS * backend.kv_bytes_per_token + BLOCK_OVERHEAD_BYTES
    context_blocks = count_blocks(backend.max_context_tokens + config.model.max_output_tokens)
    if config.stage.kv_budget_mib is None:
        capacity = min(DEFAULT_BUDGET_CONTEXTS * context_blocks, compute_budget_limit() // block_bytes)
        return max(capacity, context_blocks), min(capacity // 4, MAX_PREFIX_CACHE_BYTES // block_bytes)
    capacity = int(config.stage.kv_budget_mib * 2**20) // block_bytes
    if capacity < context_blocks:
        raise UsageError(
            f"[stage] kv_budget_mib is {config.stage.kv_budget_mib:g}, but one sequence of max_context_tokens = "
            f"{backend.max_context_tokens} needs {context_blocks * block_bytes / 2**20:.3g}"
        )
    return capacity, capacity


@dataclass(slots=True, eq=False)
class Block:
    key: bytes
    data: KvBlock
    pin_count: int = 0
    request_id: str | None = None  # The live request for which the block is retained.
    source: ActorAddress | None = None  # The stage that sent it for that request, and so holds it too.


class BlockManager:
    """Evicts the blocks of finished requests first, then those retained for live requests, and never pinned ones.

    A reservation evicts nothing by itself. Its room holds copies until the sequence pins blocks of its own.
    """

    def __init__(self, clock: Clock, capacity: int, cache_capacity: int) -> None:
        self.capacity = capacity
        self.reserved_count = 0
        self.blocks: dict[bytes, Block] = {}
        self._clock = clock
        self._cache_capacity = cache_capacity
        self._cached: OrderedDict[bytes, None] = OrderedDict()
        self._retentions: OrderedDict[str, tuple[float, dict[bytes, None]]] = OrderedDict()

    def reserve_blocks(self, count: int) -> None:
        self.reserved_count += count

    def cancel_reservation(self, count: int) -> None:
        self.reserved_count -= count

    def pin_block(self, key: bytes, data: KvBlock) -> Block:
        block = self._insert_block(key, data)
        self._cached.pop(key, None)
        block.pin_count += 1
        if len(self.blocks) > self.capacity:
            self._evict_blocks()
        return block

    def pin_prefix(self, keys: Iterable[bytes]) -> list[Block]:
        """Pin the blocks of `keys`, up to the first that is absent."""
        pinned = []
        for key in keys:
            if key not in self.blocks:
                break
            pinned.append(self.pin_block(key, b""))
        return pinned

    def unpin_blocks(self, blocks: Sequence[Block], request_id: str) -> None:
        """Unpin `blocks`, and retain them for a later attempt of `request_id`."""
        for block in blocks:
            block.pin_count -= 1
        self.retain_blocks(request_id, ((block.key, block.data) for block in blocks))

    def retain_blocks(
        self, request_id: str, entries: Iterable[tuple[bytes, KvBlock]], source: ActorAddress | None = None
    ) -> None:
        """Store each (key, data) until `release_request`, or for `RETENTION_S` after the request's last block."""
        now = self._clock.now()
        _, keys = self._retentions.pop(request_id, (now, {}))
        self._retentions[request_id] = now + RETENTION_S, keys
        for key, data in entries:
            self._assign_block(self._insert_block(key, data), request_id, source)
            keys[key] = None
        while self._retentions[oldest_id := next(iter(self._retentions))][0] < now:
            self.release_request(oldest_id)
        self._evict_blocks()

    def release_request(self, request_id: str) -> None:
        """Move the request's blocks to the prefix cache, its last block first in the eviction order."""
        _, keys = self._retentions.pop(request_id, (0.0, {}))
        for key in reversed(keys):
            block = self.blocks.get(key)
            if block is not None and block.request_id == request_id:
                self._assign_block(block, None)
        self._evict_blocks()

    def _insert_block(self, key: bytes, data: KvBlock) -> Block:
        block = self.blocks.get(key)
        if block is None:
            block = self.blocks[key] = Block(key, data)
        return block

    def _assign_block(self, block: Block, request_id: str | None, source: ActorAddress | None = None) -> None:
        self._cached.pop(block.key, None)
        block.request_id, block.source = request_id, source
        if request_id is None and block.pin_count == 0:
            self._cached[block.key] = None

    def _evict_blocks(self) -> None:
        while self._cached and (len(self._cached) > self._cache_capacity or len(self.blocks) > self.capacity):
            del self.blocks[self._cached.popitem(last=False)[0]]
        while self._retentions and len(self.blocks) > self.capacity:
            # The request that has gone longest without a new block has most likely continued elsewhere.
            request_id, (_, keys) = next(iter(self._retentions.items()))
            if not keys:
                del self._retentions[request_id]
                continue
            block = self.blocks.get(keys.popitem()[0])  # Its last block first: a block is useless without its prefix.
            if block is not None and block.request_id == request_id:
                block.request_id = block.source = None
                if block.pin_count == 0:
                    del self.blocks[block.key]

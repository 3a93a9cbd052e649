"""Immutable KV blocks under a memory budget, addressed by a hash chain over their tokens (I6)."""

import hashlib
import itertools
import json
import math
from collections import OrderedDict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from stagewire.model.interface import KvBlock
from stagewire.pipeline.messages import TOKEN_ID_BYTES
from stagewire.transport.interface import Clock

RETENTION_S = 120.0
MAX_IDLE_REQUEST_COUNT = 128  # For each block, which many requests with a common prefix may share.


def compute_root_key(fingerprint: str, stage_index: int, cache_namespace: str) -> bytes:
    return hashlib.sha256(json.dumps([fingerprint, stage_index, cache_namespace]).encode()).digest()


def compute_block_key(previous_key: bytes, packed_token_ids: bytes) -> bytes:
    return hashlib.sha256(previous_key + packed_token_ids).digest()


@dataclass(slots=True, eq=False)
class Block:
    key: bytes
    data: KvBlock
    pin_count: int = 0
    request_id: str | None = None  # The live request for which the block is retained.
    expires_at: float = -math.inf  # Then only a request that retains the block finds it, unless it is pinned.
    idle_request_ids: tuple[str, ...] = ()  # The latest unfinished requests whose retention of the block timed out.


class RowCopy(NamedTuple):
    """The rows of the incomplete block that follows `previous_key`."""

    previous_key: bytes
    packed_token_ids: bytes
    rows: list[bytes]


class BlockManager:
    """Evicts the blocks of finished requests first, then those retained for live requests, and never pinned ones.

    A reservation evicts nothing by itself. Its room holds copies until the sequence pins blocks of its own.
    """

    def __init__(self, clock: Clock, capacity: int, cache_capacity: int) -> None:
        self.capacity = capacity
        self.blocks: dict[bytes, Block] = {}
        self.row_copies: dict[str, RowCopy] = {}  # By request id.
        self._clock = clock
        self._cache_capacity = cache_capacity
        self._cached: OrderedDict[bytes, None] = OrderedDict()
        self._retentions: OrderedDict[str, tuple[float, dict[bytes, None]]] = OrderedDict()

    def pin_block(self, key: bytes, data: KvBlock) -> Block:
        block = self._insert_block(key, data)
        self._cached.pop(key, None)
        block.pin_count += 1
        if len(self.blocks) > self.capacity:
            self._evict_blocks()
        return block

    def pin_prefix(self, keys: Iterable[bytes], request_id: str = "") -> list[Block]:
        """Pin the blocks that `find_prefix` returns."""
        return [self.pin_block(block.key, block.data) for block in self.find_prefix(keys, request_id)]

    def find_prefix(self, keys: Iterable[bytes], request_id: str = "") -> list[Block]:
        """Return the blocks of `keys`, up to the first that is absent, or expired and not used by `request_id`."""
        now, (_, retained_keys) = self._clock.now(), self._retentions.get(request_id, (0.0, {}))

        def is_available(key: bytes) -> bool:
            if (block := self.blocks.get(key)) is None:
                return False
            is_own = key in retained_keys or request_id in block.idle_request_ids
            return is_own or block.pin_count > 0 or now < block.expires_at

        return [self.blocks[key] for key in itertools.takewhile(is_available, keys)]

    def find_rows(self, request_id: str, previous_key: bytes, packed_token_ids: bytes) -> list[bytes]:
        """Return the copied rows that follow the block `previous_key`, for as many of the tokens as have one."""
        copy = self.row_copies.get(request_id)
        if copy is None or copy.previous_key != previous_key:
            return []
        byte_count = min(len(packed_token_ids), len(copy.packed_token_ids))
        is_match = packed_token_ids[:byte_count] == copy.packed_token_ids[:byte_count]
        return copy.rows[: byte_count // TOKEN_ID_BYTES] if is_match else []

    def unpin_blocks(self, blocks: Sequence[Block], request_id: str, lifetime_s: float = math.inf) -> None:
        """Unpin `blocks`, and retain them for a later attempt of `request_id`, as in `retain_blocks`."""
        for block in blocks:
            block.pin_count -= 1
        self.retain_blocks(request_id, ((block.key, block.data) for block in blocks), lifetime_s)

    def retain_blocks(
        self, request_id: str, entries: Iterable[tuple[bytes, KvBlock]], lifetime_s: float = math.inf
    ) -> None:
        """Store each (key, data) until `release_request`, or for `RETENTION_S` after the request's last block.

        Other requests find them for `lifetime_s`, so that the cache confirms no prompt whose request has expired.
        """
        now = self._clock.now()
        _, keys = self._retentions.pop(request_id, (now, {}))
        self._retentions[request_id] = now + RETENTION_S, keys
        for key, data in entries:
            block = self._insert_block(key, data)
            block.expires_at = max(block.expires_at, now + lifetime_s)
            self._assign_block(block, request_id)
            keys[key] = None
        while self._retentions[oldest_id := next(iter(self._retentions))][0] < now:
            self._expire_retention(oldest_id)
        self._evict_blocks()

    def count_retained_blocks(self, retained_after: float) -> list[int]:
        """Return the block count of each unreleased request whose retention was renewed after `retained_after`."""
        return [len(keys) for ends_at, keys in self._retentions.values() if ends_at - RETENTION_S > retained_after]

    def release_request(self, request_id: str, *, is_copy: bool = False) -> None:
        """Move the request's blocks to the prefix cache, its last block first in the eviction order.

        A copy is evicted before all other blocks, because later prompts look for the stage that ran the request.
        """
        _, keys = self._retentions.pop(request_id, (0.0, {}))
        self.row_copies.pop(request_id, None)
        for key in keys if is_copy else reversed(keys):
            block = self.blocks.get(key)
            if block is not None and block.request_id == request_id:
                self._assign_block(block, None)
                if is_copy and key in self._cached:
                    self._cached.move_to_end(key, last=False)
        self._evict_blocks()

    def _expire_retention(self, request_id: str) -> None:
        """The request may only be waiting for its turn, so it finds its blocks until they are evicted."""
        for key in self._retentions[request_id][1]:
            if block := self.blocks.get(key):
                block.idle_request_ids = (*block.idle_request_ids, request_id)[-MAX_IDLE_REQUEST_COUNT:]
        self.release_request(request_id)

    def _insert_block(self, key: bytes, data: KvBlock) -> Block:
        block = self.blocks.get(key)
        if block is None:
            block = self.blocks[key] = Block(key, data)
        return block

    def _assign_block(self, block: Block, request_id: str | None) -> None:
        self._cached.pop(block.key, None)
        block.request_id = request_id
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
                self.row_copies.pop(request_id, None)
                continue
            block = self.blocks.get(keys.popitem()[0])  # Its last block first: a block is useless without its prefix.
            if block is not None and block.request_id == request_id:
                block.request_id = None
                if block.pin_count == 0:
                    del self.blocks[block.key]

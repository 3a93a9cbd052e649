"""Immutable KV blocks in memory and on disk, addressed by a hash chain over their tokens (I6)."""

import hashlib
import itertools
import json
import math
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from stagewire.model.interface import KvBlock
from stagewire.pipeline.messages import TOKEN_ID_BYTES
from stagewire.transport.interface import Clock

RETENTION_S = 120.0
DISK_RETENTION_S = 60.0  # For expired blocks. Their request may have ended unnoticed, with `store: false`.
RELEASE_SLICE_BLOCKS = 512  # About a millisecond of work, between which tokens pass.
MAX_IDLE_REQUEST_COUNT = 128  # For each block, which many requests with a common prefix may share.
RETAINED_KEY_BYTES = 64  # For each block of each retention.


def compute_root_key(fingerprint: str, stage_index: int, cache_namespace: str) -> bytes:
    return hashlib.sha256(json.dumps([fingerprint, stage_index, cache_namespace]).encode()).digest()


def compute_block_key(previous_key: bytes, packed_token_ids: bytes) -> bytes:
    return hashlib.sha256(previous_key + packed_token_ids).digest()


class Block(msgspec.Struct, eq=False, gc=False):
    key: bytes
    data: KvBlock  # Its bytes never change. A block that moves between memory and disk gets a new object.
    pin_count: int = 0
    request_id: str | None = None  # The live request for which the block is retained.
    expires_at: float = -math.inf  # Then only a request that retains the block finds it, unless it is pinned.
    idle_request_ids: tuple[str, ...] = ()  # The latest unfinished requests whose retention of the block timed out.
    is_prefix: bool = False  # A later prompt may look for it on this stage.
    checked_at: int | None = None  # The second in which `expire_blocks` looks at it.
    origin: int = 0  # `BlockChain.origin` of the request that computed it, or 0 if that is unknown.


class RowCopy(NamedTuple):
    """The rows of the incomplete block that follows `previous_key`."""

    previous_key: bytes
    packed_token_ids: bytes
    rows: list[bytes]


@dataclass(slots=True)
class _Retention:
    renewed_at: float = 0.0
    keys: dict[bytes, None] = field(default_factory=dict)
    evictable_keys: list[bytes] = field(default_factory=list)  # Those that may be in memory.
    is_erased: bool = False  # Its expired blocks have left the disk.


class BlockManager:
    """Evicts the blocks of finished requests first, then those retained for live requests, and never pinned ones.

    A block that has been written to disk is then only spilled. `DiskTier` writes blocks ahead of their eviction.
    """

    def __init__(self, clock: Clock, capacity: int) -> None:
        self.capacity = capacity
        self.pinned_count = 0
        self.duplicate_count = 0  # The buffers in sequences' caches that equal a block with another buffer.
        self.overhead_count = 0  # Other memory that grows with the traffic, in blocks. It displaces only `_cached`.
        self.blocks: dict[bytes, Block] = {}  # In memory.
        self.spilled_blocks: dict[bytes, Block] = {}  # Only on disk, so their `data` is empty.
        self.written_keys: set[bytes] = set()  # Of both kinds.
        self.row_copies: dict[str, RowCopy] = {}  # By request id.
        self.handle_pressure: Callable[[], None] = lambda: None  # Called while `select_unwritten_blocks` may have any.
        self.write_block: Callable[[Block], object] = lambda block: None  # The last chance for `record_write`.
        self.handle_erasure: Callable[[bytes], None] = lambda key: None  # The key has left `written_keys`.
        self._clock = clock
        # Neither pinned nor retained, in their order of eviction.
        self._cached: OrderedDict[bytes, None] = OrderedDict()
        self._spilled_cached: OrderedDict[bytes, None] = OrderedDict()
        self._unwritten_cached: OrderedDict[bytes, None] = OrderedDict()
        self._unwritten_live: OrderedDict[bytes, None] = OrderedDict()
        self._retentions: OrderedDict[str, _Retention] = OrderedDict()  # In their order of eviction.
        self._releases: deque[tuple[str, list[bytes], bool]] = deque()  # Arguments for `_release_blocks`.
        self._checked_keys: defaultdict[int, dict[bytes, None]] = defaultdict(dict)  # By `Block.checked_at`.

    @property
    def is_releasing(self) -> bool:
        """Whether `release_request` has yet to move some blocks to the prefix cache."""
        return bool(self._releases)

    @property
    def buffer_count(self) -> int:
        return len(self.blocks) + self.duplicate_count

    def count_retention_bytes(self) -> int:
        """Return the memory that retentions take beside their blocks."""
        row_bytes = sum(sum(map(len, copy.rows)) for copy in self.row_copies.values())
        return row_bytes + RETAINED_KEY_BYTES * sum(len(item.keys) for item in self._retentions.values())

    def set_capacity(self, capacity: int, overhead_count: int = 0) -> None:
        self.capacity, self.overhead_count = capacity, overhead_count
        self._evict_blocks()

    def get_block(self, key: bytes) -> Block | None:
        return self.blocks.get(key) or self.spilled_blocks.get(key)

    def pin_block(self, key: bytes, data: KvBlock) -> Block:
        """If the result's `data` is another buffer, the caller owes a decrement of `duplicate_count`."""
        block = self.blocks.get(key) or self._insert_block(key, data)
        if not block.pin_count:
            block.data = data  # The bytes are equal, but the sequence's cache keeps this buffer in memory anyway.
        self.duplicate_count += block.data is not data
        self._add_pin(block)
        self._evict_blocks()
        return block

    def pin_prefix(self, keys: Iterable[bytes], request_id: str = "") -> list[Block]:
        """Pin the blocks that `find_prefix` returns."""
        blocks = self.find_prefix(keys, request_id)
        for block in blocks:
            self._add_pin(block)
        return blocks

    def find_prefix(self, keys: Iterable[bytes], request_id: str = "") -> list[Block]:
        """Return the blocks of `keys`, up to the first that is not in memory, or expired and not `request_id`'s."""
        return self._take_available(map(self.blocks.get, keys), request_id)

    def find_spilled_prefix(self, keys: Iterable[bytes], request_id: str) -> list[bytes]:
        """Return the first of `keys` whose blocks are available only on disk."""
        return [block.key for block in self._take_available(map(self.spilled_blocks.get, keys), request_id)]

    def retain_prefix(self, keys: Iterable[bytes], request_id: str, lifetime_s: float, *, uses_disk: bool) -> int:
        """Retain the available blocks at the start of `keys`, as in `retain_blocks`, and return their number."""
        if blocks := self._take_available(map(self.get_block if uses_disk else self.blocks.get, keys), request_id):
            self._retain_blocks(request_id, blocks, lifetime_s)
        return len(blocks)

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
            self.pinned_count -= block.pin_count == 0
        self._retain_blocks(request_id, blocks, lifetime_s)
        self._evict_blocks()

    def retain_blocks(
        self,
        request_id: str,
        entries: Iterable[tuple[bytes, KvBlock]],
        lifetime_s: float = math.inf,
        *,
        is_idle: bool = False,
    ) -> None:
        """Store each (key, data) until `release_request`, or for `RETENTION_S` after the request's last block.

        Other requests find them for `lifetime_s`, so that the cache confirms no prompt whose request has expired.
        The blocks of an idle conversation displace those of no live request.
        """
        blocks = [self.blocks.get(key) or self._insert_block(key, data) for key, data in entries]
        self._retain_blocks(request_id, blocks, lifetime_s)
        if is_idle:
            self._retentions.move_to_end(request_id, last=False)
        self._evict_blocks()

    def count_retained_blocks(self, retained_after: float) -> list[int]:
        """Return the block count of each unreleased request whose retention was renewed after `retained_after`."""
        return [len(item.keys) for item in self._retentions.values() if item.renewed_at > retained_after]

    def release_request(self, request_id: str, *, is_expendable: bool = False) -> None:
        """Move the request's blocks to the prefix cache, its last block first in the eviction order.

        No later prompt looks for expendable blocks here, so they are evicted before all others, and never written.
        """
        keys = list(self._retentions.pop(request_id, _Retention()).keys)
        self.row_copies.pop(request_id, None)
        if len(keys) <= RELEASE_SLICE_BLOCKS:
            self._release_blocks(request_id, keys, is_expendable)
        else:
            starts = range(0, len(keys), RELEASE_SLICE_BLOCKS)
            if not self._releases:
                self._clock.call_soon(self._continue_releases)
            for start in starts if is_expendable else reversed(starts):
                self._releases.append((request_id, keys[start : start + RELEASE_SLICE_BLOCKS], is_expendable))
        self._evict_blocks()

    def expire_blocks(self) -> None:
        """End the retentions that have timed out, and free the blocks that no request can find. Call it each second."""
        now = self._clock.now()
        for request_id in list(self._retentions):
            if (retention := self._retentions.get(request_id)) is None:  # An earlier one's release has evicted it.
                continue
            if now - retention.renewed_at > RETENTION_S:
                self._expire_retention(request_id)
            elif now - retention.renewed_at > DISK_RETENTION_S and not retention.is_erased:
                retention.is_erased = True
                for block in filter(None, map(self.get_block, retention.keys)):
                    if block.request_id == request_id and block.expires_at <= now and block.pin_count == 0:
                        self.erase_from_disk(block.key)
        for second in [second for second in self._checked_keys if second <= now]:
            for block in filter(None, map(self.get_block, self._checked_keys.pop(second))):
                block.checked_at = None
                if block.key in self._cached or block.key in self._spilled_cached:
                    self._expire_block(block, now)

    def select_unwritten_blocks(self, max_count: int) -> list[Block]:
        """Return the next blocks to write, so that half of the memory could be evicted without a loss."""
        keys: Iterable[bytes] = self._unwritten_cached if self._is_half_full() else ()
        if 2 * (self.buffer_count - len(self._cached)) > self.capacity:
            keys = itertools.chain(keys, self._unwritten_live)
        return [self.blocks[key] for key in itertools.islice(keys, max_count)]

    def has_unwritten_blocks(self, keys: Iterable[bytes]) -> bool:
        """Return whether any of `keys` is in the prefix cache, and only in memory."""
        return not self._unwritten_cached.keys().isdisjoint(keys)

    def record_write(self, key: bytes) -> None:
        self.written_keys.add(key)
        self._unwritten_cached.pop(key, None)
        self._unwritten_live.pop(key, None)

    def evict_spilled_block(self) -> bool:
        """Return whether the disk had a block of a finished request."""
        if has_block := bool(self._spilled_cached):
            self.erase_from_disk(next(iter(self._spilled_cached)))
        return has_block

    def erase_from_disk(self, key: bytes) -> None:
        """If the block is in memory too, it stays there, and is written again only after its next use."""
        self._unwritten_cached.pop(key, None)
        self._unwritten_live.pop(key, None)
        if key in self.written_keys:
            self.written_keys.remove(key)
            if block := self.spilled_blocks.pop(key, None):
                self._spilled_cached.pop(key, None)
                self._cancel_check(block)
            self.handle_erasure(key)

    def _continue_releases(self) -> None:
        if self._releases:
            self._release_blocks(*self._releases.popleft())
            self._evict_blocks()
        if self._releases:
            self._clock.call_soon(self._continue_releases)

    def _finish_releases(self) -> None:
        while self._releases:
            self._release_blocks(*self._releases.popleft())

    def _release_blocks(self, request_id: str, keys: list[bytes], is_expendable: bool) -> None:
        expendable_keys = []
        for block in filter(None, map(self.get_block, reversed(keys))):
            block.is_prefix |= not is_expendable
            if block.request_id == request_id:
                block.request_id = None
                if block.pin_count == 0:
                    self._cache_block(block)
                    if not block.is_prefix:
                        expendable_keys.append(block.key)
        for key in reversed(expendable_keys):
            (self._cached if key in self.blocks else self._spilled_cached).move_to_end(key, last=False)

    def _add_pin(self, block: Block) -> None:
        self.pinned_count += block.pin_count == 0
        block.pin_count += 1
        self._uncache_block(block.key)

    def _take_available(self, blocks: Iterable[Block | None], request_id: str) -> list[Block]:
        now, retention, available = self._clock.now(), self._retentions.get(request_id), []
        retained_keys = retention.keys if retention else {}
        for block in blocks:
            if block is None or not (
                now < block.expires_at
                or block.pin_count > 0
                or block.key in retained_keys
                or request_id in block.idle_request_ids
            ):
                break
            available.append(block)
        return available

    def _retain_blocks(self, request_id: str, blocks: Iterable[Block], lifetime_s: float) -> None:
        if any(release[0] == request_id for release in self._releases):
            self._finish_releases()
        retention = self._retentions.setdefault(request_id, _Retention())
        self._retentions.move_to_end(request_id)
        retention.renewed_at, retention.is_erased = self._clock.now(), False
        expires_at = retention.renewed_at + lifetime_s
        for block in blocks:
            if block.expires_at < expires_at:
                block.expires_at = expires_at
            if block.request_id != request_id:
                block.request_id, retention.keys[block.key] = request_id, None
                retention.evictable_keys.append(block.key)
                self._uncache_block(block.key)

    def _expire_retention(self, request_id: str) -> None:
        """The request may only be waiting for its turn, so it finds its blocks until they are evicted."""
        blocks = filter(None, map(self.get_block, self._retentions[request_id].keys))
        for old_ids, group in itertools.groupby(blocks, key=lambda block: block.idle_request_ids):
            new_ids = (*old_ids, request_id)[-MAX_IDLE_REQUEST_COUNT:]  # The blocks of a common prefix share it.
            for block in group:
                block.idle_request_ids = new_ids
        self.release_request(request_id)

    def _expire_block(self, block: Block, now: float) -> None:
        if now < block.expires_at:
            self._schedule_check(block)
            return
        self.erase_from_disk(block.key)
        if block.key in self.blocks and not block.idle_request_ids:
            self._evict_block(block)

    def _insert_block(self, key: bytes, data: KvBlock) -> Block:
        if spilled := self.spilled_blocks.pop(key, None):
            self._spilled_cached.pop(key, None)
            block = msgspec.structs.replace(spilled, data=data, request_id=None)
        else:
            block, self._unwritten_live[key] = Block(key, data), None
        self.blocks[key] = block
        return block

    def _cache_block(self, block: Block) -> None:
        key = block.key
        (self._cached if key in self.blocks else self._spilled_cached)[key] = None
        if key not in self.written_keys:
            self._unwritten_live.pop(key, None)
            if block.is_prefix and self._clock.now() < block.expires_at:
                self._unwritten_cached[key] = None
        if block.checked_at is None:
            self._schedule_check(block)

    def _uncache_block(self, key: bytes) -> None:
        if key in self._cached:
            del self._cached[key]
            if key not in self.written_keys:
                self._unwritten_cached.pop(key, None)
                self._unwritten_live[key] = None
        elif key in self._spilled_cached:
            del self._spilled_cached[key]

    def _schedule_check(self, block: Block) -> None:
        if block.expires_at < math.inf:
            block.checked_at = math.ceil(max(block.expires_at, self._clock.now()))
            self._checked_keys[block.checked_at][block.key] = None

    def _cancel_check(self, block: Block) -> None:
        if block.checked_at is not None and block.checked_at in self._checked_keys:
            del self._checked_keys[block.checked_at][block.key]

    def _evict_block(self, block: Block) -> None:
        if (key := block.key) in self._unwritten_cached or key in self._unwritten_live:
            self.write_block(block)
        del self.blocks[key]
        self._cached.pop(key, None)
        if key in self.written_keys:
            self.spilled_blocks[key] = msgspec.structs.replace(block, data=b"")
            if block.request_id is None:
                self._spilled_cached[key] = None
        else:
            self.erase_from_disk(key)
            self._cancel_check(block)

    def _is_half_full(self) -> bool:
        return 2 * (self.buffer_count + self.overhead_count) > self.capacity

    def _evict_blocks(self) -> None:
        if not self._is_half_full():
            return
        if self.buffer_count - len(self._cached) > self.capacity:
            self._finish_releases()
        self.handle_pressure()
        while self._cached and self.buffer_count + self.overhead_count > self.capacity:
            self._evict_block(self.blocks[next(iter(self._cached))])
        if self.buffer_count > self.capacity:
            # The request that has gone longest without a new block has most likely continued elsewhere.
            for request_id in list(self._retentions):
                self._evict_retained_blocks(request_id)
                if self.buffer_count <= self.capacity:
                    return

    def _evict_retained_blocks(self, request_id: str) -> None:
        retention = self._retentions[request_id]
        while retention.evictable_keys and self.buffer_count > self.capacity:
            key = retention.evictable_keys.pop()  # Its last block first: a block is useless without its prefix.
            block = self.blocks.get(key)
            if block is not None and block.request_id == request_id:
                if block.pin_count:
                    block.request_id = None
                else:
                    self._evict_block(block)
            if key not in self.spilled_blocks:
                retention.keys.pop(key, None)
        if not retention.keys and self.buffer_count > self.capacity:
            del self._retentions[request_id]
            self.row_copies.pop(request_id, None)

"""Sends KV blocks: background copies to a standby, and the blocks that another stage has requested."""

import itertools
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from xxhash import xxh3_64_intdigest

from stagewire.actor import ActorAddress
from stagewire.model.interface import BLOCK_POSITIONS, KvBlock
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.kv_cache.block_manager import Block, BlockManager
from stagewire.pipeline.kv_cache.block_messages import (
    BULK_LANES,
    BlockHeader,
    BlockRange,
    BlocksFound,
    RequestBlocks,
    StoreBlocks,
)
from stagewire.transport.interface import NodeId, Timer

MAX_MESSAGE_BYTES = 2**17  # Unless one block is larger.
MAX_FLUSH_BYTES = 2**21  # So that sending never holds the event loop for long.
MAX_TRAILING_BLOCKS = 2
LARGE_COPY_FLUSHES = 4  # A copy that needs more waits while interrupted streams are replayed.
RELEASE_DELAY_S = 1.0  # Until the entry node knows that a copy is complete, it recovers on the former standby.
COPY_INTERVAL_S = 0.05
BACKLOG_INTERVAL_S = 0.001
BLOCKED_INTERVAL_S = 0.005
ROUND_TRIP_PER_LANE_S = 0.03  # The rate of one TCP connection falls with its round trip.


@dataclass(slots=True, eq=False)
class Transfer:
    """Sends `blocks` to `target`. An open sequence shares the list, and appends to it."""

    request_id: str
    blocks: list[Block]
    target: ActorAddress | None = None
    previous_key: bytes = b""  # Of the block before `blocks`, unless they start the sequence.
    sent_count: int = 0
    is_requested: bool = False
    # Other stages that retain the first blocks, and how many. They are released once `target` has been sent all.
    former_holders: dict[ActorAddress, int] = field(default_factory=dict)

    @property
    def unsent_count(self) -> int:
        return len(self.blocks) - self.sent_count

    def get_priority(self) -> tuple[bool, int]:
        """Return a key that is lowest for a fetch, and then for the fewest unsent blocks: only whole copies help."""
        return not self.is_requested, self.unsent_count

    def get_key_before(self, block_index: int) -> bytes:
        return self.blocks[block_index - 1].key if block_index else self.previous_key


@dataclass(slots=True)
class _Batch:
    lane: int
    message: StoreBlocks
    parts: list[KvBlock] = field(default_factory=list)


def compute_checksum(previous_key: bytes, key: bytes, data: KvBlock) -> int:
    return xxh3_64_intdigest(data, xxh3_64_intdigest(previous_key + key))


def encode_headers(previous_key: bytes, blocks: Iterable[Block]) -> list[BlockHeader]:
    headers = []
    for block in blocks:
        headers.append(BlockHeader(block.key, len(block.data), compute_checksum(previous_key, block.key, block.data)))
        previous_key = block.key
    return headers


def _select_lanes(round_trip_s: float) -> range:
    """On a short link, further connections would only let copies take more of the receiver's event loop."""
    return BULK_LANES[: 1 + int(round_trip_s / ROUND_TRIP_PER_LANE_S)]


class BlockTransfer:
    def __init__(self, context: StageContext, manager: BlockManager, is_recovering: Callable[[], bool]) -> None:
        self.copied_bytes = 0
        self._is_recovering = is_recovering
        self._actor = context.actor
        self._membership = context.membership
        self._manager = manager
        block_bytes = BLOCK_POSITIONS * context.backend.kv_bytes_per_token
        self._message_blocks = max(1, MAX_MESSAGE_BYTES // block_bytes)
        self._flush_blocks = max(1, MAX_FLUSH_BYTES // block_bytes)
        self._pending: dict[Transfer, None] = {}
        self._releases: dict[ActorAddress, list[str]] = {}
        self._message_count = 0
        self._timer: Timer | None = None
        self._timer_delay_s = 0.0

    def schedule_copy(self, transfer: Transfer) -> None:
        unsent_count = transfer.unsent_count
        if transfer.target is not None and (unsent_count or transfer.former_holders):
            self._pending[transfer] = None
            self._schedule_flush(BACKLOG_INTERVAL_S if unsent_count >= self._message_blocks else COPY_INTERVAL_S)

    def cancel_copy(self, transfer: Transfer) -> None:
        self._pending.pop(transfer, None)

    def release_former_holders(self, transfer: Transfer) -> None:
        while transfer.former_holders:
            self._releases.setdefault(transfer.former_holders.popitem()[0], []).append(transfer.request_id)
            self._schedule_flush(COPY_INTERVAL_S)

    def list_uncopied_requests(self) -> list[str]:
        """Return the ids of the requests whose standby lacks too many blocks for a short replay."""
        return [
            transfer.request_id
            for transfer in self._pending
            if not transfer.is_requested and transfer.unsent_count > MAX_TRAILING_BLOCKS
        ]

    def open_lanes(self, node_id: NodeId) -> None:
        """Measure the round trip to a stage that will need blocks, and connect to it."""

        def connect(round_trip_s: float) -> None:
            for lane in _select_lanes(round_trip_s):
                self._actor.open_lane(node_id, lane)

        if (round_trip_s := self._membership.get_round_trip_s(node_id)) is None:
            self._membership.measure_round_trip(node_id, connect)
        else:
            connect(round_trip_s)

    def answer_request(self, sender: ActorAddress, message: RequestBlocks) -> BlocksFound:
        stored, request_id = self._manager.blocks, message.request_id
        for transfer in list(self._pending):
            if transfer.is_requested and (transfer.target, transfer.request_id) == (sender, request_id):
                del self._pending[transfer]
        blocks = [stored[key] for key in itertools.takewhile(stored.__contains__, message.keys)]
        if blocks:
            self._manager.retain_blocks(request_id, ((block.key, block.data) for block in blocks))
            self._pending[Transfer(request_id, blocks, sender, message.previous_key, is_requested=True)] = None
            self.open_lanes(sender.node_id)
            self._schedule_flush(0.0)
        return BlocksFound(len(blocks))

    def _schedule_flush(self, delay_s: float) -> None:
        if self._timer is not None:
            if self._timer_delay_s <= delay_s:
                return
            self._timer.cancel()
        self._timer, self._timer_delay_s = self._actor.call_later(delay_s, self._flush_transfers), delay_s

    def _flush_transfers(self) -> None:
        self._timer = None
        batches = {target: _Batch(BULK_LANES[0], StoreBlocks([], ids)) for target, ids in self._releases.items()}
        self._releases = {}
        remaining_count = self._flush_blocks
        max_unsent_count = LARGE_COPY_FLUSHES * self._flush_blocks if self._is_recovering() else math.inf
        for transfer in sorted(self._pending, key=Transfer.get_priority):
            if not transfer.is_requested and transfer.unsent_count > max_unsent_count:
                break
            while remaining_count and (count := self._add_range(batches, transfer, remaining_count)):
                remaining_count -= count
            if not transfer.unsent_count:
                del self._pending[transfer]
                if transfer.former_holders:
                    self._actor.call_later(RELEASE_DELAY_S, self._release_if_unchanged, transfer, transfer.target)
        for target, batch in batches.items():
            self._send_batch(target, batch)
        if self._pending:
            self._schedule_flush(BLOCKED_INTERVAL_S if remaining_count else BACKLOG_INTERVAL_S)

    def _release_if_unchanged(self, transfer: Transfer, target: ActorAddress) -> None:
        if transfer.target == target:
            self.release_former_holders(transfer)

    def _add_range(self, batches: dict[ActorAddress, _Batch], transfer: Transfer, max_count: int) -> int:
        """Add the transfer's next blocks to its target's batch, send that if it is full, and return their number."""
        target, start = transfer.target, transfer.sent_count
        if target is None or start == len(transfer.blocks):
            return 0
        if (batch := batches.get(target)) is None:
            if (lane := self._find_free_lane(target.node_id)) is None:
                return 0
            batch = batches[target] = _Batch(lane, StoreBlocks([], []))
        blocks = transfer.blocks[start : start + min(max_count, self._message_blocks - len(batch.parts))]
        previous_key = transfer.get_key_before(start)
        batch.message.ranges.append(BlockRange(transfer.request_id, previous_key, encode_headers(previous_key, blocks)))
        batch.parts += [block.data for block in blocks]
        transfer.sent_count += len(blocks)
        if not transfer.is_requested:
            self.copied_bytes += sum(len(block.data) for block in blocks)
        if len(batch.parts) == self._message_blocks:
            self._send_batch(target, batches.pop(target))
            self._message_count += 1
        return len(blocks)

    def _send_batch(self, target: ActorAddress, batch: _Batch) -> None:
        payload = memoryview(batch.parts[0]) if len(batch.parts) == 1 else b"".join(batch.parts)
        self._actor.send(target, batch.message, payload, batch.lane)

    def _find_free_lane(self, node_id: NodeId) -> int | None:
        """Return a lane without a backlog. Each full message moves on to the next lane."""
        lanes = _select_lanes(self._membership.get_round_trip_s(node_id) or 0.0)
        rotated = (lanes[(self._message_count + offset) % len(lanes)] for offset in range(len(lanes)))
        return next((lane for lane in rotated if self._actor.get_buffered_bytes(node_id, lane) < MAX_FLUSH_BYTES), None)

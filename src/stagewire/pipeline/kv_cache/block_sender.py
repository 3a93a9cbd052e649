"""Sends KV blocks through the room that activations leave in each link's window: fetches first, then copies."""

import enum
import itertools
import math
from collections import defaultdict, deque
from dataclasses import dataclass, field

import msgspec

from stagewire.actor import ActorAddress
from stagewire.model.interface import BLOCK_POSITIONS, KvBlock
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.cost import EFFICIENT_FRAME_BYTES, NOTICEABLE_DELAY_S
from stagewire.pipeline.kv_cache.block_chain import BlockChain
from stagewire.pipeline.kv_cache.block_manager import Block, BlockManager
from stagewire.pipeline.kv_cache.block_receiver import compute_checksum
from stagewire.pipeline.kv_cache.disk_tier import DiskTier
from stagewire.pipeline.links.bulk import BulkLinks
from stagewire.pipeline.stage_messages import BlockHeader, BlockRange, Conversation, FetchBlocks, RowRange, StoreBlocks
from stagewire.transport.interface import NodeId, Timer

MAX_FETCH_LAG_S = 5.0  # Behind a replay. It covers TCP's slow start on a relay link.


class TransferKind(enum.IntEnum):
    """In order of priority."""

    FETCH = 0
    STANDBY_COPY = 1
    NOTICE = 2  # It has no blocks, and tells a former holder of its conversation.
    IDLE_COPY = 3


@dataclass(slots=True, eq=False)
class Transfer:
    """Sends `blocks` to `target`. An open sequence shares the list, and appends to it.

    Other transfers read `unread_keys` into it as the link takes them, so they hold little memory outside the budget.
    """

    request_id: str
    blocks: list[Block]
    target: NodeId
    previous_key: bytes = b""  # Of the block before `blocks`, unless they start the sequence.
    kind: TransferKind = TransferKind.STANDBY_COPY
    fetch: FetchBlocks | None = None
    conversation: Conversation | None = None  # It follows the blocks.
    unread_keys: deque[bytes] = field(default_factory=deque)
    is_reading: bool = False  # From the disk.
    disk_lag_s: float = 0.0  # Behind a replay of the blocks that the disk has returned.
    row_source: BlockChain | None = None  # Its rows follow the blocks.
    sent_count: int = 0
    sent_row_count: int = 0
    cache_lifetime_s: float = 0.0  # As in `BlockRange`.
    is_deferrable: bool = False  # Its blocks are sent early only once they fill a frame.

    @property
    def unsent_count(self) -> int:
        return len(self.blocks) - self.sent_count + len(self.unread_keys)

    def get_priority(self) -> tuple[int, int]:
        """Within a kind, the key is lowest for the fewest unsent blocks: only whole copies help."""
        return self.kind, self.unsent_count


class BlockSender:
    def __init__(self, context: StageContext, manager: BlockManager, disk: DiskTier, links: BulkLinks) -> None:
        self.sent_bytes = dict.fromkeys(TransferKind, 0)
        self.copy_interval_s = NOTICEABLE_DELAY_S  # Small copies wait this long for others to the same stage.
        self._actor = context.actor
        self._clock = context.environment.clock
        self._manager = manager
        self._disk = disk
        self._links = links
        self._block_bytes = BLOCK_POSITIONS * context.backend.kv_bytes_per_token
        self._pending: defaultdict[NodeId, dict[Transfer, None]] = defaultdict(dict)
        self._releases: defaultdict[NodeId, list[str]] = defaultdict(list)
        self._blocked_targets: set[NodeId] = set()  # Their links had no room.
        self._due_times: dict[NodeId, float] = {}  # By when each target gets its next message.
        self._timer: Timer | None = None
        self._flush_at = math.inf

    @property
    def copied_bytes(self) -> int:
        return self.sent_bytes[TransferKind.STANDBY_COPY]

    @property
    def has_fetches(self) -> bool:
        return any(transfer.fetch for transfers in self._pending.values() for transfer in transfers)

    def schedule_transfer(self, transfer: Transfer) -> None:
        self._pending[transfer.target][transfer] = None
        max_count = max(1, EFFICIENT_FRAME_BYTES // self._block_bytes) if transfer.is_deferrable else 1
        is_behind = transfer.unsent_count > max_count  # As after a prompt chunk, or for a new standby.
        # Half a token time, because on a slow ring the cores may be saturated, and each frame costs CPU time (S8).
        early_s = min(self.copy_interval_s, max(NOTICEABLE_DELAY_S / 2, self.copy_interval_s / 8))
        self._schedule_flush(transfer.target, early_s if is_behind else self.copy_interval_s)

    def cancel_transfer(self, transfer: Transfer) -> None:
        self._pending.get(transfer.target, {}).pop(transfer, None)

    def release_request(self, target: NodeId, request_id: str) -> None:
        """Tell `target` that it need not retain the request's blocks."""
        self._releases[target].append(request_id)
        self._schedule_flush(target, self.copy_interval_s)

    def cancel_release(self, target: NodeId, request_id: str) -> None:
        if request_id in self._releases.get(target, ()):
            self._releases[target].remove(request_id)

    def answer_fetch(self, sender: ActorAddress, fetch: FetchBlocks) -> None:
        transfers = self._pending[sender.node_id]
        for transfer in [item for item in transfers if item.fetch and item.fetch.fetch_id == fetch.fetch_id]:
            del transfers[transfer]
        if fetch.keys:
            transfer = Transfer(fetch.request_id, [], sender.node_id, fetch.previous_key, TransferKind.FETCH, fetch)
            transfer.unread_keys, transfers[transfer] = deque(fetch.keys), None
        self._flush_target(sender.node_id)

    def handle_room(self, target: NodeId) -> None:
        if target in self._blocked_targets:
            self._flush_target(target)

    def handle_loss(self, target: NodeId) -> None:
        self._pending.pop(target, None)
        self._releases.pop(target, None)
        self._blocked_targets.discard(target)

    def _schedule_flush(self, target: NodeId, delay_s: float) -> None:
        if (due_at := self._clock.now() + delay_s) < self._due_times.get(target, math.inf):
            self._due_times[target] = due_at
            self._start_timer(due_at)

    def _start_timer(self, flush_at: float) -> None:
        if flush_at < self._flush_at:
            if self._timer is not None:
                self._timer.cancel()
            delay_s = max(0.0, flush_at - self._clock.now())
            self._timer, self._flush_at = self._actor.call_later(delay_s, self._flush_targets), flush_at

    def _flush_targets(self) -> None:
        """Targets that are due soon share this wake-up."""
        due_before = max(self._flush_at, self._clock.now()) + self.copy_interval_s / 4
        self._timer, self._flush_at = None, math.inf
        targets = [target for target, due_at in self._due_times.items() if due_at <= due_before]
        for target in targets:
            del self._due_times[target]
        self._start_timer(min(self._due_times.values(), default=math.inf))
        for target in targets:
            if target in self._pending or target in self._releases:
                self._flush_target(target)

    def _flush_target(self, target: NodeId) -> None:
        link, transfers = self._links.get_link(target), self._pending[target]
        while (transfers or target in self._releases) and link.has_room:
            message = StoreBlocks([], [], self._releases.pop(target, []))
            parts = self._fill_message(message, transfers, link.get_frame_bytes())
            if parts or any(msgspec.structs.astuple(message)):
                link.send_frame(message, memoryview(parts[0]) if len(parts) == 1 else b"".join(parts))
            elif all(transfer.is_reading for transfer in transfers):
                break
        if transfers or target in self._releases:
            self._blocked_targets.add(target)
        else:
            self._blocked_targets.discard(target)
            del self._pending[target]

    def _fill_message(self, message: StoreBlocks, transfers: dict[Transfer, None], free_bytes: int) -> list[KvBlock]:
        """Add at least one block, and further ones up to `free_bytes`. Return the parts of the payload."""
        blocks: list[KvBlock] = []
        rows: list[KvBlock] = []
        for transfer in sorted(transfers, key=Transfer.get_priority):
            if transfer.unread_keys:
                self._read_blocks(transfer)
                if transfer.is_reading and transfer.sent_count == len(transfer.blocks):
                    continue
            parts = _take_blocks(message, transfer, max(1, free_bytes // self._block_bytes))
            blocks += parts
            if not transfer.unsent_count:
                del transfers[transfer]
                _add_trailer(message, transfer)
                rows += (row_parts := _take_rows(message, transfer))
                parts += row_parts
            byte_count = sum(map(len, parts))
            self.sent_bytes[transfer.kind] += byte_count
            if (free_bytes := free_bytes - byte_count) < self._block_bytes and (transfer.unsent_count or blocks):
                break
            if free_bytes < -EFFICIENT_FRAME_BYTES:  # The message holds only rows.
                break
        return blocks + rows

    def _read_blocks(self, transfer: Transfer) -> None:
        """Stay one job ahead of the link. The transfer ends at the first block that is no longer stored."""
        manager, count = self._manager, self._disk.job_block_count
        if transfer.is_reading or len(transfer.blocks) - transfer.sent_count >= count:
            return
        if transfer.sent_count:
            transfer.previous_key = transfer.blocks[transfer.sent_count - 1].key
            transfer.blocks, transfer.sent_count = transfer.blocks[transfer.sent_count :], 0
        max_count = max(count, EFFICIENT_FRAME_BYTES // self._block_bytes)
        if blocks := manager.find_prefix(itertools.islice(transfer.unread_keys, max_count), transfer.request_id):
            _append_blocks(transfer, blocks)
        elif manager.find_spilled_prefix([transfer.unread_keys[0]], transfer.request_id):
            transfer.is_reading = True
            self._actor.spawn_task(self._read_spilled_blocks(transfer))
        else:
            transfer.unread_keys.clear()

    async def _read_spilled_blocks(self, transfer: Transfer) -> None:
        started_at = self._clock.now()
        _append_blocks(transfer, blocks := await self._disk.read_blocks(transfer.unread_keys, transfer.request_id))
        if transfer.fetch is not None and blocks:
            transfer.disk_lag_s += self._clock.now() - started_at - len(blocks) * transfer.fetch.block_replay_s
        if not blocks or transfer.disk_lag_s > MAX_FETCH_LAG_S:
            transfer.unread_keys.clear()
        transfer.is_reading = False
        if transfer in self._pending.get(transfer.target, ()):
            self._flush_target(transfer.target)


def _append_blocks(transfer: Transfer, blocks: list[Block]) -> None:
    transfer.blocks += blocks
    for _ in blocks:
        transfer.unread_keys.popleft()


def _add_trailer(message: StoreBlocks, transfer: Transfer) -> None:
    if transfer.fetch is not None:
        message.ended_fetch_ids.append(transfer.fetch.fetch_id)
    elif transfer.conversation is not None:
        is_notice = transfer.kind is TransferKind.NOTICE
        (message.moved_conversations if is_notice else message.copied_conversations).append(transfer.conversation)


def _take_blocks(message: StoreBlocks, transfer: Transfer, max_count: int) -> list[KvBlock]:
    start = transfer.sent_count
    if not (blocks := transfer.blocks[start : start + max_count]):
        return []
    previous_key = transfer.blocks[start - 1].key if start else transfer.previous_key
    block_range = BlockRange(
        transfer.request_id, previous_key, [], transfer.fetch is not None, transfer.cache_lifetime_s
    )
    block_range.is_idle = transfer.kind is TransferKind.IDLE_COPY
    message.ranges.append(block_range)
    for block in blocks:
        checksum = compute_checksum(previous_key, block.key, block.data)
        block_range.headers.append(BlockHeader(previous_key := block.key, len(block.data), checksum, block.origin))
    transfer.sent_count, transfer.sent_row_count = start + len(blocks), 0
    return [block.data for block in blocks]


def _take_rows(message: StoreBlocks, transfer: Transfer) -> list[KvBlock]:
    chain, start = transfer.row_source, transfer.sent_row_count
    if chain is None or len(chain.rows) <= start:
        return []
    data, token_ids = b"".join(chain.rows[start:]), chain.pack_unsealed_token_ids(len(chain.rows))
    checksum = compute_checksum(chain.last_key, token_ids, data)
    message.row_ranges.append(RowRange(chain.request_id, chain.last_key, start, token_ids, len(data), checksum))
    transfer.sent_row_count = len(chain.rows)
    return [data]

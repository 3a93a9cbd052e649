"""Moves KV blocks between stages: background copies to a standby, and fetches when an attempt opens."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Iterable

from xxhash import xxh3_64_intdigest

from stagewire.actor import ActorAddress, CallError
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.block_manager import Block, BlockManager
from stagewire.pipeline.block_messages import BULK_LANES, BlockData, CopyBlocks, FetchBlocks, FetchedBlocks
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.sequence import Sequence

MAX_MESSAGE_BYTES = 2**20
COPY_INTERVAL_S = 0.05
BACKLOG_INTERVAL_S = 0.002


def compute_checksum(key: bytes, data: bytes) -> int:
    return xxh3_64_intdigest(data, xxh3_64_intdigest(key))


def encode_blocks(blocks: Iterable[Block]) -> list[BlockData]:
    return [BlockData(block.key, block.data, compute_checksum(block.key, block.data)) for block in blocks]


def decode_blocks(blocks: Iterable[BlockData]) -> dict[bytes, bytes]:
    """Return the data by key, without the blocks whose checksum is wrong."""
    return {block.key: block.data for block in blocks if block.checksum == compute_checksum(block.key, block.data)}


class BlockTransfer:
    def __init__(self, context: StageContext, manager: BlockManager) -> None:
        self.copied_bytes = 0
        self._actor = context.actor
        self._manager = manager
        self._message_blocks = max(1, MAX_MESSAGE_BYTES // (BLOCK_POSITIONS * context.backend.kv_bytes_per_token))
        self._fetch_lanes = itertools.cycle(BULK_LANES)
        self._pending: dict[Sequence, None] = {}
        self._releases: dict[ActorAddress, list[str]] = {}
        self._is_scheduled = False

    def schedule_copy(self, sequence: Sequence) -> None:
        if sequence.copy_target is not None:
            self._pending[sequence] = None
            self._schedule_flush(COPY_INTERVAL_S)

    def cancel_copy(self, sequence: Sequence, *, releases_copies: bool) -> None:
        self._pending.pop(sequence, None)
        if releases_copies and sequence.copy_target is not None and sequence.copied_count:
            self._releases.setdefault(sequence.copy_target, []).append(sequence.spec.request_id)
            self._schedule_flush(COPY_INTERVAL_S)

    def handle_copy(self, sender: ActorAddress, message: CopyBlocks) -> None:
        for request_id in message.released_request_ids:
            self._manager.release_request(request_id)
        for request_id, blocks in message.blocks:
            self._manager.retain_blocks(request_id, decode_blocks(blocks).items())

    def answer_fetch(self, message: FetchBlocks) -> FetchedBlocks:
        stored = self._manager.blocks
        return FetchedBlocks(
            encode_blocks(stored[key] for key in itertools.takewhile(stored.__contains__, message.keys))
        )

    async def fetch_blocks(
        self, source: ActorAddress, keys: list[bytes], timeout_s: float
    ) -> AsyncIterator[list[tuple[bytes, bytes]]]:
        """Yield lists of (key, data) for the longest prefix of `keys` that `source` delivers over the bulk lanes."""
        round_blocks = self._message_blocks * len(BULK_LANES)
        for start in range(0, len(keys), round_blocks):
            round_keys = keys[start : start + round_blocks]
            batches = (
                round_keys[index : index + self._message_blocks]
                for index in range(0, len(round_keys), self._message_blocks)
            )
            replies = await asyncio.gather(*(self._fetch_batch(source, batch, timeout_s) for batch in batches))
            fetched = decode_blocks(itertools.chain.from_iterable(replies))
            if blocks := [(key, fetched[key]) for key in itertools.takewhile(fetched.__contains__, round_keys)]:
                yield blocks
            if len(blocks) < len(round_keys):
                return

    async def _fetch_batch(self, source: ActorAddress, keys: list[bytes], timeout_s: float) -> list[BlockData]:
        with contextlib.suppress(CallError):
            reply = await self._actor.call(source, FetchBlocks(keys), FetchedBlocks, timeout_s, next(self._fetch_lanes))
            return reply.blocks
        return []

    def _schedule_flush(self, delay_s: float) -> None:
        if not self._is_scheduled:
            self._is_scheduled = True
            self._actor.call_later(delay_s, self._flush_copies)

    def _flush_copies(self) -> None:
        """Send at most `MAX_MESSAGE_BYTES`, so that copying never holds the event loop for long."""
        self._is_scheduled = False
        messages = {target: CopyBlocks([], request_ids) for target, request_ids in self._releases.items()}
        self._releases = {}
        remaining_count = self._message_blocks
        for sequence in list(self._pending):
            target = sequence.copy_target
            if remaining_count == 0 or target is None or self._find_free_lane(target) is None:
                continue
            blocks = sequence.blocks[sequence.copied_count : sequence.copied_count + remaining_count]
            messages.setdefault(target, CopyBlocks([], [])).blocks.append(
                (sequence.spec.request_id, encode_blocks(blocks))
            )
            self.copied_bytes += sum(len(block.data) for block in blocks)
            sequence.copied_count += len(blocks)
            remaining_count -= len(blocks)
            del self._pending[sequence]
            if sequence.copied_count < len(sequence.blocks):
                self._pending[sequence] = None
        for target, message in messages.items():
            self._actor.send(target, message, lane=self._find_free_lane(target) or BULK_LANES[0])
        if self._pending:
            self._schedule_flush(BACKLOG_INTERVAL_S if messages else COPY_INTERVAL_S)

    def _find_free_lane(self, target: ActorAddress) -> int | None:
        """Return the first lane without a backlog, so that further connections open only on a slow link."""
        return next(
            (lane for lane in BULK_LANES if self._actor.get_buffered_bytes(target.node_id, lane) < MAX_MESSAGE_BYTES),
            None,
        )

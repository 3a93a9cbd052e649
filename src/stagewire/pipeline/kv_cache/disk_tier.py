"""Keeps KV blocks in a scratch file, so that their eviction from memory loses nothing. Any fault costs only a miss.

Each block is encrypted under a random key of its own, which exists only in this process. So an erasure needs no I/O.
"""

import asyncio
import heapq
import itertools
import math
import os
from collections import deque
from collections.abc import Awaitable, Sequence
from functools import partial
from typing import IO, NamedTuple, TypeVar

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.host import ScratchFile
from stagewire.pipeline.kv_cache.block_manager import Block, BlockManager
from stagewire.pipeline.kv_cache.budget import MemoryBudget
from stagewire.transport.event_log import RateLimitedLog

JOB_BYTES = 2 * 2**20
MAX_JOB_BLOCKS = 256
MAX_PENDING_JOBS = 8  # Their blocks may have been evicted, so they are outside the memory budget.
MAX_DISK_SHARE = 7 / 8  # Of the space that other files leave, for a configured budget.
STALL_TIME_S = 2.0  # While a job takes longer, lookups ignore the disk.
READ_TIMEOUT_S = 10.0
SPACE_CHECK_INTERVAL_S = 5.0  # Also the delay before a disk that failed is tried again.
INDEX_ENTRY_BYTES = 640  # The memory for a block that is only on disk.
MAX_INDEX_SHARE = 1 / 8  # Of the memory budget, in addition to it.
_SECRET_BYTES = 32
_TAG_BYTES = 16
_NONCE = bytes(12)  # Each key encrypts once.

T = TypeVar("T")


class _Extent(NamedTuple):
    offset: int
    byte_count: int
    secret: bytes


def compute_disk_share(file_bytes: int, free_bytes: float, stage_count: int) -> float:
    """The stages of a machine use at most half of the space that other files leave. Theirs count as equally large."""
    return (file_bytes + free_bytes / stage_count) / 2


class DiskTier:
    def __init__(self, context: StageContext, manager: BlockManager, budget: MemoryBudget) -> None:
        self._slot_bytes = BLOCK_POSITIONS * context.backend.kv_bytes_per_token + _TAG_BYTES
        self.job_block_count = min(max(1, JOB_BYTES // self._slot_bytes), MAX_JOB_BLOCKS)
        self.written_bytes = self.read_bytes = self.error_count = 0
        self._budget_mib = context.config.stage.kv_disk_mib
        self._file = None if self._budget_mib == 0 else context.host.scratch_file
        self._actor = context.actor
        self._clock = context.environment.clock
        self._log = RateLimitedLog(context.environment)
        self._manager = manager
        self._budget = budget
        self._extents: dict[bytes, _Extent] = {}
        self._free_offsets: list[int] = []  # A heap, so that consecutive writes are near each other.
        self._file_bytes = 0
        self._max_file_bytes = 0.0
        self._checked_at = -math.inf
        self._job_times: deque[float] = deque()  # When each unfinished job was submitted.
        self._writes: list[tuple[Block, _Extent]] = []  # In no job yet.
        self._pending_count = 0  # Those, and the blocks of unfinished jobs.
        self.is_writing = False
        if self._file is not None:
            manager.write_block = self._queue_write
            manager.handle_pressure, manager.handle_erasure = self._start_writer, self._free_extent

    @property
    def stored_bytes(self) -> int:
        return len(self._extents) * self._slot_bytes

    @property
    def is_stalled(self) -> bool:
        return bool(self._job_times) and self._clock.now() - self._job_times[0] > STALL_TIME_S

    def has_room(self, block_count: int) -> bool:
        return self.stored_bytes + block_count * self._slot_bytes <= self._max_file_bytes

    def check_space(self) -> None:
        """Call it periodically, so that the file also yields to other programs while nothing is written."""
        if self._file_bytes:
            self._start_writer()

    async def read_blocks(self, keys: Sequence[bytes], request_id: str) -> list[Block]:
        """Return some blocks at the start of `keys`, or none if the first is not intact. They stay out of memory."""
        first_keys = self._manager.find_spilled_prefix(itertools.islice(keys, self.job_block_count), request_id)
        if self._file is None or self.is_stalled or not first_keys:
            return []
        self._submit_writes(self._file)
        extents = {key: self._extents[key] for key in first_keys}
        job = self._actor.spawn_task(self._run_job(self._file.run_job(partial(_read_extents, extents))))
        await asyncio.wait([job], timeout=READ_TIMEOUT_S)
        if not job.done():
            return []
        if (blocks := job.result()) is not None and len(blocks) < len(extents):
            self._record_error("a block is damaged")
        blocks = blocks or []
        self.read_bytes += sum(len(block.data) for block in blocks)
        if len(blocks) < len(extents):  # The later blocks are written again too, because each could cause a miss.
            for key in itertools.islice(keys, len(blocks), None):
                self._manager.erase_from_disk(key)
        return blocks

    def _start_writer(self) -> None:
        if self.is_writing or self._file is None:
            return
        is_check_due = self._clock.now() - self._checked_at >= SPACE_CHECK_INTERVAL_S
        if is_check_due or self._writes or (self._max_file_bytes and self._manager.select_unwritten_blocks(1)):
            self.is_writing = True
            self._actor.spawn_task(self._run_writer(self._file))

    def _queue_write(self, block: Block) -> bool:
        """The block counts as written at once, because any read of it follows the job that writes it."""
        if not self._max_file_bytes or self._pending_count >= MAX_PENDING_JOBS * self.job_block_count:
            return False
        if not self._free_offsets and self._file_bytes + self._slot_bytes <= self._max_file_bytes:
            self._free_offsets.append(self._file_bytes)
            self._file_bytes += self._slot_bytes
        if not (self._free_offsets or self._manager.evict_spilled_block()):
            return False
        extent = _Extent(heapq.heappop(self._free_offsets), len(block.data) + _TAG_BYTES, os.urandom(_SECRET_BYTES))
        self._extents[block.key] = extent
        self._writes.append((block, extent))
        self._pending_count += 1
        self._manager.record_write(block.key)
        self._start_writer()
        return True

    async def _run_writer(self, file: ScratchFile) -> None:
        try:
            while True:
                if self._clock.now() - self._checked_at >= SPACE_CHECK_INTERVAL_S:
                    await self._update_budget(file)
                for block in self._manager.select_unwritten_blocks(max(0, self.job_block_count - len(self._writes))):
                    if not self._queue_write(block):
                        break
                if (job := self._submit_writes(file)) is None:
                    return
                await job
        finally:
            self.is_writing = False

    def _submit_writes(self, file: ScratchFile) -> asyncio.Task[None] | None:
        writes, self._writes = self._writes, []
        return self._actor.spawn_task(self._write_blocks(file, writes)) if writes else None

    async def _write_blocks(self, file: ScratchFile, writes: list[tuple[Block, _Extent]]) -> None:
        byte_count = await self._run_job(file.run_job(partial(_write_extents, writes)))
        self._pending_count -= len(writes)
        self.written_bytes += byte_count or 0
        if byte_count is None:
            self._max_file_bytes, self._checked_at = 0, self._clock.now()
            for block, _ in writes:
                self._manager.erase_from_disk(block.key)

    async def _update_budget(self, file: ScratchFile) -> None:
        free_bytes = await self._run_job(file.read_free_bytes())
        self._max_file_bytes, self._checked_at = 0, self._clock.now()
        if free_bytes is None:
            return
        if self._budget_mib is None:
            index_count = self._manager.capacity * self._budget.block_bytes * MAX_INDEX_SHARE / INDEX_ENTRY_BYTES
            share_bytes = compute_disk_share(self._file_bytes, free_bytes, self._budget.count_machine_stages())
            self._max_file_bytes = min(share_bytes, (self._manager.capacity + index_count) * self._slot_bytes)
        else:
            share_bytes = (self._file_bytes + free_bytes) * MAX_DISK_SHARE
            self._max_file_bytes = min(share_bytes, self._budget_mib * 2**20)
        # The free space varies, so an excess is tolerated, up to half of the share and up to the free space.
        if self._file_bytes - share_bytes > min(free_bytes, share_bytes / 2):
            self._file_bytes = byte_count = int(share_bytes // self._slot_bytes) * self._slot_bytes
            for key in [key for key, extent in self._extents.items() if extent.offset >= byte_count]:
                self._manager.erase_from_disk(key)
            self._free_offsets = sorted(offset for offset in self._free_offsets if offset < byte_count)
            self._submit_writes(file)
            await self._actor.spawn_task(self._run_job(file.run_job(lambda opened: opened.truncate(byte_count))))

    def _free_extent(self, key: bytes) -> None:
        heapq.heappush(self._free_offsets, self._extents.pop(key).offset)

    async def _run_job(self, job: Awaitable[T]) -> T | None:
        self._job_times.append(self._clock.now())
        try:
            return await job
        except (OSError, MemoryError) as error:
            self._record_error(getattr(error, "strerror", None) or type(error).__name__)
            return None
        finally:
            self._job_times.popleft()

    def _record_error(self, reason: str) -> None:
        self.error_count += 1
        self._log.count_event("kv_disk_failed", reason=reason)


def _write_extents(writes: Sequence[tuple[Block, _Extent]], file: IO[bytes]) -> int:
    for block, extent in writes:
        remainder = memoryview(AESGCM(extent.secret).encrypt(_NONCE, memoryview(block.data), block.key))
        file.seek(extent.offset)
        while remainder:
            remainder = remainder[file.write(remainder) :]
    return sum(extent.byte_count for _, extent in writes)


def _read_extents(extents: dict[bytes, _Extent], file: IO[bytes]) -> list[Block]:
    blocks = []
    for key, extent in extents.items():
        file.seek(extent.offset)
        try:
            blocks.append(Block(key, AESGCM(extent.secret).decrypt(_NONCE, file.read(extent.byte_count), key)))
        except InvalidTag:
            break
    return blocks

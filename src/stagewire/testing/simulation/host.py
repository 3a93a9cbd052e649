"""A stage machine's memory and scratch disk. The disk can be slow, hung, full, failing or damaged."""

import asyncio
import errno
import io
import os
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from typing import IO, TYPE_CHECKING, TypeVar

from stagewire.pipeline.host import MemoryPool

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

T = TypeVar("T")

_JOB_LATENCY_S = 0.0002
_HUNG_POLL_INTERVAL_S = 0.25


class SimulatedScratchFile(io.BytesIO):
    def __init__(self, disk_bytes: int, bytes_per_s: float = 1e9) -> None:
        super().__init__()
        self.disk_bytes = disk_bytes  # That other files leave. A write beyond it fails with ENOSPC.
        self.bytes_per_s = bytes_per_s
        self.is_hung = False  # While true, no job starts.
        self.is_failing = False  # While true, every job fails with EIO.
        self._moved_bytes = 0
        self._lock = asyncio.Lock()

    @property
    def file_bytes(self) -> int:
        return self.getbuffer().nbytes

    def flip_bit(self, offset: int) -> None:
        self.getbuffer()[offset] ^= 1

    async def run_job(self, job: Callable[[IO[bytes]], T]) -> T:
        async with self._lock:
            while self.is_hung:
                await asyncio.sleep(_HUNG_POLL_INTERVAL_S)
            self._moved_bytes = 0
            try:
                if self.is_failing:
                    raise OSError(errno.EIO, os.strerror(errno.EIO))
                return job(self)
            finally:
                await asyncio.sleep(_JOB_LATENCY_S + self._moved_bytes / self.bytes_per_s)

    async def read_free_bytes(self) -> int:
        return await self.run_job(lambda _: max(0, self.disk_bytes - self.file_bytes))

    def read(self, size: int | None = -1, /) -> bytes:
        self._moved_bytes += len(data := super().read(size))
        return data

    def write(self, buffer: "ReadableBuffer", /) -> int:
        if self.tell() + memoryview(buffer).nbytes > max(self.disk_bytes, self.file_bytes):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        self._moved_bytes += (byte_count := super().write(buffer))
        return byte_count


@dataclass(eq=False)
class SimulatedHost:
    memory_pools: list[MemoryPool] = field(default_factory=lambda: [MemoryPool("", 16 * 2**30)])
    scratch_file: SimulatedScratchFile | None = None
    spare_bytes: float = float("inf")

    def read_spare_memory(self) -> float:
        return self.spare_bytes


def create_random_host(random: Random) -> SimulatedHost:
    """Its disk may be too small or too slow for the blocks of a seeded run, and may fail or hang."""
    file = SimulatedScratchFile(random.choice((2**12, 2**30)), random.choice((1e4, 1e6, 1e9)))
    file.is_failing, file.is_hung = random.random() < 0.1, random.random() < 0.1
    return SimulatedHost(scratch_file=file)

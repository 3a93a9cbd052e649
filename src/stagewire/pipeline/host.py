"""The memory and the disk of the machine on which a stage runs. The simulator implements the same interfaces."""

import asyncio
import contextlib
import hashlib
import math
import os
import queue
import re
import shutil
import tempfile
import threading
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from pathlib import Path
from typing import IO, Any, NamedTuple, Protocol, TypeVar

from stagewire.errors import UsageError
from stagewire.model.block_pool import count_free_pool_bytes
from stagewire.model.cgroups import read_cgroup_files

DEFAULT_DISK_DIRECTORY = "/var/tmp"  # /tmp is often a tmpfs, whose files use memory.
MEMORY_MARGIN = 1 / 8  # Of the machine's memory and of each cgroup's. KV blocks leave it available.
UNLIMITED_CGROUP_BYTES = 2**62  # Version 1 reports a number above this instead of "max".

T = TypeVar("T")


class MemoryPool(NamedTuple):
    """A limit that applies to the total of several processes. They all have the same `pool_id`."""

    pool_id: str  # Empty if no other process shares it.
    byte_count: int


class ScratchFile(Protocol):
    """An empty file that no other process can open, and that ends with this one. The methods raise `OSError`."""

    async def run_job(self, job: Callable[[IO[bytes]], T]) -> T:
        """Call `job` outside the event loop, after the earlier jobs."""

    async def read_free_bytes(self) -> int: ...


class Host(Protocol):
    @property
    def memory_pools(self) -> list[MemoryPool]:
        """The machine's memory, then that of the cgroup if it is less."""

    @property
    def scratch_file(self) -> ScratchFile | None: ...

    def read_spare_memory(self) -> float:
        """Return the bytes that may still be allocated, which is negative if the margin is in use."""


class SystemScratchFile:
    """The file has no name, so the kernel frees it even after SIGKILL.

    Create it before any socket. Linux closes a killed process's descriptors from the highest down, and freeing the file
    takes about 0.1 s for each GiB, by which it would delay the resets that start a failover.
    """

    def __init__(self, directory: str) -> None:
        self._directory = directory
        self._file: IO[bytes] | None = None
        with contextlib.suppress(OSError):  # Each job tries again, and reports the error.
            self._open_file()
        self._jobs: queue.SimpleQueue[tuple[Callable[[IO[bytes]], Any], Future[Any]]] = queue.SimpleQueue()
        # An executor's thread would keep the process from exiting while the disk hangs.
        self._thread = threading.Thread(target=self._run_jobs, name="kv-disk", daemon=True)

    async def run_job(self, job: Callable[[IO[bytes]], T]) -> T:
        if self._thread.ident is None:
            self._thread.start()
        future: Future[T] = Future()
        self._jobs.put((job, future))
        return await asyncio.wrap_future(future)

    async def read_free_bytes(self) -> int:
        return await self.run_job(lambda _: shutil.disk_usage(self._directory).free)

    def _open_file(self) -> IO[bytes]:
        if self._file is None:
            self._file = tempfile.TemporaryFile(buffering=0, dir=self._directory)  # noqa: SIM115
            weakref.finalize(self, self._file.close).atexit = False  # A job may still hang in it.
        return self._file

    def _run_jobs(self) -> None:
        while True:
            self._run_job(*self._jobs.get())

    def _run_job(self, job: Callable[[IO[bytes]], T], future: Future[T]) -> None:
        if future.set_running_or_notify_cancel():
            try:
                future.set_result(job(self._open_file()))
            except Exception as error:
                future.set_exception(error)


class SystemHost:
    def __init__(self, disk_directory: str | None = None, root: Path = Path("/")) -> None:
        if disk_directory is not None and not (os.path.isdir(disk_directory) and os.access(disk_directory, os.W_OK)):
            raise UsageError(f"stage.kv_disk_directory = {disk_directory!r} is not a writable directory")
        self._root = root
        self.scratch_file = SystemScratchFile(disk_directory or DEFAULT_DISK_DIRECTORY)
        machine_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        boot_id = self._read_text("proc/sys/kernel/random/boot_id") or os.uname().nodename  # Containers share it.
        self.memory_pools = [MemoryPool(_compute_pool_id(boot_id), machine_bytes)]
        if (limit := min((limit for limit, _ in self._read_cgroups()), default=machine_bytes)) < machine_bytes:
            cgroup = self._read_text("proc/self/cgroup")
            with contextlib.suppress(OSError):  # Each container may see its own cgroup as the root.
                cgroup += os.readlink(root / "proc/self/ns/cgroup")
            self.memory_pools.append(MemoryPool(_compute_pool_id(boot_id + cgroup), limit))

    def read_spare_memory(self) -> float:
        spare_counts = [limit * (1 - MEMORY_MARGIN) - used for limit, used in self._read_cgroups()]
        if match := re.search(r"^MemAvailable:\s+(\d+)", self._read_text("proc/meminfo"), re.MULTILINE):
            spare_counts.append(int(match[1]) * 1024 - self.memory_pools[0].byte_count * MEMORY_MARGIN)
        return min(spare_counts, default=math.inf) + count_free_pool_bytes()

    def _read_cgroups(self) -> Iterator[tuple[int, int]]:
        """Yield the limit of each cgroup that has one, and its usage without the page cache that nothing maps."""
        names = ("memory.limit_in_bytes", "memory.max"), ("memory.usage_in_bytes", "memory.current")
        limits = list(read_cgroup_files("memory", names[0], self._root))
        if not any(limit.isdigit() and int(limit) < UNLIMITED_CGROUP_BYTES for limit in limits):
            return  # Reading the other files each second would cost a hundredth of a busy stage's CPU time.
        usages = read_cgroup_files("memory", names[1], self._root)
        texts = read_cgroup_files("memory", ("memory.stat", "memory.stat"), self._root)
        for limit, usage, text in zip(limits, usages, texts, strict=False):
            if limit.isdigit():
                # In version 1, the totals over the descendants follow the cgroup's own values, and replace them here.
                counts = {name: int(value) for name, value in re.findall(r"^(?:total_)?(\w+) (\d+)$", text, re.M)}
                file_bytes = counts.get("inactive_file", 0) + counts.get("active_file", 0)
                mapped_bytes = counts.get("file_mapped", counts.get("mapped_file", 0))
                yield int(limit), int(usage or 0) - max(0, file_bytes - mapped_bytes)

    def _read_text(self, path: str) -> str:
        try:
            return (self._root / path).read_text()
        except OSError:
            return ""


def _compute_pool_id(identity: str) -> str:
    return hashlib.blake2b(identity.encode(), digest_size=4).hexdigest()

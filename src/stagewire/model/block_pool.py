"""Memory for large KV blocks: huge pages that background threads fault in ahead of their use.

The kernel frees a killed process's pages before it resets its connections, so gibibytes of 4 KiB pages delay failover.
A first write also costs up to 4 ms for each MiB on a virtual machine, which must not stall the event loop.
"""

import contextlib
import ctypes
import functools
import itertools
import mmap
import queue
import threading
import time
from collections import Counter, deque
from collections.abc import Sequence
from typing import Any, cast

import numpy as np

from stagewire.model.interface import KvBlock

MIN_POOLED_BYTES = 64 * 2**10
HUGE_PAGE_BYTES = 2 * 2**20
MIN_SLAB_BLOCKS = 4
MAX_PADDING_SHARE = 1 / 64  # Of a slab. The bytes after its last block are resident too.
RESERVE_BLOCKS = 64  # The threads keep this many slots free.
MAX_RESERVE_BYTES = 16 * 2**20  # The reserve is resident, and outside the KV budget.
THREAD_COUNT = 2  # On a virtual machine, one faults pages in at half the rate at which copies arrive.
TRIM_INTERVAL_S = 10.0  # Further slots that stay free for this long return to the kernel.

_Slot = tuple[mmap.mmap, int]  # A slab and an offset.
_pools: dict[int, "BlockPool"] = {}  # By block size.


class PooledBlock(np.ndarray[Any, np.dtype[np.uint8]]):
    """A buffer whose slot is reused once nothing refers to it or to a `memoryview` of it."""

    backend_state: Any = None  # Whatever the backend derives from the sequence's blocks up to this one.
    allocation: tuple[deque[_Slot], _Slot] | None = None

    def __del__(self) -> None:
        if self.allocation is not None:
            free_slots, slot = self.allocation
            free_slots.append(slot)


def compute_slab_bytes(block_bytes: int) -> int:
    """Return the smallest multiple of `HUGE_PAGE_BYTES` that satisfies `MIN_SLAB_BLOCKS` and `MAX_PADDING_SHARE`."""
    sizes = itertools.count(-(-MIN_SLAB_BLOCKS * block_bytes // HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES, HUGE_PAGE_BYTES)
    return next(size for size in sizes if size % block_bytes <= MAX_PADDING_SHARE * size)


def count_padding_bytes(block_bytes: int) -> int:
    """Return each block's share of its slab's padding."""
    if block_bytes < MIN_POOLED_BYTES:
        return 0
    block_count, padding_bytes = divmod(compute_slab_bytes(block_bytes), block_bytes)
    return padding_bytes // block_count


class BlockPool:
    """Any thread may allocate and free. A slot changes its owner in one atomic operation on `free_slots`."""

    def __init__(self, block_bytes: int) -> None:
        self.free_slots: deque[_Slot] = deque()  # The most recently freed is last.
        self._block_bytes = block_bytes
        self._slab_bytes = compute_slab_bytes(block_bytes)
        self._unwritten_slots: deque[_Slot] = deque()  # Of the latest slabs. They are not resident yet.
        self._released_slots: deque[_Slot] = deque()  # Of partly used slabs, grouped by slab. They are not resident.
        has_reserve = THREAD_COUNT * MIN_SLAB_BLOCKS * block_bytes <= MAX_RESERVE_BYTES
        self._reserve_count = min(RESERVE_BLOCKS, MAX_RESERVE_BYTES // block_bytes) if has_reserve else 0
        self._min_free_count = 0  # Since the previous trim.
        self._wakeups: queue.SimpleQueue[None] = queue.SimpleQueue()

    def allocate_block(self) -> PooledBlock:
        try:
            slot = self.free_slots.pop()
        except IndexError:
            slot = self._take_unwritten_slot()
        self._min_free_count = min(self._min_free_count, len(self.free_slots))
        if len(self.free_slots) < self._reserve_count and self._wakeups.empty():
            self._wakeups.put(None)
        block = PooledBlock(self._block_bytes, np.uint8, *slot)
        block.allocation = self.free_slots, slot
        return block

    def maintain_reserve(self, trims_slabs: bool) -> None:
        trim_at = time.monotonic() + TRIM_INTERVAL_S
        while True:
            with contextlib.suppress(queue.Empty):
                self._wakeups.get(timeout=TRIM_INTERVAL_S)
            with contextlib.suppress(OSError):  # Without memory, `allocate_block` raises the error.
                self.fill_reserve()
            if trims_slabs and time.monotonic() >= trim_at:
                trim_at = time.monotonic() + TRIM_INTERVAL_S
                self.trim_slabs()

    def fill_reserve(self) -> None:
        while len(self.free_slots) < self._reserve_count:
            slots = [self._take_unwritten_slot() for _ in range(-(-HUGE_PAGE_BYTES // self._block_bytes))]
            for slab, group in itertools.groupby(slots, key=lambda slot: slot[0]):
                self._write_slots(slab, [offset for _, offset in group])
            self.free_slots.extend(slots)

    def trim_slabs(self) -> None:
        """Return the slots beyond the reserve that have been free since the previous call to the kernel."""
        idle_slots = _pop_slots(self.free_slots, self._min_free_count - self._reserve_count)
        self._min_free_count = len(self.free_slots)
        if not idle_slots:
            return
        released_slots = _pop_slots(self._released_slots, len(self._released_slots))
        idle_counts = Counter(slab for slab, _ in idle_slots + released_slots)
        used_slabs = {slab for slab, count in idle_counts.items() if count < self._slab_bytes // self._block_bytes}
        for slab, offset in idle_slots:
            if slab in used_slabs:  # The others are unmapped with their last reference.
                _release_pages(slab, offset, offset + self._block_bytes)
        slots = [slot for slot in idle_slots + released_slots if slot[0] in used_slabs]
        self._released_slots.extend(sorted(slots, key=lambda slot: (id(slot[0]), slot[1])))

    def _write_slots(self, slab: mmap.mmap, offsets: list[int]) -> None:
        """Fault their pages in. numpy releases the GIL for this, and one call needs it again only once."""
        indexes = np.add.outer(offsets, np.arange(0, self._block_bytes, 1024))
        np.frombuffer(slab, np.uint8)[indexes] = 0

    def _take_unwritten_slot(self) -> _Slot:
        with contextlib.suppress(IndexError):
            slot = self._released_slots.popleft()
            _advise_kernel(slot[0], "MADV_HUGEPAGE")
            return slot
        with contextlib.suppress(IndexError):
            return self._unwritten_slots.popleft()
        slab, start = map_huge_pages(self._slab_bytes)
        indexes = range(1, self._slab_bytes // self._block_bytes)
        self._unwritten_slots.extend([(slab, start + index * self._block_bytes) for index in indexes])
        return slab, start


def _pop_slots(slots: deque[_Slot], max_count: int) -> list[_Slot]:
    popped_slots = []
    with contextlib.suppress(IndexError):  # Another thread may take slots meanwhile.
        for _ in range(max_count):
            popped_slots.append(slots.popleft())
    return popped_slots


def _advise_kernel(slab: mmap.mmap, option_name: str, *byte_range: int) -> None:
    with contextlib.suppress(AttributeError, OSError):  # Only Linux has all of the options.
        slab.madvise(getattr(mmap, option_name), *byte_range)


def _release_pages(slab: mmap.mmap, start: int, end: int) -> None:
    """Free the pages that lie entirely between the offsets `start` and `end`."""
    start, end = start + -start % mmap.PAGESIZE, end - end % mmap.PAGESIZE
    if start < end:
        _advise_kernel(slab, "MADV_NOHUGEPAGE")  # khugepaged would fill the gap again.
        _advise_kernel(slab, "MADV_FREE", start, end - start)  # It splits a huge page, which MADV_DONTNEED defers.
        _advise_kernel(slab, "MADV_DONTNEED", start, end - start)


def map_huge_pages(byte_count: int) -> tuple[mmap.mmap, int]:
    """Return a mapping, and the offset in it at which `byte_count` aligned bytes start."""
    slab = mmap.mmap(-1, byte_count + HUGE_PAGE_BYTES, flags=mmap.MAP_PRIVATE)
    _advise_kernel(slab, "MADV_HUGEPAGE")
    return slab, -np.frombuffer(slab, np.uint8).ctypes.data % HUGE_PAGE_BYTES


def release_free_memory() -> None:
    """Return the C heap's free pages to the kernel. Only glibc keeps them, and has this function."""
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


def count_free_pool_bytes() -> int:
    """Return the memory that is resident, but free for new blocks."""
    return sum(len(pool.free_slots) * block_bytes for block_bytes, pool in list(_pools.items()))


@functools.cache
def _get_pool(block_bytes: int) -> BlockPool:
    pool = _pools[block_bytes] = BlockPool(block_bytes)
    for index in range(THREAD_COUNT):
        threading.Thread(target=pool.maintain_reserve, args=(index == 0,), name="block-pool", daemon=True).start()
    return pool


def allocate_block(byte_count: int) -> KvBlock:
    """Return a writable buffer with undefined content."""
    is_pooled = byte_count >= MIN_POOLED_BYTES
    return cast(KvBlock, _get_pool(byte_count).allocate_block() if is_pooled else bytearray(byte_count))


def create_block(parts: Sequence[bytes | memoryview]) -> KvBlock:
    """Concatenate `parts`, which have equal lengths, into a `PooledBlock`, or into `bytes` if they are small."""
    part_bytes = len(parts[0])
    if part_bytes * len(parts) < MIN_POOLED_BYTES:
        return b"".join(parts)
    block = _get_pool(part_bytes * len(parts)).allocate_block()
    view = block.data
    for index, part in enumerate(parts):
        view[index * part_bytes : (index + 1) * part_bytes] = part
    return cast(KvBlock, block)

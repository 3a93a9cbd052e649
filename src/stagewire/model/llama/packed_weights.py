"""A stage's weights as the kernels read them, in parts that a disk or a peer can supply instead of the checkpoint."""

from collections.abc import Callable

import msgspec
import numpy as np
from xxhash import xxh3_64_digest

from stagewire.model.block_pool import map_huge_pages
from stagewire.model.llama.architecture import Array
from stagewire.model.llama.load_monitor import current_monitor, map_parallel
from stagewire.model.llama.records import decode_record, encode_record
from stagewire.model.weight_sharing import PART_BYTES

INDEX_PART = 0
_SLAB_BYTES = 2**28  # Address space. Only the pages that are written use memory.
_ALIGNMENT = 64


class _Index(msgspec.Struct):
    key: str
    values: dict[str, bytes]
    slab_sizes: list[int]
    checksums: list[bytes]  # Of each later part.


class PackedWeights:
    """Building a stage either records its values and packs its memory, or finds both restored from their parts.

    Allocations follow one another in huge pages, so a pass is one sequential read. It is a `WeightReceiver`.
    """

    def __init__(self, key: str = "") -> None:
        self.key = key
        self.parts: list[memoryview] = []  # Empty until the weights are sealed, or their index is stored.
        self.slabs: list[Array] = []
        self._index = _Index(key, {}, [], [])
        self._missing_parts = {INDEX_PART}
        self._jobs: list[tuple[int, Callable[[], None]]] = []
        self._slab_index, self._slab_offset = -1, 0  # Of the next allocation.

    @property
    def is_complete(self) -> bool:
        return not self._missing_parts

    def get_value(self, name: str, read_value: Callable[[], bytes]) -> bytes:
        """Return a small fact about the checkpoint. Restored weights do not call `read_value`."""
        if not self.is_complete and name not in self._index.values:
            self._index.values[name] = read_value()
        return self._index.values[name]

    def allocate_bytes(self, byte_count: int) -> Array:
        aligned_count = -(-byte_count // _ALIGNMENT) * _ALIGNMENT
        if self._slab_index < 0 or self._slab_offset + aligned_count > len(self.slabs[self._slab_index]):
            self._slab_index, self._slab_offset = self._slab_index + 1, 0
            if not self.is_complete:
                self.slabs.append(_map_slab(max(aligned_count, _SLAB_BYTES)))
                self._index.slab_sizes.append(0)
        start, self._slab_offset = self._slab_offset, self._slab_offset + aligned_count
        if not self.is_complete:
            self._index.slab_sizes[-1] = self._slab_offset
        return self.slabs[self._slab_index][start : start + byte_count]

    def add_job(self, byte_count: int, fill_memory: Callable[[], None]) -> None:
        if not self.is_complete:
            self._jobs.append((byte_count, fill_memory))

    def run_jobs(self) -> None:
        jobs, self._jobs, monitor = self._jobs, [], current_monitor.get()

        def run_job(job: tuple[int, Callable[[], None]]) -> None:
            job[1]()
            monitor.add_bytes("packing", finished_bytes=job[0])

        if jobs:
            monitor.begin_phase("packing", sum(byte_count for byte_count, _ in jobs))
            map_parallel(run_job, jobs)

    def seal(self) -> None:
        """Compute the checksums of the packed memory, so that later damage to it does not spread."""
        self.slabs = [slab[:size] for slab, size in zip(self.slabs, self._index.slab_sizes, strict=True)]
        parts = self._split_slabs()
        self._index.checksums = map_parallel(xxh3_64_digest, parts)
        self.parts = [memoryview(encode_record(self._index)), *parts]
        self._missing_parts.clear()

    def list_missing_parts(self) -> list[int]:
        return sorted(self._missing_parts)

    def store_part(self, part_index: int, data: bytes) -> bool:
        if part_index == INDEX_PART:
            return self._store_index(data)
        if len(data) != len(self.parts[part_index]):
            return False
        self.parts[part_index][:] = data
        return self.verify_part(part_index)

    def verify_part(self, part_index: int) -> bool:
        """Count a part as stored if its memory has its checksum."""
        if is_intact := xxh3_64_digest(self.parts[part_index]) == self._index.checksums[part_index - 1]:
            self._missing_parts.discard(part_index)
        return is_intact

    def _store_index(self, data: bytes) -> bool:
        if (index := decode_record(data, _Index)) is None or index.key != self.key:
            return False
        self._index, self.slabs = index, list(map(_map_slab, index.slab_sizes))
        self.parts = [memoryview(data), *self._split_slabs()]
        self._missing_parts = set(range(INDEX_PART + 1, len(self.parts)))
        return True

    def _split_slabs(self) -> list[memoryview]:
        return [
            slab.data[start : start + PART_BYTES] for slab in self.slabs for start in range(0, len(slab), PART_BYTES)
        ]


def _map_slab(byte_count: int) -> Array:
    return np.ndarray(byte_count, np.uint8, *map_huge_pages(byte_count))

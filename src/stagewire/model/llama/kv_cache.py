"""One sequence's keys and values on one stage, in the block layout that `kernels.projections` defines."""

import array
from collections.abc import Sequence

import numpy as np

from stagewire.model.block_pool import allocate_block
from stagewire.model.interface import BLOCK_POSITIONS, KvBlock
from stagewire.model.llama.architecture import Architecture, Array

_ROW_AXES = {"values": (1, 0, 2), "keys": (2, 0, 1), "scales": (2, 0, 1)}


class KvLayout:
    """The types of a block and of a row, each for all heads of all layers of a stage."""

    def __init__(self, architecture: Architecture, layer_count: int) -> None:
        self.head_count, head_size = layer_count * architecture.kv_head_count, architecture.head_size
        self.block_type = np.dtype(
            [
                ("values", "<i2", (BLOCK_POSITIONS, head_size)),
                ("keys", "<i2", (head_size, BLOCK_POSITIONS)),
                ("scales", "<f4", (2, BLOCK_POSITIONS)),
            ]
        )
        self.row_type = np.dtype([("values", "<i2", head_size), ("keys", "<i2", head_size), ("scales", "<f4", 2)])
        self.row_bytes = self.head_count * self.row_type.itemsize

    def view_rows(self, block: KvBlock) -> dict[str, Array]:
        """Return a view of each field of `row_type`, in the shape (positions, heads, elements)."""
        heads = np.frombuffer(memoryview(block), self.block_type)
        return {name: heads[name].transpose(axes) for name, axes in _ROW_AXES.items()}


class LlamaCache:
    """Complete blocks are shared with the caller of `read_block` and `create_cache`, never copied."""

    def __init__(self, layout: KvLayout, blocks: Sequence[KvBlock], rows: bytes) -> None:
        self._layout = layout
        self._blocks: list[KvBlock] = []
        self._addresses = array.array("Q")
        for block in blocks:
            self._append_block(block)
        self._shared_count = len(blocks)  # No block up to the last one that the caller has may change.
        self.row_count = len(blocks) * BLOCK_POSITIONS
        records = np.frombuffer(rows, layout.row_type).reshape(-1, layout.head_count)
        for start in range(0, len(records), BLOCK_POSITIONS):
            block_records = records[start : start + BLOCK_POSITIONS]
            self.reserve_rows(len(block_records))
            for name, view in layout.view_rows(self._blocks[-1]).items():
                view[: len(block_records)] = block_records[name]
            self.row_count += len(block_records)

    def read_block(self, block_index: int) -> KvBlock:
        self._shared_count = max(self._shared_count, block_index + 1)
        return self._blocks[block_index]

    def read_rows(self, start: int, stop: int) -> bytes:
        if start == stop:
            return b""
        block_index, offset = divmod(start, BLOCK_POSITIONS)
        records = np.empty((stop - start, self._layout.head_count), self._layout.row_type)
        for name, view in self._layout.view_rows(self._blocks[block_index]).items():
            records[name] = view[offset : offset + len(records)]
        return records.tobytes()

    def free(self) -> None:
        """The cache holds only host memory."""

    def truncate_rows(self, row_count: int) -> None:
        if not (min_count := self._shared_count * BLOCK_POSITIONS) <= row_count <= self.row_count:
            raise ValueError(f"row_count is {row_count}, expected {min_count} (the shared rows) to {self.row_count}")
        block_count = -(-row_count // BLOCK_POSITIONS)
        del self._blocks[block_count:], self._addresses[block_count:]
        self.row_count = row_count

    def reserve_rows(self, row_count: int) -> int:
        """Allocate blocks for `row_count` more rows. Return the address of the table of the blocks' addresses."""
        while len(self._blocks) * BLOCK_POSITIONS < self.row_count + row_count:
            self._append_block(allocate_block(BLOCK_POSITIONS * self._layout.row_bytes))
        return self._addresses.buffer_info()[0]

    def _append_block(self, block: KvBlock) -> None:
        data, expected_bytes = np.frombuffer(memoryview(block), np.uint8), BLOCK_POSITIONS * self._layout.row_bytes
        if len(data) != expected_bytes:
            raise ValueError(f"a KV block has {len(data)} bytes, expected {expected_bytes}")
        self._blocks.append(block)
        self._addresses.append(data.ctypes.data)

"""Rows of a matrix as integer codes and scales, before they are packed for one CPU."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from stagewire.model.llama.architecture import Array
from stagewire.model.llama.kernels.layouts import BlockLayout


class QuantizedBlocks(NamedTuple):
    """Each array has one row for each row of the matrix. `kernels.layouts` defines the weights."""

    layout: BlockLayout
    codes: Array  # uint8, for each weight.
    scales: Array  # 16-bit floats, for each block.
    group_scales: Array | None = None  # int8, for each group.
    minimums: Array | None = None  # float16, for each block.
    group_minimums: Array | None = None  # int8, for each group.

    def map_arrays(self, function: Callable[[Array], Array]) -> "QuantizedBlocks":
        codes, scales, *optional = (array if array is None else function(array) for array in self[1:])
        assert codes is not None and scales is not None
        return QuantizedBlocks(self.layout, codes, scales, *optional)

    def select_rows(self, index: slice | Array) -> "QuantizedBlocks":
        return self.map_arrays(lambda array: array[index])

    def dequantize(self) -> Array:
        """Return the float32 weights. Those of a transformed layout stay transformed."""
        layout = self.layout
        levels = np.array(layout.levels, np.uint8)[self.codes] if layout.levels else self.codes
        weights = levels.astype(np.float32).reshape(-1, layout.block_groups, layout.group_size)
        weights -= layout.zero_point
        weights *= self._combine_factors(self.scales, self.group_scales)
        if self.minimums is not None:
            weights -= self._combine_factors(self.minimums, self.group_minimums)
        return weights.reshape(self.codes.shape)

    def _combine_factors(self, block_factors: Array, group_factors: Array | None) -> Array:
        factors = block_factors.astype(np.float32).reshape(-1, 1, 1)
        return factors if group_factors is None else factors * group_factors.reshape(-1, self.layout.block_groups, 1)

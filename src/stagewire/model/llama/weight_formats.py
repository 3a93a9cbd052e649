"""The formats in which a stage keeps its matrices, and the kernels that read them."""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np

from stagewire.model.llama.architecture import Array
from stagewire.model.llama.kernels import matmul
from stagewire.model.llama.kernels.compiler import load_function
from stagewire.model.llama.kernels.intrinsics import DOT, HAS_FLOAT16
from stagewire.model.llama.kernels.matmul import PANEL_LANES
from stagewire.model.llama.kernels.program import Kernel
from stagewire.model.llama.kernels.quantization import (
    GROUP_SIZE,
    MAX_INT8,
    MIN_MAGNITUDE,
    quantize_row,
    transform_groups,
)


class WeightFormat(NamedTuple):
    pack_panel: Callable[[Array], Array]  # Takes `PANEL_LANES` padded rows.
    kernels: Mapping[str, Kernel]  # For each type that `pack_panel` takes. Weights of other types become float32.
    input_kernel: Kernel | None = None  # Takes a `Quantization`, and prepares one input row for `kernels`.


def _pack_float_panel(weights: Array) -> Array:
    return weights.view(f"u{weights.itemsize}").T.ravel()


def _pack_int8_panel(weights: Array) -> Array:
    groups = weights.astype(np.float32).reshape(PANEL_LANES, -1, GROUP_SIZE)
    load_function(transform_groups)(groups.ctypes.data, groups.size)
    largest = np.maximum(np.abs(groups).view(np.int32).max(axis=2).view(np.float32), MIN_MAGNITUDE)
    scale_bits = ((largest / np.float32(MAX_INT8)).view(np.uint32) + 0xFFFF) >> 16  # Rounded up to bfloat16.
    groups /= (scale_bits << 16).view(np.float32)[..., None]
    integers = np.rint(groups, out=groups).astype(np.int8).view(np.uint8) + np.uint8(DOT.weight_offset)
    parts = integers.view(f"u{DOT.factor_count}").transpose(1, 2, 0), scale_bits.astype(np.uint16).T
    return np.hstack([part.ravel().view(np.uint8).reshape(len(part), -1) for part in parts]).ravel()


_FLOAT_KERNELS = {"float32": matmul.multiply_float32, "bfloat16": matmul.multiply_bfloat16}
CHECKPOINT_FORMAT = WeightFormat(
    _pack_float_panel, _FLOAT_KERNELS | ({"float16": matmul.multiply_float16} if HAS_FLOAT16 else {})
)
# The keys are the values of `model.weight_format`.
WEIGHT_FORMATS = {
    "checkpoint": CHECKPOINT_FORMAT,
    "int8": WeightFormat(_pack_int8_panel, {"float32": matmul.multiply_int8}, quantize_row),
}

"""Rounds float32 weights to the codes and bfloat16 scales of the transformed layouts."""

import numpy as np

from stagewire.model.llama.kernels.codes import find_nearest_codes, look_up_levels
from stagewire.model.llama.kernels.compiler import BytePointer, Float32Pointer, Int16Pointer, inline
from stagewire.model.llama.kernels.intrinsics import (
    Tile,
    convert_to_float,
    load_vector,
    multiply_add,
    reinterpret_bits,
    select_larger,
    select_smaller,
    store_tile,
    sum_halves,
    transform_hadamard,
)
from stagewire.model.llama.kernels.layouts import GROUP_SIZE, INT4
from stagewire.model.llama.kernels.quantization import find_largest_magnitude
from stagewire.model.llama.kernels.rows import ROUNDING_OFFSET

# The levels to which a group's largest magnitude is mapped, less the zero point. 16 would lower the error by 2%.
_CANDIDATE_LIMITS = (-66, -60, -53, 53, 60, 66)


def quantize_evenly(
    weights: Float32Pointer, group_count: int, zero_point: int, codes: BytePointer, scales: Int16Pointer
) -> None:
    """The codes are less than `zero_point` away from `zero_point`."""
    for group in range(group_count):
        values = transform_hadamard(load_vector(weights + group * GROUP_SIZE, GROUP_SIZE))
        exact_scale = np.float32(find_largest_magnitude(values) / np.float32(zero_point - 1))
        exact_bits = int(exact_scale.view(np.int32)) & 0x7FFFFFFF
        scales[group] = bits = min(exact_bits + 0xFFFF >> 16, 0x7FFF)  # Rounded up. The largest value is NaN.
        scaled = values / np.int32(bits << 16).view(np.float32)
        store_tile(codes + group * GROUP_SIZE, reinterpret_bits(scaled + (ROUNDING_OFFSET + np.float32(zero_point))))


@inline
def _find_codes(values: Tile, factor: np.float32) -> Tile:
    doubled = select_smaller(select_larger(multiply_add(values, 2 * factor, -0.5), -128), 127)
    return find_nearest_codes(reinterpret_bits(doubled + ROUNDING_OFFSET), INT4)


def quantize_int4(
    weights: Float32Pointer, group_count: int, zero_point: int, codes: BytePointer, scales: Int16Pointer
) -> None:
    """Each group gets the candidate codes with the least squared error."""
    for group in range(group_count):
        values = transform_hadamard(load_vector(weights + group * GROUP_SIZE, GROUP_SIZE))
        largest = find_largest_magnitude(values)
        values = values / largest
        best_gain, best_scale, best_limit = np.float32(0), np.float32(0), _CANDIDATE_LIMITS[0]
        for limit in _CANDIDATE_LIMITS:
            levels = convert_to_float(look_up_levels(_find_codes(values, np.float32(limit)), INT4)) - zero_point
            product, norm = sum_halves(levels * values), sum_halves(levels * levels)
            gain = product * product / norm
            if gain > best_gain:
                best_gain, best_scale, best_limit = gain, product / norm, limit
        bits = np.float32(best_scale * largest).view(np.int32)
        scales[group] = bits + 0x8000 >> 16 if largest < np.inf else 0x7FFF
        store_tile(codes + group * GROUP_SIZE, _find_codes(values, np.float32(best_limit)))

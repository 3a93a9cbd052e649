"""Reads safetensors files. The safetensors library reads only from a path, so it cannot verify what it returns."""

import math
import re

import ml_dtypes
import msgspec
import numpy as np

from stagewire.errors import UsageError
from stagewire.model.llama.architecture import Architecture, Array
from stagewire.model.llama.checkpoint import FLOAT_TYPES, Checkpoint, StoredTensor
from stagewire.model.llama.files import (
    WEIGHT_INDEX_FILE,
    WEIGHTS_FILE,
    StoredFiles,
    WeightIndex,
    read_json_file,
    require_file,
)

_FP8_VALUES = {
    type_name: np.arange(256, dtype=np.uint8).view(dtype).astype(np.float32)
    for type_name, dtype in {"F8_E4M3": ml_dtypes.float8_e4m3fn, "F8_E5M2": ml_dtypes.float8_e5m2}.items()
}
_UNSCALED_TYPES = FLOAT_TYPES | {"F8_E8M0": np.dtype(ml_dtypes.float8_e8m0fnu)}  # The last one is for scales.
_SCALE_SUFFIXES = ("_scale_inv", "_scale")  # Both multiply the stored values.
# The transformers library also ignores a bias that config.json disables, and the buffers that old versions saved.
# The scales are those with which a GPU rounds activations, keys and values to 8 bits.
_IGNORED_TENSOR = re.compile(r"_proj\.bias$|\.rotary_emb\.|\.(input|[qkv]|kv)_scale$|[._]activation_scale$")
_LENGTH_BYTES = 8
_MAX_HEADER_BYTES = 10**8  # The format's own limit.


class _HeaderEntry(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


class SafetensorsCheckpoint(Checkpoint):
    def __init__(self, files: StoredFiles, architecture: Architecture) -> None:
        """As in the transformers library, a single file has precedence over an index."""
        super().__init__(files)
        self._headers: dict[str, dict[str, StoredTensor]] = {}
        self._quantization = architecture.quantization_config
        if (file_name := select_weights_file(files, architecture)).endswith(".index.json"):
            self.file_names = read_json_file(require_file(files, file_name), WeightIndex).weight_map
        else:
            self.file_names = dict.fromkeys(self._read_header(file_name), file_name)

    def is_ignored(self, name: str) -> bool:
        return _IGNORED_TENSOR.search(name) is not None

    def locate_tensor(self, name: str) -> StoredTensor:
        if (tensor := self._read_header(self.file_names[name]).get(name)) is None:
            raise UsageError(f"{self.file_names[name]} of the model {self.files.name!r} has no tensor {name}")
        return tensor

    def read_rows(self, name: str, tensor: StoredTensor, rows: range) -> Array:
        if tensor.type_name not in FLOAT_TYPES and not (self._quantization and tensor.type_name in _FP8_VALUES):
            raise UsageError(
                f"tensor {name} is {tensor.type_name}: expected {', '.join(FLOAT_TYPES)}, or "
                f"{' or '.join(_FP8_VALUES)} with a quantization_config"
            )
        values = self._read_stored_rows(tensor, rows)
        if tensor.type_name in FLOAT_TYPES:
            return values
        weights: Array = _FP8_VALUES[tensor.type_name].take(values)
        weights *= self._read_scales(name, tensor.shape, rows)
        return weights.astype(ml_dtypes.bfloat16)  # It has 4 or 5 more bits than the stored values.

    def _read_stored_rows(self, tensor: StoredTensor, rows: range) -> Array:
        dtype, row_size = _UNSCALED_TYPES.get(tensor.type_name, np.dtype(np.uint8)), math.prod(tensor.shape[-1:])
        row_bytes = row_size * dtype.itemsize
        data = self.open_file(tensor.file_name).read_bytes(
            tensor.offset + rows.start * row_bytes, len(rows) * row_bytes
        )
        values: Array = np.require(data.view(dtype), requirements="A").reshape(len(rows), row_size)
        return values

    def _read_scales(self, name: str, shape: tuple[int, ...], rows: range) -> Array:
        """Return the scale of each weight of `rows`. One scale covers a matrix, a row or a block."""
        scale_name = next(filter(self.has_tensor, (name + suffix for suffix in _SCALE_SUFFIXES)), f"{name}_scale")
        tensor, (*stack_shape, row_count, row_size) = self.find_tensor(scale_name), shape
        if tensor.type_name not in _UNSCALED_TYPES:
            raise UsageError(f"tensor {scale_name} is {tensor.type_name}: expected {', '.join(_UNSCALED_TYPES)}")
        grid = (*tensor.shape[len(stack_shape) :], 1, 1)[:2]
        block_shape = self._quantization.block_shape if self._quantization else None
        height, width = block_shape or (row_count // max(grid[0], 1) or 1, row_size // max(grid[1], 1) or 1)
        expected_grid = -(-row_count // height), -(-row_size // width)
        if grid != expected_grid or math.prod(tensor.shape) != math.prod((*stack_shape, *grid)):
            raise UsageError(f"tensor {scale_name} has the shape {tensor.shape}, which does not divide {shape}")
        # Larger blocks with a shorter last one give the same grid, unless the size is a power of two.
        if not block_shape and any(
            count > 1 and size.bit_count() > 1 for count, size in zip(grid, (height, width), strict=True)
        ):
            raise UsageError(
                f"tensor {scale_name} has the shape {tensor.shape}, which implies no block size for {shape}: "
                "expected quantization_config.weight_block_size in config.json"
            )
        matrices, matrix_rows = np.divmod(np.arange(rows.start, rows.stop), row_count)
        indexes = matrices * grid[0] + matrix_rows // height
        flat_tensor = tensor._replace(shape=(math.prod(stack_shape) * grid[0], grid[1]))
        scales = self._read_stored_rows(flat_tensor, range(indexes[0], indexes[-1] + 1)).astype(np.float32)
        return scales.repeat(width, axis=1)[indexes - indexes[0], :row_size]

    def _read_header(self, file_name: str) -> dict[str, StoredTensor]:
        if file_name not in self._headers:
            file = self.open_file(file_name)
            length = int.from_bytes(file.read_bytes(0, _LENGTH_BYTES), "little")
            try:
                if length > min(file.size, _MAX_HEADER_BYTES):
                    raise ValueError("it is no safetensors file")
                document = msgspec.json.decode(file.read_bytes(_LENGTH_BYTES, length).data, type=dict)
                document.pop("__metadata__", None)
                self._headers[file_name] = {
                    name: _locate_entry(name, entry, file_name, _LENGTH_BYTES + length)
                    for name, entry in msgspec.convert(document, dict[str, _HeaderEntry]).items()
                }
            except (ValueError, msgspec.DecodeError) as error:
                raise UsageError(f"cannot read {file_name} of the model {self.files.name!r}: {error}") from error
        return self._headers[file_name]


def select_weights_file(files: StoredFiles, architecture: Architecture) -> str:
    if architecture.transformers_weights:
        return architecture.transformers_weights
    files.confirm_absence(WEIGHTS_FILE, WEIGHT_INDEX_FILE)
    return WEIGHT_INDEX_FILE if files.has_file(WEIGHT_INDEX_FILE) and not files.has_file(WEIGHTS_FILE) else WEIGHTS_FILE


def _locate_entry(name: str, entry: _HeaderEntry, file_name: str, data_offset: int) -> StoredTensor:
    start, stop = entry.data_offsets
    if entry.dtype in _UNSCALED_TYPES or entry.dtype in _FP8_VALUES:
        item_bytes = FLOAT_TYPES[entry.dtype].itemsize if entry.dtype in FLOAT_TYPES else 1
        if start < 0 or stop - start != math.prod(entry.shape) * item_bytes:
            raise ValueError(f"tensor {name} of shape {entry.shape} has the offsets {entry.data_offsets}")
    return StoredTensor(file_name, data_offset + start, stop - start, entry.dtype, entry.shape)

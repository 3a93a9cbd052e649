"""Reads rows of single tensors from a model's files, whatever their format."""

import abc
import math
import re
import threading
from typing import NamedTuple

import ml_dtypes
import numpy as np

from stagewire.errors import UsageError
from stagewire.model.llama.architecture import Array
from stagewire.model.llama.blocks import QuantizedBlocks
from stagewire.model.llama.file_digests import VerifiedFile
from stagewire.model.llama.files import StoredFiles
from stagewire.model.llama.load_monitor import current_monitor, map_parallel

# Safetensors and GGUF have the same names for them.
FLOAT_TYPES: dict[str, np.dtype] = {
    "F32": np.dtype("<f4"),
    "F16": np.dtype("<f2"),
    "BF16": np.dtype(ml_dtypes.bfloat16),
}

_LAYER_PREFIX = re.compile(r"(?:model\.)?layers\.(\d+)\.")
_EMBEDDING, _HEAD, _NORM = "model.embed_tokens.weight", "lm_head.weight", "model.norm.weight"


class StoredTensor(NamedTuple):
    file_name: str
    offset: int
    byte_count: int
    type_name: str
    shape: tuple[int, ...]


class Checkpoint(abc.ABC):
    """A `TensorSource`, which any thread may call. A file is opened, and so downloaded, only if a stage needs it."""

    def __init__(self, files: StoredFiles) -> None:
        self.files = files
        self.file_names: dict[str, str] = {}  # By tensor name.
        self._open_files: dict[str, VerifiedFile] = {}
        self._loaded_names: set[str] = set()
        self._empty_rows: dict[tuple[object, ...], Array | QuantizedBlocks] = {}
        self._lock = threading.Lock()

    def has_tensor(self, name: str) -> bool:
        return self._get_stored_name(name) in self.file_names

    def load_tensor(self, name: str, *shape: int, slices: tuple[slice, ...] = ()) -> Array | QuantizedBlocks:
        current_monitor.get().check_superseded()
        tensor = self.find_tensor(name)
        if tensor.shape != shape:
            raise UsageError(f"tensor {name} has the shape {tensor.shape}, expected {shape}")
        first_row, row_count = 0, math.prod(shape[:-1])
        for part, size in zip(slices, shape[:-1], strict=False):
            indexes = range(size)[part]
            first_row, row_count = first_row + indexes.start * row_count // size, len(indexes) * row_count // size
        if row_count == 0:
            return self._get_empty_rows(name, tensor)
        rows = self.read_rows(self._get_stored_name(name), tensor, range(first_row, first_row + row_count))
        return rows if len(shape) > 1 else convert_to_floats(rows)[0]

    def find_tensor(self, name: str) -> StoredTensor:
        if not self.has_tensor(name):
            raise UsageError(f"the model {self.files.name!r} has no tensor {name}")
        self._loaded_names.add(name := self._get_stored_name(name))
        return self.locate_tensor(name)

    def list_stage_tensors(self, layer_indexes: range, layer_count: int) -> list[str]:
        matrix_names = [name for name in (_EMBEDDING, _HEAD) if self.has_tensor(name)]
        names = matrix_names[:1] if layer_indexes.start == 0 else []
        names += [*matrix_names[-1:], _NORM] if layer_indexes.stop == layer_count else []
        names = [self._get_stored_name(name) for name in names if self.has_tensor(name)]
        return names + self._list_layer_tensors(layer_indexes)

    def list_files(self, tensor_names: list[str]) -> list[str]:
        return sorted({self.file_names[name] for name in tensor_names})

    def prefetch_tensors(self, names: list[str]) -> None:
        self.open_files(file_names := self.list_files(names))
        tensors = list(map(self.locate_tensor, names))
        for file_name in file_names:
            self._open_files[file_name].prefetch_ranges(
                range(item.offset, item.offset + item.byte_count) for item in tensors if item.file_name == file_name
            )

    def open_files(self, file_names: list[str]) -> None:
        """Download and verify several files at once."""
        new_names = [name for name in file_names if name not in self._open_files]
        self._open_files |= zip(new_names, map_parallel(self.files.open_weights, new_names), strict=True)

    def open_file(self, file_name: str) -> VerifiedFile:
        if file_name not in self._open_files:
            with self._lock:
                self.open_files([file_name])
        return self._open_files[file_name]

    def check_unused_tensors(self, layer_indexes: range) -> None:
        """Call this after loading the layers. A further tensor in one of them belongs to another architecture."""
        for name in sorted(self._list_layer_tensors(layer_indexes)):
            if name not in self._loaded_names and not self.is_ignored(name):
                raise UsageError(f"the model {self.files.name!r} has the tensor {name}, which its model_type lacks")

    def is_ignored(self, name: str) -> bool:
        """Return whether the format's reference implementation gives the same output without the tensor `name`."""
        return False

    @abc.abstractmethod
    def locate_tensor(self, name: str) -> StoredTensor: ...

    @abc.abstractmethod
    def read_rows(self, name: str, tensor: StoredTensor, rows: range) -> Array | QuantizedBlocks:
        """Return a matrix. `rows` counts through all dimensions but the last."""

    def _get_empty_rows(self, name: str, tensor: StoredTensor) -> Array | QuantizedBlocks:
        """A stage asks for the type of each of thousands of experts, so only the first of each type is read."""
        if (key := (tensor.type_name, tensor.shape)) not in self._empty_rows:
            self._empty_rows[key] = select_rows(self.read_rows(self._get_stored_name(name), tensor, range(1)), slice(0))
        return self._empty_rows[key]

    def _list_layer_tensors(self, layer_indexes: range) -> list[str]:
        return [
            name for name in self.file_names if (match := _LAYER_PREFIX.match(name)) and int(match[1]) in layer_indexes
        ]

    def _get_stored_name(self, name: str) -> str:
        """A checkpoint that was saved without its output head omits the prefix."""
        return name if name in self.file_names else name.removeprefix("model.")


def select_rows(rows: Array | QuantizedBlocks, index: slice | Array) -> Array | QuantizedBlocks:
    return rows.select_rows(index) if isinstance(rows, QuantizedBlocks) else rows[index]


def convert_to_floats(rows: Array | QuantizedBlocks) -> Array:
    return rows.dequantize() if isinstance(rows, QuantizedBlocks) else rows

"""Reads single tensors from a model's safetensors files."""

import ml_dtypes  # Importing it registers bfloat16 with numpy.
import msgspec
import numpy as np
from safetensors import SafetensorError, safe_open

from stagewire.errors import UsageError
from stagewire.model.llama.arithmetic import Array
from stagewire.model.llama.files import WEIGHT_INDEX_FILE, WEIGHTS_FILE, ModelFiles, read_json_file, require_file

_WEIGHT_TYPES = (np.float32, np.float16, ml_dtypes.bfloat16)


class _WeightIndex(msgspec.Struct):
    weight_map: dict[str, str]


class Checkpoint:
    """A `TensorSource`. A shard is downloaded only if one of its tensors is loaded."""

    def __init__(self, files: ModelFiles) -> None:
        self._files = files
        if index_path := files.find_file(WEIGHT_INDEX_FILE):
            self._file_names = read_json_file(index_path, _WeightIndex).weight_map
        else:
            self._file_names = dict.fromkeys(self._open_file(WEIGHTS_FILE).keys(), WEIGHTS_FILE)

    def has_tensor(self, name: str) -> bool:
        return name in self._file_names

    def load_tensor(self, name: str, *shape: int) -> Array:
        if name not in self._file_names:
            raise UsageError(f"the model {self._files.name!r} has no tensor {name}")
        tensor: Array = self._open_file(self._file_names[name]).get_tensor(name)
        if tensor.shape != shape or tensor.dtype not in _WEIGHT_TYPES:
            raise UsageError(f"tensor {name} is {tensor.dtype} {tensor.shape}, expected 16- or 32-bit floats {shape}")
        return tensor

    def _open_file(self, file_name: str) -> safe_open:
        path = require_file(self._files, file_name)
        try:
            return safe_open(path, framework="numpy")
        except (OSError, SafetensorError) as error:
            raise UsageError(f"cannot read {path}: {error}") from error

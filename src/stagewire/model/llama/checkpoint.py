"""Reads single tensors from a model's safetensors files."""

import re
from collections.abc import Callable

import msgspec
from safetensors import SafetensorError, safe_open

from stagewire.errors import UsageError
from stagewire.model.llama.architecture import Array
from stagewire.model.llama.files import WEIGHT_INDEX_FILE, WEIGHTS_FILE, ModelFiles, read_json_file, require_file

_WEIGHT_TYPES = ("F32", "F16", "BF16")
_LAYER_PREFIX = re.compile(r"(?:model\.)?layers\.(\d+)\.")
# The transformers library also ignores a bias that config.json disables, and the buffers that old versions saved.
_IGNORED_TENSOR = re.compile(r"_proj\.bias$|\.rotary_emb\.")


class LoadSupersededError(Exception):
    """The node needs the weights of another stage."""


class _WeightIndex(msgspec.Struct):
    weight_map: dict[str, str]


class Checkpoint:
    """A `TensorSource`. A shard is downloaded only if one of its tensors is loaded."""

    def __init__(self, files: ModelFiles, file_name: str | None, is_superseded: Callable[[], bool]) -> None:
        """As in the transformers library, a single file has precedence over an index."""
        self._files = files
        self._is_superseded = is_superseded
        self._loaded_names: set[str] = set()
        if file_name is None:
            files.confirm_absence(WEIGHTS_FILE, WEIGHT_INDEX_FILE)
            is_sharded = files.has_file(WEIGHT_INDEX_FILE) and not files.has_file(WEIGHTS_FILE)
            file_name = WEIGHT_INDEX_FILE if is_sharded else WEIGHTS_FILE
        if file_name.endswith(".index.json"):
            self._file_names = read_json_file(require_file(files, file_name), _WeightIndex).weight_map
        else:
            self._file_names = dict.fromkeys(self._open_file(file_name).keys(), file_name)

    def has_tensor(self, name: str) -> bool:
        return self._get_stored_name(name) in self._file_names

    def load_tensor(self, name: str, *shape: int, slices: tuple[slice, ...] = (slice(None),)) -> Array:
        if self._is_superseded():
            raise LoadSupersededError
        if not self.has_tensor(name):
            raise UsageError(f"the model {self._files.name!r} has no tensor {name}")
        name = self._get_stored_name(name)
        self._loaded_names.add(name)
        stored = self._open_file(self._file_names[name]).get_slice(name)
        dtype, stored_shape = stored.get_dtype(), tuple(stored.get_shape())
        if stored_shape != shape or dtype not in _WEIGHT_TYPES:
            raise UsageError(f"tensor {name} is {dtype} {stored_shape}, expected 16- or 32-bit floats {shape}")
        tensor: Array = stored[slices]
        return tensor

    def check_unused_tensors(self, layer_indexes: range) -> None:
        """Call this after loading the layers. A further tensor in one of them belongs to another architecture."""
        for name in sorted(self._file_names.keys() - self._loaded_names):
            match = _LAYER_PREFIX.match(name)
            if match and int(match[1]) in layer_indexes and not _IGNORED_TENSOR.search(name):
                raise UsageError(f"the model {self._files.name!r} has the tensor {name}, which its model_type lacks")

    def _get_stored_name(self, name: str) -> str:
        """A checkpoint that was saved without its output head omits the prefix."""
        return name if name in self._file_names else name.removeprefix("model.")

    def _open_file(self, file_name: str) -> safe_open:
        path = require_file(self._files, file_name)
        try:
            return safe_open(path, framework="numpy")
        except (OSError, SafetensorError) as error:
            raise UsageError(f"cannot read {path}: {error}") from error

"""Reads the tensors of GGUF files under the names, and in the order, of the transformers library."""

import re

import numpy as np

from stagewire.errors import UsageError
from stagewire.model.llama.architecture import Architecture, Array
from stagewire.model.llama.blocks import QuantizedBlocks
from stagewire.model.llama.checkpoint import Checkpoint, StoredTensor, convert_to_floats, select_rows
from stagewire.model.llama.gguf.config import ROPE_DIVISORS_TENSOR
from stagewire.model.llama.gguf.files import GgufFiles
from stagewire.model.llama.gguf.header import GgufTensor, compute_row_bytes, compute_tensor_bytes
from stagewire.model.llama.gguf.unpacking import is_supported, unpack_rows

_MODULES = {"token_embd": "model.embed_tokens", "output_norm": "model.norm", "output": "lm_head"}
_PROJECTIONS = ("gate", "up", "down")
_LAYER_MODULES = {
    "attn_norm": "input_layernorm",
    **dict.fromkeys(("ffn_norm", "post_attention_norm"), "post_attention_layernorm"),
    **{f"attn_{name}": f"self_attn.{name}_proj" for name in "qkv"},
    **{f"attn_{name}_norm": f"self_attn.{name}_norm" for name in "qk"},
    "attn_output": "self_attn.o_proj",
    **{f"ffn_{name}": f"mlp.{name}_proj" for name in _PROJECTIONS},
    **{f"ffn_{name}_shexp": f"mlp.shared_experts.{name}_proj" for name in _PROJECTIONS},
    "ffn_gate_inp": "mlp.gate",
}
_LAYER_TENSOR = re.compile(r"blk\.(\d+)\.(.+)\.(\w+)")
_EXPERTS_MODULE = re.compile(r"ffn_(gate|up|down)_exps")
# In these architectures, the two dimensions that a rotary embedding rotates together are adjacent.
_INTERLEAVED_ARCHITECTURES = ("llama", "granitemoe")
_INTERLEAVED_TENSOR = re.compile(r"self_attn\.[qk]_proj\.")


class GgufCheckpoint(Checkpoint):
    def __init__(self, files: GgufFiles, architecture: Architecture) -> None:
        super().__init__(files.stored_files)
        self._gguf_files = files
        self._head_size = architecture.head_size
        self._is_interleaved = files.metadata["general.architecture"] in _INTERLEAVED_ARCHITECTURES
        self._tensors: dict[str, StoredTensor] = {}
        for file_name, header in files.headers.items():
            for name, tensor in header.tensors.items():
                if not is_supported(tensor.type_name):
                    raise UsageError(f"tensor {name} of {file_name} has the type {tensor.type_name}: not supported")
                if self._tensors.keys() & (translated := _translate_tensor(file_name, name, tensor)):
                    raise UsageError(f"{file_name} has the tensor {name}, and another one for {min(translated)}")
                self._tensors |= translated
        self.file_names = {name: tensor.file_name for name, tensor in self._tensors.items()}

    def open_files(self, file_names: list[str]) -> None:
        new_names = [name for name in file_names if name not in self._open_files]
        super().open_files(new_names)
        for name in new_names:
            self._gguf_files.check_header(name, self._open_files[name])

    def locate_tensor(self, name: str) -> StoredTensor:
        return self._tensors[name]

    def read_rows(self, name: str, tensor: StoredTensor, rows: range) -> Array | QuantizedBlocks:
        if not (self._is_interleaved and _INTERLEAVED_TENSOR.search(name)):
            return self._read_stored_rows(tensor, rows)
        if len(tensor.shape) == 1:
            return convert_to_floats(self._read_stored_rows(tensor, rows))[:, self._list_sources(range(*tensor.shape))]
        sources = self._list_sources(rows)
        stored = self._read_stored_rows(tensor, range(first_row := int(sources.min()), int(sources.max()) + 1))
        return select_rows(stored, sources - first_row)

    def _list_sources(self, rows: range) -> Array:
        """Return the stored index of each row of the queries or keys."""
        heads, dimensions = np.divmod(np.arange(rows.start, rows.stop), self._head_size)
        halves, pairs = np.divmod(dimensions, self._head_size // 2)
        sources: Array = heads * self._head_size + 2 * pairs + halves
        return sources

    def _read_stored_rows(self, tensor: StoredTensor, rows: range) -> Array | QuantizedBlocks:
        row_bytes = compute_row_bytes(tensor.type_name, tensor.shape[-1])
        data = self.open_file(tensor.file_name).read_bytes(
            tensor.offset + rows.start * row_bytes, len(rows) * row_bytes
        )
        return unpack_rows(data.reshape(len(rows), row_bytes), tensor.type_name)


def _translate_tensor(file_name: str, name: str, tensor: GgufTensor) -> dict[str, StoredTensor]:
    """A layer's tensor without a translation keeps its name inside the layer, where the stage refuses it."""
    stored = StoredTensor(file_name, tensor.offset, compute_tensor_bytes(tensor), tensor.type_name, tensor.shape)
    if not (match := _LAYER_TENSOR.fullmatch(name)):
        module, _, suffix = name.partition(".")
        if name != ROPE_DIVISORS_TENSOR and (module not in _MODULES or suffix != "weight"):
            raise UsageError(f"{file_name} has the tensor {name}, which its architecture lacks")
        return {f"{_MODULES.get(module, module)}.{suffix}": stored}
    layer, module, suffix = f"model.layers.{match[1]}", match[2], match[3]
    if (experts := _EXPERTS_MODULE.fullmatch(module)) and suffix == "weight" and len(tensor.shape) == 3:
        expert_bytes = stored.byte_count // tensor.shape[0]
        return {
            f"{layer}.mlp.experts.{index}.{experts[1]}_proj.weight": stored._replace(
                offset=tensor.offset + index * expert_bytes, byte_count=expert_bytes, shape=tensor.shape[1:]
            )
            for index in range(tensor.shape[0])
        }
    if module == "exp_probs_b":
        return {f"{layer}.mlp.gate.e_score_correction_bias": stored}
    return {f"{layer}.{_LAYER_MODULES.get(module, module)}.{suffix}": stored}

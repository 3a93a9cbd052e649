"""Proves at start-up that this process computes the same bytes as every other."""

import hashlib
import math
from collections.abc import Sequence

import ml_dtypes
import numpy as np

from stagewire.errors import UsageError
from stagewire.model.interface import SamplingParams
from stagewire.model.llama.architecture import Architecture, Array
from stagewire.model.llama.blocks import QuantizedBlocks
from stagewire.model.llama.families import parse_architecture
from stagewire.model.llama.fingerprint import ARITHMETIC_DIGESTS, FEATURE_DIGESTS
from stagewire.model.llama.kernels.codes import PANEL_LANES
from stagewire.model.llama.kernels.emitters import TARGET
from stagewire.model.llama.kernels.layouts import BLOCK_LAYOUTS, BlockLayout
from stagewire.model.llama.network import Network
from stagewire.model.llama.sampling import select_token
from stagewire.model.llama.stage import LlamaStage
from stagewire.model.llama.weight_formats import CHECKPOINT_FORMAT, MATRIX_FORMATS, MatrixFormat, Weights, pad_size
from stagewire.model.llama.weights import PackedMatrix, WeightLoader

_BASE_CONFIG: dict[str, object] = {
    "model_type": "qwen3",
    "vocab_size": 100,
    "hidden_size": 96,
    "intermediate_size": 200,
    "num_hidden_layers": 2,
    "num_attention_heads": 3,
    "num_key_value_heads": 3,
    "head_dim": 72,
    "max_position_embeddings": 64,
    "rope_parameters": {"rope_type": "llama3", "factor": 8.0},
    "attention_bias": True,
}
_EXPERT_CONFIG = {"num_local_experts": 6, "num_experts_per_tok": 3, "moe_intermediate_size": 72}
_GRANITE_MULTIPLIERS = ("embedding_multiplier", "attention_multiplier", "residual_multiplier", "logits_scaling")
# For each key of `FEATURE_DIGESTS` that is no block layout, the changes to `_BASE_CONFIG` that give its models.
_FEATURE_CONFIGS: dict[str, list[dict[str, object]]] = {
    "experts": [
        {"model_type": "qwen3_moe", **_EXPERT_CONFIG},
        {"model_type": "granitemoe", **_EXPERT_CONFIG, **dict.fromkeys(_GRANITE_MULTIPLIERS, 0.3)},
        {"model_type": "glm4_moe", **_EXPERT_CONFIG, "n_group": 3, "topk_group": 2, "routed_scaling_factor": 2.5},
    ],
    "yarn": [{"rope_parameters": {"rope_type": "yarn", "factor": 4.0, "truncate": False}}],
}
_CHUNK_SIZES = (23, 1, 2, 4, 3)  # They use every tile shape, and cross a block's end.
_SAMPLING = SamplingParams(max_tokens=8, temperature=0.8, top_p=0.9)
_TENSOR_TYPES = (np.float32, np.float16, ml_dtypes.bfloat16)


class PseudorandomTensors:
    """Every tensor exists. Its name determines its type, and its values in [-0.5, 0.5]."""

    def has_tensor(self, name: str) -> bool:
        return True

    def load_tensor(self, name: str, *shape: int, slices: tuple[slice, ...] = ()) -> Array:
        integers = _generate_integers(name, *shape)
        values: Array = integers[slices] / np.float32(2**16)
        return values.astype(_TENSOR_TYPES[integers.flat[0] % len(_TENSOR_TYPES)])


def _generate_integers(seed: str, *shape: int) -> Array:
    return np.frombuffer(hashlib.shake_128(seed.encode()).digest(2 * math.prod(shape)), "<i2").reshape(shape)


def generate_blocks(layout: BlockLayout, row_count: int, input_size: int) -> QuantizedBlocks:
    """The codes and the groups' factors take all values, and some of the blocks' factors are subnormal."""

    def generate_factors(seed: str) -> tuple[Array, Array | None]:
        factors = (_generate_integers(seed, row_count, input_size // layout.block_size) / 2**25).astype(np.float16)
        group_factors = _generate_integers(f"group {seed}", row_count, input_size // layout.group_size).astype(np.int8)
        return factors, group_factors if layout.block_groups > 1 else None

    codes = _generate_integers("codes", row_count, input_size).astype(np.uint8) >> 8 - layout.code_bits
    minimums = generate_factors("minimums") if layout.has_minimums else (None, None)
    return QuantizedBlocks(layout, codes, *generate_factors("scales"), *minimums)


def multiply_rows(matrix_format: MatrixFormat, weights: Weights, inputs: Array) -> Array:
    """Return the product of `inputs` and the transposed `weights`."""
    output_size, input_size = (weights.codes if isinstance(weights, QuantizedBlocks) else weights).shape
    panels = np.empty((pad_size(output_size) // PANEL_LANES, matrix_format.compute_panel_bytes(input_size)), np.uint8)
    matrix_format.pack_panels(weights, panels)
    architecture = parse_architecture(_BASE_CONFIG | {"hidden_size": input_size})
    network = Network(architecture, WeightLoader(PseudorandomTensors(), CHECKPOINT_FORMAT), 1, len(inputs))
    outputs, biases = network.get_buffer("outputs", output_size), np.zeros(pad_size(output_size), np.float32)
    network.add_products(network.hidden, (PackedMatrix(matrix_format, panels, biases, 1.0), outputs))
    network.run_program(inputs)
    return outputs.values[: len(inputs), :output_size]


def check_arithmetic(weight_format: str, features: Sequence[str] = ()) -> None:
    tests = [(None, ARITHMETIC_DIGESTS), *((feature, FEATURE_DIGESTS[feature]) for feature in features)]
    for feature, expected_digests in tests:
        digest = compute_feature_digest(weight_format, feature)
        if digest != expected_digests[weight_format]:
            raise UsageError(
                f"the arithmetic self-test gave {digest}, expected {expected_digests[weight_format]}: the kernels "
                f"that numba compiled for {TARGET[0]} ({TARGET[1]}) do not follow IEEE 754 on this machine"
            )


def compute_feature_digest(weight_format: str, feature: str | None) -> str:
    if feature not in BLOCK_LAYOUTS:
        config_changes = _FEATURE_CONFIGS[feature] if feature else [_BASE_CONFIG]
        architectures = [parse_architecture(_BASE_CONFIG | changes) for changes in config_changes]
        return compute_arithmetic_digest(weight_format, architectures)
    blocks, digest = generate_blocks(BLOCK_LAYOUTS[feature], 70, 512), hashlib.sha256()
    for row_count in _CHUNK_SIZES:
        inputs = _generate_integers("inputs", row_count, 512).astype(np.float32)
        digest.update(multiply_rows(MATRIX_FORMATS[feature], blocks, inputs).tobytes())
    return digest.hexdigest()[:16]


def compute_arithmetic_digest(weight_format: str, architectures: Sequence[Architecture]) -> str:
    """Hash the activations, logits, tokens and KV rows of small models."""
    digest = hashlib.sha256()
    for architecture in architectures:
        layers = range(architecture.num_hidden_layers)
        stage = LlamaStage(architecture, PseudorandomTensors(), layers, None, weight_format)
        cache = stage.create_cache(())
        for chunk_size in _CHUNK_SIZES:
            activations = stage.embed_tokens(range(cache.row_count, cache.row_count + chunk_size))
            stage.forward([cache], [chunk_size], activations)
            digest.update(activations)
            for logits in stage.compute_logits([activations[-4 * architecture.hidden_size :]]):
                digest.update(logits.tobytes())
                digest.update(bytes(select_token(logits, _SAMPLING, token_index) for token_index in range(8)))
        digest.update(cache.read_block(0))
    return digest.hexdigest()[:16]

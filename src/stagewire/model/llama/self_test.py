"""Proves at start-up that this process computes the same bytes as every other."""

import hashlib
import math

import ml_dtypes
import numpy as np

from stagewire.errors import UsageError
from stagewire.model.interface import SamplingParams
from stagewire.model.llama.architecture import Architecture, Array, RopeParameters
from stagewire.model.llama.fingerprint import ARITHMETIC_DIGESTS
from stagewire.model.llama.kernels.intrinsics import TARGET
from stagewire.model.llama.sampling import select_token
from stagewire.model.llama.stage import LlamaStage

_ARCHITECTURE = Architecture(
    model_type="qwen3",
    vocab_size=100,
    hidden_size=96,
    intermediate_size=200,
    num_hidden_layers=2,
    num_attention_heads=3,
    num_key_value_heads=3,
    head_dim=72,
    max_position_embeddings=64,
    rope_parameters=RopeParameters(rope_type="llama3", factor=8.0),
    attention_bias=True,
)
_CHUNK_SIZES = (23, 1, 2, 4, 3)  # They use every tile shape, and cross a block's end.
_SAMPLING = SamplingParams(max_tokens=8, temperature=0.8, top_p=0.9)
_TENSOR_TYPES = (np.float32, np.float16, ml_dtypes.bfloat16)


class PseudorandomTensors:
    """Every tensor exists. Its name determines its type, and its values in [-0.5, 0.5]."""

    def has_tensor(self, name: str) -> bool:
        return True

    def load_tensor(self, name: str, *shape: int, rows: slice = slice(None)) -> Array:
        integers = np.frombuffer(hashlib.shake_128(name.encode()).digest(2 * math.prod(shape)), "<i2")
        values: Array = integers.reshape(shape)[rows] / np.float32(2**16)
        return values.astype(_TENSOR_TYPES[integers[0] % len(_TENSOR_TYPES)])


def check_arithmetic(weight_format: str) -> None:
    digest, expected_digest = compute_arithmetic_digest(weight_format), ARITHMETIC_DIGESTS[weight_format]
    if digest != expected_digest:
        raise UsageError(
            f"the arithmetic self-test gave {digest}, expected {expected_digest}: "
            f"the kernels that numba compiled for {TARGET[0]} ({TARGET[1]}) do not follow IEEE 754 on this machine"
        )


def compute_arithmetic_digest(weight_format: str) -> str:
    """Hash the activations, logits, tokens and KV rows of a small model."""
    layers = range(_ARCHITECTURE.num_hidden_layers)
    stage = LlamaStage(_ARCHITECTURE, PseudorandomTensors(), layers, None, weight_format)
    cache, digest = stage.create_cache(()), hashlib.sha256()
    for chunk_size in _CHUNK_SIZES:
        activations = stage.embed_tokens(range(cache.row_count, cache.row_count + chunk_size))
        stage.forward([cache], [chunk_size], activations)
        digest.update(activations)
        for logits in stage.compute_logits([activations[-4 * _ARCHITECTURE.hidden_size :]]):
            digest.update(logits.tobytes())
            digest.update(bytes(select_token(logits, _SAMPLING, token_index) for token_index in range(8)))
    digest.update(cache.read_block(0))
    return digest.hexdigest()[:16]

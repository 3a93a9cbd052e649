"""Proves at start-up that this process computes the same bytes as every other."""

import hashlib
import math

import numpy as np

from stagewire.errors import UsageError
from stagewire.model.interface import BLOCK_POSITIONS, SamplingParams, SamplingState
from stagewire.model.llama.architecture import Architecture, RopeParameters
from stagewire.model.llama.arithmetic import Array
from stagewire.model.llama.sampling import TokenSampler
from stagewire.model.llama.stage import LlamaStage

# Part of the model fingerprint, so a change to the arithmetic separates old nodes from new ones.
EXPECTED_ARITHMETIC_DIGEST = "faa0b0e5bedec32f"

_ARCHITECTURE = Architecture(
    model_type="qwen3",
    vocab_size=100,
    hidden_size=96,
    intermediate_size=200,
    num_hidden_layers=2,
    num_attention_heads=4,
    num_key_value_heads=2,
    max_position_embeddings=64,
    rope_parameters=RopeParameters(rope_type="llama3", factor=8.0),
)


class PseudorandomTensors:
    """Every tensor exists, with values in [-0.5, 0.5) that its name determines."""

    def has_tensor(self, name: str) -> bool:
        return True

    def load_tensor(self, name: str, *shape: int) -> Array:
        integers = np.frombuffer(hashlib.shake_128(name.encode()).digest(4 * math.prod(shape)), "<i4")
        values: Array = integers.reshape(shape) / 2**32
        return values


def check_arithmetic() -> None:
    digest = compute_arithmetic_digest()
    if digest != EXPECTED_ARITHMETIC_DIGEST:
        raise UsageError(
            f"the arithmetic self-test gave {digest}, expected {EXPECTED_ARITHMETIC_DIGEST}: "
            f"numpy {np.__version__} or its BLAS does not follow IEEE 754 on this machine"
        )


def compute_arithmetic_digest() -> str:
    """Hash the activations, logits, tokens and KV rows of a small model's prefill and decode."""
    stage = LlamaStage(_ARCHITECTURE, PseudorandomTensors(), range(_ARCHITECTURE.num_hidden_layers), TokenSampler(()))
    sampling = SamplingParams(max_tokens=4, temperature=0.8, top_p=0.9)
    cache, digest = stage.create_cache(()), hashlib.sha256()
    token_ids = list(range(BLOCK_POSITIONS + 3))
    for token_index in range(sampling.max_tokens):
        activations = stage.embed_tokens(token_ids)
        stage.forward([cache], [len(token_ids)], activations)
        last_activation = activations[-len(activations) // len(token_ids) :]
        digest.update(activations)
        digest.update(stage.compute_logits(last_activation).astype("<f8").tobytes())
        token_ids = [
            stage.sample_tokens([SamplingState(sampling, [0] * token_index, 0)], [last_activation])[0].token_id or 0
        ]
    digest.update(cache.read_block(0))
    return digest.hexdigest()[:16]

"""A checkpoint's config.json, and the division of its layers into stages."""

import decimal
import itertools
import math

import msgspec
import numpy as np

from stagewire.errors import UsageError
from stagewire.model.llama.arithmetic import Array

MODEL_TYPES = ("llama", "mistral", "qwen2", "qwen3")
ROPE_TYPES = ("default", "linear", "llama3")


class _ModelType(msgspec.Struct):
    model_type: str


class RopeParameters(msgspec.Struct, frozen=True):
    rope_type: str | None = None
    type: str = "default"  # The older name of `rope_type`.
    rope_theta: float | None = None
    factor: float = 1.0
    low_freq_factor: float = 1.0
    high_freq_factor: float = 4.0
    original_max_position_embeddings: int | None = None


class Architecture(msgspec.Struct, frozen=True):
    """The fields have the names of config.json."""

    model_type: str
    vocab_size: int
    hidden_size: int
    intermediate_size: int
    num_hidden_layers: int
    num_attention_heads: int
    max_position_embeddings: int
    num_key_value_heads: int | None = None
    head_dim: int | None = None
    hidden_act: str = "silu"
    rms_norm_eps: float = 1e-6
    rope_theta: float = 10000.0
    rope_parameters: RopeParameters | None = None
    rope_scaling: RopeParameters | None = None  # The older name of `rope_parameters`.
    sliding_window: int | None = None
    use_sliding_window: bool = True
    tie_word_embeddings: bool = False
    quantization_config: dict[str, object] | None = None

    @property
    def head_size(self) -> int:
        return self.head_dim or self.hidden_size // self.num_attention_heads

    @property
    def kv_head_count(self) -> int:
        return self.num_key_value_heads or self.num_attention_heads

    @property
    def kv_row_shape(self) -> tuple[int, int]:
        """The float32 state of one position in one layer: for each head, the key, the value and the value's unit."""
        return self.kv_head_count, 2 * self.head_size + 1

    @property
    def rope(self) -> RopeParameters:
        return self.rope_scaling or self.rope_parameters or RopeParameters()

    @property
    def max_context_tokens(self) -> int:
        """Within one window, sliding-window attention equals full attention."""
        if self.use_sliding_window and self.sliding_window:
            return min(self.sliding_window, self.max_position_embeddings)
        return self.max_position_embeddings

    def split_layers(self, stage_count: int) -> list[range]:
        """Return each stage's layers. The last stage gets fewer, because it also computes the logits."""
        layer_count = self.num_hidden_layers
        if stage_count > layer_count:
            raise UsageError(f"model.stage_count = {stage_count} exceeds the model's {layer_count} layers")
        layer_rows = 2 * (self.num_attention_heads + self.kv_head_count) * self.head_size + 3 * self.intermediate_size
        logit_cost = self.vocab_size // layer_rows  # In layers.
        last_start = layer_count - max(1, (layer_count + logit_cost) // stage_count - logit_cost)
        starts = [0, *(last_start * index // (stage_count - 1) for index in range(1, stage_count))]
        return [range(start, end) for start, end in itertools.pairwise([*starts, layer_count])]

    def compute_rope_frequencies(self) -> Array:
        """Return the rotary embedding's radians per position, for each pair of a head's dimensions."""
        rope = self.rope
        context = decimal.Context(prec=30)  # The C library's pow differs between platforms.
        base = decimal.Decimal(rope.rope_theta or self.rope_theta)
        exponents = [context.divide(-index, self.head_size) for index in range(0, self.head_size, 2)]
        frequencies = np.array([float(context.power(base, exponent)) for exponent in exponents])
        match rope.rope_type or rope.type:
            case "linear":
                frequencies /= rope.factor
            case "llama3":
                cycles = (
                    frequencies * (rope.original_max_position_embeddings or self.max_position_embeddings) / math.tau
                )
                shares = np.clip((cycles - rope.low_freq_factor) / (rope.high_freq_factor - rope.low_freq_factor), 0, 1)
                frequencies *= shares + (1 - shares) / rope.factor
        return frequencies


def parse_architecture(document: object) -> Architecture:
    """Raises `UsageError` for a model that this backend would compute incorrectly."""
    try:
        _check_supported("model_type", msgspec.convert(document, _ModelType).model_type, MODEL_TYPES)
        architecture = msgspec.convert(document, Architecture)
    except msgspec.DecodeError as error:
        raise UsageError(f"the model's config.json is invalid: {error}") from error
    _check_supported("hidden_act", architecture.hidden_act, ("silu",))
    _check_supported("rope_type", architecture.rope.rope_type or architecture.rope.type, ROPE_TYPES)
    if architecture.quantization_config:
        raise UsageError("the model's config.json has quantization_config: quantized checkpoints are not supported")
    return architecture


def _check_supported(key: str, value: str, supported_values: tuple[str, ...]) -> None:
    if value not in supported_values:
        raise UsageError(f"the model's config.json has {key} {value!r}: expected {', '.join(supported_values)}")

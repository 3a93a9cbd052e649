"""A checkpoint's config.json, and the division of its layers into stages."""

import decimal
import itertools
import math
from fractions import Fraction
from typing import Annotated, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from stagewire.errors import UsageError

Array = NDArray[Any]

ROPE_TYPES = ("default", "linear", "llama3")
ACTIVATION_TYPE = np.dtype("<f4")

# The transformers library's values for keys that config.json omits, where they depend on the model type.
_QWEN_DEFAULTS = {"max_position_embeddings": 32768, "num_key_value_heads": 32, "sliding_window": 4096}
_DEFAULTS = {
    "llama": {"max_position_embeddings": 2048},
    "mistral": {"max_position_embeddings": 131072, "num_key_value_heads": 8, "sliding_window": 4096},
    "qwen2": _QWEN_DEFAULTS,
    "qwen3": _QWEN_DEFAULTS | {"head_dim": 128},
}
_MODEL_AUTO_CLASSES = {"AutoConfig", "AutoModel", "AutoModelForCausalLM"}
_Size = Annotated[int, msgspec.Meta(ge=1)]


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
    partial_rotary_factor: float | None = None
    full_attention: dict[str, object] | None = None  # Present if each type of layer has its own parameters.


class Architecture(msgspec.Struct, frozen=True):
    """The fields have the names of config.json."""

    model_type: str
    vocab_size: _Size
    hidden_size: _Size
    intermediate_size: _Size
    num_hidden_layers: _Size
    num_attention_heads: _Size
    max_position_embeddings: _Size
    num_key_value_heads: _Size | None = None
    head_dim: _Size | None = None
    hidden_act: str = "silu"
    rms_norm_eps: float = 1e-6
    rope_theta: float = 10000.0
    rope_parameters: RopeParameters | None = None
    rope_scaling: RopeParameters | None = None  # The older name of `rope_parameters`.
    original_max_position_embeddings: int | None = None  # Has precedence over that of `rope_parameters`.
    partial_rotary_factor: float | None = None
    sliding_window: int | None = None
    use_sliding_window: bool = False
    max_window_layers: int = 28  # The index of the first layer with a sliding window.
    layer_types: list[str] | None = None
    attention_bias: bool = False
    mlp_bias: bool = False
    transformers_weights: str | None = None  # The name of the weights' file or index.
    tie_word_embeddings: bool = False
    quantization_config: dict[str, object] | None = None
    architectures: list[str] | None = None
    auto_map: dict[str, object] | None = None
    is_causal: bool | None = None

    @property
    def head_size(self) -> int:
        return self.head_dim or self.hidden_size // self.num_attention_heads

    @property
    def kv_head_count(self) -> int:
        return self.num_key_value_heads or self.num_attention_heads

    @property
    def query_size(self) -> int:
        return self.num_attention_heads * self.head_size

    @property
    def kv_size(self) -> int:
        return self.kv_head_count * self.head_size

    @property
    def widest_input_size(self) -> int:
        return max(self.hidden_size, self.query_size, self.intermediate_size)

    @property
    def has_qkv_bias(self) -> bool:
        return self.model_type == "qwen2" or self.has_output_bias

    @property
    def has_output_bias(self) -> bool:
        return self.attention_bias and self.model_type in ("llama", "qwen3")

    @property
    def has_mlp_bias(self) -> bool:
        return self.mlp_bias and self.model_type == "llama"

    @property
    def rope(self) -> RopeParameters:
        if self.rope_scaling and self.rope_scaling != RopeParameters():
            return self.rope_scaling
        return self.rope_parameters or RopeParameters()

    @property
    def has_sliding_layer(self) -> bool:
        if self.model_type == "llama" or (self.model_type != "mistral" and not self.use_sliding_window):
            return False
        if self.layer_types is not None:
            return "sliding_attention" in self.layer_types
        return self.model_type == "mistral" or self.max_window_layers < self.num_hidden_layers

    @property
    def max_context_tokens(self) -> int:
        """Within one window, sliding-window attention equals full attention."""
        if self.has_sliding_layer and self.sliding_window:
            return min(self.sliding_window, self.max_position_embeddings)
        return self.max_position_embeddings

    @property
    def logit_cost(self) -> Fraction:
        """The size of the output head, in layers."""
        return Fraction(self.vocab_size, 2 * (self.query_size + self.kv_size) + 3 * self.intermediate_size)

    def split_layers(self, stage_count: int) -> list[range]:
        """Return each stage's layers, so that the largest stage has the fewest weights, the output head included.

        Among equal divisions the last stage gets the most layers, because a prompt needs no logits.
        """
        layer_count = self.num_hidden_layers
        if stage_count > layer_count:
            raise UsageError(f"model.stage_count = {stage_count} exceeds the model's {layer_count} layers")

        def compute_largest_cost(last_start: int) -> Fraction:
            return max(Fraction(-(-last_start // (stage_count - 1))), layer_count - last_start + self.logit_cost)

        last_start = min(range(stage_count - 1, layer_count), key=compute_largest_cost) if stage_count > 1 else 0
        return self.divide_layers(stage_count, last_start)

    def divide_layers(self, stage_count: int, last_start: int) -> list[range]:
        """Give the last stage the layers from `last_start`, and divide the others evenly."""
        starts = [0, *(last_start * index // (stage_count - 1) for index in range(1, stage_count))]
        return [range(start, end) for start, end in itertools.pairwise([*starts, self.num_hidden_layers])]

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
                original_length = self.original_max_position_embeddings or rope.original_max_position_embeddings
                cycles = frequencies * (original_length or self.max_position_embeddings) / math.tau
                shares = np.clip((cycles - rope.low_freq_factor) / (rope.high_freq_factor - rope.low_freq_factor), 0, 1)
                frequencies *= shares + (1 - shares) / rope.factor
        return frequencies


def parse_architecture(document: dict[str, object]) -> Architecture:
    """Raises `UsageError` for a model that this backend would compute incorrectly."""
    try:
        model_type = msgspec.convert(document, _ModelType).model_type
        _check_supported("model_type", model_type, tuple(_DEFAULTS))
        architecture = msgspec.convert({**_DEFAULTS[model_type], **document}, Architecture)
    except msgspec.DecodeError as error:
        raise UsageError(f"the model's config.json is invalid: {error}") from error
    _check_causal_model(architecture)
    rope = architecture.rope
    _check_supported("hidden_act", architecture.hidden_act, ("silu", "swish"))
    _check_supported("rope_type", rope.rope_type or rope.type, ROPE_TYPES)
    for layer_type in architecture.layer_types or ():
        _check_supported("layer_types", layer_type, ("full_attention", "sliding_attention"))
    if (rope.partial_rotary_factor or architecture.partial_rotary_factor or 1) != 1 or rope.full_attention:
        raise UsageError("the model's config.json has partial_rotary_factor or nested rope_parameters: not supported")
    if architecture.num_attention_heads % architecture.kv_head_count or architecture.head_size % 2:
        raise UsageError(
            f"the model's config.json has {architecture.num_attention_heads} attention heads of size "
            f"{architecture.head_size}: expected an even size, and a multiple of {architecture.kv_head_count} KV heads"
        )
    if architecture.quantization_config:
        raise UsageError("the model's config.json has quantization_config: quantized checkpoints are not supported")
    return architecture


def _check_causal_model(architecture: Architecture) -> None:
    """Classifiers, encoders and models with their own code can have a supported `model_type`."""
    class_names = {model_type + suffix for model_type in _DEFAULTS for suffix in ("forcausallm", "model")}
    if architecture.architectures and class_names.isdisjoint(map(str.lower, architecture.architectures)):
        raise UsageError(
            f"the model's config.json has architectures {architecture.architectures}: "
            f"expected the ForCausalLM class of {architecture.model_type}"
        )
    if names := _MODEL_AUTO_CLASSES.intersection(architecture.auto_map or ()):
        raise UsageError(f"the model's config.json has {min(names)} in auto_map: custom code is not supported")
    if architecture.is_causal is False:
        raise UsageError("the model's config.json has is_causal false: bidirectional attention is not supported")


def _check_supported(key: str, value: str, supported_values: tuple[str, ...]) -> None:
    if value not in supported_values:
        raise UsageError(f"the model's config.json has {key} {value!r}: expected {', '.join(supported_values)}")

"""The part of a checkpoint's config.json that all model families share. `families` has the differences."""

from fractions import Fraction
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from stagewire.errors import UsageError
from stagewire.model.expert_usage import ExpertUsage
from stagewire.model.llama.feed_forward import FeedForward, MixtureOfExperts, Mlp
from stagewire.model.llama.quantization_config import QuantizationConfig
from stagewire.model.llama.rope import RopeParameters
from stagewire.model.llama.stage_division import balance_layers

Array = NDArray[Any]
Size = Annotated[int, msgspec.Meta(ge=1)]

ACTIVATION_TYPE = np.dtype("<f4")


class AttentionOptions(NamedTuple):
    has_qkv_bias: bool = False
    has_output_bias: bool = False
    has_qk_norm: bool = False
    window_size: int | None = None  # If any layer has a sliding window.
    allows_partial_rotation: bool = False


class Multipliers(NamedTuple):
    embedding: float = 1.0
    attention: float | None = None  # Of the scores. The default is the inverse square root of the head size.
    residual: float = 1.0  # Of what attention and the feed-forward network add to the hidden state.
    logits: float = 1.0


class Architecture(msgspec.Struct, frozen=True, kw_only=True):
    """The fields have the names of config.json, and the transformers library's defaults."""

    model_type: str
    vocab_size: Size
    hidden_size: Size
    intermediate_size: Size
    num_hidden_layers: Size
    num_attention_heads: Size
    max_position_embeddings: Size = 2048
    num_key_value_heads: Size | None = None
    head_dim: Size | None = None
    hidden_act: str = "silu"
    rms_norm_eps: float = 1e-6
    rope_theta: float = 10000.0
    rope_parameters: RopeParameters | None = None
    rope_scaling: RopeParameters | None = None  # The older name of `rope_parameters`.
    original_max_position_embeddings: int | None = None  # Has precedence over that of `rope_parameters`.
    partial_rotary_factor: float | None = None
    layer_types: list[str] | None = None
    attention_bias: bool = False
    transformers_weights: str | None = None  # The name of the weights' file or index.
    tie_word_embeddings: bool = False
    quantization_config: QuantizationConfig | None = None
    architectures: list[str] | None = None
    auto_map: dict[str, object] | None = None
    is_causal: bool | None = None

    @property
    def attention(self) -> AttentionOptions:
        return AttentionOptions(has_qkv_bias=self.attention_bias, has_output_bias=self.attention_bias)

    @property
    def multipliers(self) -> Multipliers:
        return Multipliers()

    def build_feed_forward(self, layer_index: int) -> FeedForward:
        return Mlp(f"model.layers.{layer_index}.mlp", self.intermediate_size)

    def list_feed_forwards(self) -> list[FeedForward]:
        return list(map(self.build_feed_forward, range(self.num_hidden_layers)))

    def list_mixtures(self) -> list[MixtureOfExperts]:
        return [network for network in self.list_feed_forwards() if isinstance(network, MixtureOfExperts)]

    @property
    def head_size(self) -> int:
        return self.head_dim or self.hidden_size // self.num_attention_heads

    @property
    def rotary_size(self) -> int:
        """The number of a head's leading dimensions that the rotary embedding rotates."""
        return int(self.head_size * (self.rope.partial_rotary_factor or 1))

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
    def rope(self) -> RopeParameters:
        """The parameters, with the values that config.json has outside them or omits."""
        has_scaling = self.rope_scaling not in (None, RopeParameters())
        rope = (self.rope_scaling if has_scaling else self.rope_parameters) or RopeParameters()
        rope_type, max_length = rope.rope_type or rope.type, self.max_position_embeddings
        original_length = self.original_max_position_embeddings or rope.original_max_position_embeddings or max_length
        return msgspec.structs.replace(
            rope,
            rope_type=rope_type,
            rope_theta=rope.rope_theta or self.rope_theta,
            factor=rope.factor or (max_length / original_length if rope_type == "yarn" else 1.0),
            original_max_position_embeddings=original_length,
            partial_rotary_factor=rope.partial_rotary_factor or self.partial_rotary_factor,
        )

    @property
    def max_context_tokens(self) -> int:
        """Within one window, sliding-window attention equals full attention."""
        rope, token_count = self.rope, self.max_position_embeddings
        if rope.rope_type == "yarn":  # Users add it to a config.json, and leave `max_position_embeddings` as it is.
            token_count = max(token_count, int((rope.factor or 1) * (rope.original_max_position_embeddings or 0)))
        return min(self.attention.window_size or token_count, token_count)

    @property
    def logit_cost(self) -> Fraction:
        """The size of the output head, in units of the last layer."""
        return Fraction(self.vocab_size, self._attention_width + self.list_feed_forwards()[-1].stored_width)

    @property
    def _attention_width(self) -> int:
        return 2 * (self.query_size + self.kv_size)

    def compute_expert_usage(self, layer_indexes: range) -> ExpertUsage:
        networks = list(map(self.build_feed_forward, layer_indexes))
        routers = [network.router for network in networks if isinstance(network, MixtureOfExperts)]
        active_width = sum(self._attention_width + network.active_width for network in networks)
        inactive_width = sum(network.stored_width - network.active_width for network in networks)
        active_share = min((router.active_count / router.expert_count for router in routers), default=1.0)
        return ExpertUsage(active_share, inactive_width / active_width)

    def split_layers(self, stage_count: int) -> list[range]:
        """Balance both the weights that a stage stores and those that a token reads, the output head included."""
        if stage_count > self.num_hidden_layers:
            raise UsageError(f"model.stage_count = {stage_count} exceeds the model's {self.num_hidden_layers} layers")
        networks = self.list_feed_forwards()
        stored_widths = [self._attention_width + network.stored_width for network in networks]
        active_widths = [self._attention_width + network.active_width for network in networks]
        for widths in (stored_widths, active_widths):
            widths[-1] += self.vocab_size
        return balance_layers([stored_widths, active_widths], stage_count)

"""The supported model families: for each `model_type`, its keys of config.json and what they mean."""

from typing import Annotated

import msgspec

from stagewire.errors import UsageError
from stagewire.model.llama.architecture import Architecture, AttentionOptions, Multipliers, Size
from stagewire.model.llama.feed_forward import (
    FeedForward,
    MixtureOfExperts,
    Mlp,
    Router,
    SeparateExperts,
    StackedExperts,
)
from stagewire.model.llama.rope import ROPE_TYPES

_MODEL_AUTO_CLASSES = {"AutoConfig", "AutoModel", "AutoModelForCausalLM"}
_Count = Annotated[int, msgspec.Meta(ge=0)]
_Positive = Annotated[float, msgspec.Meta(gt=0)]


class Llama(Architecture, frozen=True, kw_only=True):
    mlp_bias: bool = False

    def build_feed_forward(self, layer_index: int) -> FeedForward:
        return Mlp(f"model.layers.{layer_index}.mlp", self.intermediate_size, self.mlp_bias)


class Mistral(Architecture, frozen=True, kw_only=True):
    max_position_embeddings: Size = 131072
    num_key_value_heads: Size | None = 8
    sliding_window: int | None = 4096

    @property
    def attention(self) -> AttentionOptions:
        has_window = self.layer_types is None or "sliding_attention" in self.layer_types
        return AttentionOptions(window_size=self.sliding_window if has_window else None)


class _Qwen(Architecture, frozen=True, kw_only=True):
    max_position_embeddings: Size = 32768
    num_key_value_heads: Size | None = 32
    sliding_window: int | None = 4096
    use_sliding_window: bool = False
    max_window_layers: int = 28  # The index of the first layer with a sliding window.

    @property
    def window_size(self) -> int | None:
        if self.layer_types is None:
            has_window = self.max_window_layers < self.num_hidden_layers
        else:
            has_window = "sliding_attention" in self.layer_types
        return self.sliding_window if self.use_sliding_window and has_window else None


class Qwen2(_Qwen, frozen=True, kw_only=True):
    @property
    def attention(self) -> AttentionOptions:
        return AttentionOptions(has_qkv_bias=True, window_size=self.window_size)


class Qwen3(_Qwen, frozen=True, kw_only=True):
    head_dim: Size | None = 128

    @property
    def attention(self) -> AttentionOptions:
        return super().attention._replace(has_qk_norm=True, window_size=self.window_size)


class Qwen3Moe(Qwen3, frozen=True, kw_only=True):
    num_key_value_heads: Size | None = 4
    head_dim: Size | None = None
    moe_intermediate_size: Size = 768
    num_experts: _Count = 128
    num_local_experts: _Count | None = None  # Another name of `num_experts`.
    num_experts_per_tok: Size = 8
    norm_topk_prob: bool = False
    decoder_sparse_step: Size = 1
    mlp_only_layers: list[int] | None = None

    @property
    def window_size(self) -> int | None:
        return self.sliding_window if self.use_sliding_window else None

    def build_feed_forward(self, layer_index: int) -> FeedForward:
        expert_count = self.num_experts if self.num_local_experts is None else self.num_local_experts
        is_dense = layer_index in (self.mlp_only_layers or ()) or (layer_index + 1) % self.decoder_sparse_step
        if is_dense or not expert_count:
            return super().build_feed_forward(layer_index)
        router = Router(expert_count, self.num_experts_per_tok, is_normalized=self.norm_topk_prob)
        return MixtureOfExperts(router, self.moe_intermediate_size, _list_standard_layouts(layer_index))


class Mixtral(Architecture, frozen=True, kw_only=True):
    max_position_embeddings: Size = 131072
    num_key_value_heads: Size | None = 8
    rms_norm_eps: float = 1e-5
    rope_theta: float = 1e6
    sliding_window: int | None = None
    num_local_experts: Size = 8
    num_experts: Size | None = None  # Another name of `num_local_experts`.
    num_experts_per_tok: Size = 2

    @property
    def attention(self) -> AttentionOptions:
        return AttentionOptions(window_size=self.sliding_window)

    def build_feed_forward(self, layer_index: int) -> FeedForward:
        name = f"model.layers.{layer_index}.block_sparse_moe"
        layout = SeparateExperts(f"{name}.gate", f"{name}.experts", ("w1", "w3", "w2"))
        router = Router(self.num_experts or self.num_local_experts, self.num_experts_per_tok)
        return MixtureOfExperts(router, self.intermediate_size, (layout, *_list_standard_layouts(layer_index)))


class GraniteMoe(Architecture, frozen=True, kw_only=True):
    num_local_experts: Size = 8
    num_experts_per_tok: Size = 2
    embedding_multiplier: float = 1.0
    attention_multiplier: float = 1.0
    residual_multiplier: float = 1.0
    logits_scaling: _Positive = 1.0

    @property
    def multipliers(self) -> Multipliers:
        return Multipliers(
            self.embedding_multiplier, self.attention_multiplier, self.residual_multiplier, 1 / self.logits_scaling
        )

    def build_feed_forward(self, layer_index: int) -> FeedForward:
        name = f"model.layers.{layer_index}.block_sparse_moe"
        layouts = (
            StackedExperts(f"{name}.router.layer", f"{name}.input_linear.weight", f"{name}.output_linear.weight"),
            StackedExperts.from_module(f"{name}.router", f"{name}.experts"),
            *_list_standard_layouts(layer_index),
        )
        return MixtureOfExperts(
            Router(self.num_local_experts, self.num_experts_per_tok), self.intermediate_size, layouts
        )


class Glm4Moe(Architecture, frozen=True, kw_only=True):
    """A checkpoint's layers for multi-token prediction follow `num_hidden_layers`, and are not loaded."""

    max_position_embeddings: Size = 131072
    num_key_value_heads: Size | None = 8
    rms_norm_eps: float = 1e-5
    partial_rotary_factor: float | None = 0.5
    use_qk_norm: bool = False
    first_k_dense_replace: _Count = 1
    moe_intermediate_size: Size = 1408
    n_routed_experts: Size = 128
    num_local_experts: Size | None = None  # Another name of `n_routed_experts`.
    n_shared_experts: _Count = 1
    num_experts_per_tok: Size = 8
    norm_topk_prob: bool = True
    routed_scaling_factor: float = 1.0
    n_group: Size = 1
    topk_group: Size = 1

    @property
    def attention(self) -> AttentionOptions:
        return AttentionOptions(
            has_qkv_bias=self.attention_bias, has_qk_norm=self.use_qk_norm, allows_partial_rotation=True
        )

    def build_feed_forward(self, layer_index: int) -> FeedForward:
        if layer_index < self.first_k_dense_replace:
            return super().build_feed_forward(layer_index)
        name, size = f"model.layers.{layer_index}.mlp", self.moe_intermediate_size
        router = Router(
            expert_count=self.num_local_experts or self.n_routed_experts,
            active_count=self.num_experts_per_tok,
            is_normalized=self.norm_topk_prob,
            scale=self.routed_scaling_factor,
            correction_name=f"{name}.gate.e_score_correction_bias",
            group_count=self.n_group,
            active_group_count=self.topk_group,
        )
        shared_expert = Mlp(f"{name}.shared_experts", size * self.n_shared_experts) if self.n_shared_experts else None
        return MixtureOfExperts(router, size, _list_standard_layouts(layer_index), shared_expert)


# Each class has the name of the transformers library's classes, without their suffix.
FAMILIES: dict[str, type[Architecture]] = {
    "llama": Llama,
    "mistral": Mistral,
    "qwen2": Qwen2,
    "qwen3": Qwen3,
    "qwen3_moe": Qwen3Moe,
    "mixtral": Mixtral,
    "granitemoe": GraniteMoe,
    "glm4_moe": Glm4Moe,
}


class _ModelType(msgspec.Struct):
    model_type: str


def parse_architecture(document: dict[str, object]) -> Architecture:
    """Raises `UsageError` for a model that this backend would compute incorrectly."""
    try:
        model_type = msgspec.convert(document, _ModelType).model_type
        _check_supported("model_type", model_type, tuple(FAMILIES))
        architecture = msgspec.convert(document, FAMILIES[model_type])
    except msgspec.DecodeError as error:
        raise UsageError(f"the model's config.json is invalid: {error}") from error
    _check_causal_model(architecture)
    _check_supported("hidden_act", architecture.hidden_act, ("silu", "swish"))
    _check_attention(architecture)
    for mixture in architecture.list_mixtures():
        _check_router(mixture.router)
    if architecture.quantization_config:
        architecture.quantization_config.check_supported()
    return architecture


def _list_standard_layouts(layer_index: int) -> tuple[SeparateExperts, StackedExperts]:
    names = f"model.layers.{layer_index}.mlp.gate", f"model.layers.{layer_index}.mlp.experts"
    return SeparateExperts(*names), StackedExperts.from_module(*names)


def _check_attention(architecture: Architecture) -> None:
    rope, head_size, rotary_size = architecture.rope, architecture.head_size, architecture.rotary_size
    _check_supported("rope_type", str(rope.rope_type), ROPE_TYPES)
    for layer_type in architecture.layer_types or ():
        _check_supported("layer_types", layer_type, ("full_attention", "sliding_attention"))
    if rope.full_attention:
        raise UsageError("the model's config.json has nested rope_parameters: not supported")
    if architecture.num_attention_heads % architecture.kv_head_count or head_size % 2:
        raise UsageError(
            f"the model's config.json has {architecture.num_attention_heads} attention heads of size "
            f"{head_size}: expected an even size, and a multiple of {architecture.kv_head_count} KV heads"
        )
    partial_sizes = range(2, head_size, 2) if architecture.attention.allows_partial_rotation else ()
    if rotary_size not in (head_size, *partial_sizes):
        raise UsageError(
            f"the model's config.json has partial_rotary_factor {rope.partial_rotary_factor}: "
            f"not supported for {architecture.model_type} with heads of size {head_size}"
        )


def _check_router(router: Router) -> None:
    group_size, remainder = divmod(router.expert_count, router.group_count)
    if remainder or router.active_group_count > router.group_count or (router.group_count > 1 and group_size < 2):
        raise UsageError(
            f"the model's config.json has n_group {router.group_count} and topk_group {router.active_group_count}: "
            f"expected at least topk_group equal groups of two or more of the {router.expert_count} experts"
        )
    if router.active_count > (max_count := group_size * router.active_group_count):
        raise UsageError(
            f"the model's config.json has num_experts_per_tok {router.active_count}: expected at most {max_count}"
        )


def _check_causal_model(architecture: Architecture) -> None:
    """Classifiers, encoders and models with their own code can have a supported `model_type`."""
    class_names = {
        family.__name__.lower() + suffix for family in FAMILIES.values() for suffix in ("forcausallm", "model")
    }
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

"""Translates a GGUF file's metadata into the content of config.json."""

import re
from collections.abc import Mapping
from typing import Any

from gguf.constants import ExpertGatingFuncType

from stagewire.errors import UsageError
from stagewire.model.chat import JsonObject
from stagewire.model.llama.gguf.header import GgufTensor

ROPE_DIVISORS_TENSOR = "rope_freqs.weight"

# By `general.architecture`.
_MODEL_TYPES = {
    "llama": "llama",
    "qwen2": "qwen2",
    "qwen3": "qwen3",
    "qwen3moe": "qwen3_moe",
    "granitemoe": "granitemoe",
    "glm4moe": "glm4_moe",
}
_CONFIG_KEYS = {
    "context_length": "max_position_embeddings",
    "embedding_length": "hidden_size",
    "feed_forward_length": "intermediate_size",
    "attention.head_count": "num_attention_heads",
    "attention.head_count_kv": "num_key_value_heads",
    "attention.key_length": "head_dim",
    "attention.layer_norm_rms_epsilon": "rms_norm_eps",
    "attention.causal": "is_causal",
    "rope.freq_base": "rope_theta",
    "expert_count": "num_local_experts",
    "expert_used_count": "num_experts_per_tok",
    "expert_feed_forward_length": "moe_intermediate_size",
}
_FAMILY_KEYS = {
    "granitemoe": {
        "embedding_scale": "embedding_multiplier",
        "attention.scale": "attention_multiplier",
        "residual_scale": "residual_multiplier",
        "logit_scale": "logits_scaling",
    },
    "glm4moe": {
        "leading_dense_block_count": "first_k_dense_replace",
        "expert_shared_count": "n_shared_experts",
        "expert_weights_scale": "routed_scaling_factor",
        "expert_weights_norm": "norm_topk_prob",
        "expert_group_count": "n_group",
        "expert_group_used_count": "topk_group",
    },
}
# `yarn_attn_factor` is refused: converters write two parameters to it, and only one replaces YaRN's amplitude.
_ROPE_KEYS = {
    "rope.scaling.factor": "factor",
    "rope.scaling.original_context_length": "original_max_position_embeddings",
    "rope.scaling.yarn_beta_fast": "beta_fast",
    "rope.scaling.yarn_beta_slow": "beta_slow",
    "rope.scaling.yarn_truncate": "truncate",
}
# The tensors' shapes imply these, or they do not affect the output.
_IGNORED_KEYS = {"vocab_size", "attention.value_length", "expert_shared_feed_forward_length", "tensor_data_layout"}
_REQUIRED_KEYS = ("block_count", "context_length", "embedding_length", "feed_forward_length", "attention.head_count")


def build_config(metadata: Mapping[str, Any], tensors: Mapping[str, GgufTensor]) -> JsonObject:
    """Refuse each key of the architecture that has no translation, because it could change the output."""
    if (name := str(metadata.get("general.architecture"))) not in _MODEL_TYPES:
        raise UsageError(f"the GGUF file has general.architecture {name!r}: expected {', '.join(_MODEL_TYPES)}")
    values = {key.removeprefix(f"{name}."): value for key, value in metadata.items() if key.startswith(f"{name}.")}
    for key in _REQUIRED_KEYS:
        if not isinstance(values.get(key), int) or values[key] < 1:
            raise UsageError(f"the GGUF file has {name}.{key} {values.get(key)!r:.80}: expected a positive integer")
    if "token_embd.weight" not in tensors:
        raise UsageError("the GGUF file has no tensor token_embd.weight")
    for tensor_name in tensors:
        if (match := re.match(r"blk\.(\d+)\.", tensor_name)) and int(match[1]) >= values["block_count"]:
            raise UsageError(
                f"the GGUF file has the tensor {tensor_name}, but {name}.block_count {values['block_count']}"
            )
    config: JsonObject = {
        "model_type": "mixtral" if name == "llama" and values.get("expert_count") else _MODEL_TYPES[name],
        "vocab_size": tensors["token_embd.weight"].shape[0],
        "num_hidden_layers": values.pop("block_count") - values.pop("nextn_predict_layers", 0),
        "num_key_value_heads": values["attention.head_count"],
        "head_dim": values["embedding_length"] // values["attention.head_count"],
        "rope_theta": 10000.0,
        "norm_topk_prob": name == "qwen3moe",
        "tie_word_embeddings": "output.weight" not in tensors,
        "attention_bias": _has_tensor(tensors, r"attn_\w+\.bias"),
        "mlp_bias": _has_tensor(tensors, r"ffn_\w+\.bias"),
        "use_qk_norm": _has_tensor(tensors, r"attn_q_norm\.weight"),
    }
    config |= _translate_values(values, _CONFIG_KEYS | _FAMILY_KEYS.get(name, {}))
    rope = _translate_values(values, _ROPE_KEYS)
    if (rope_type := values.pop("rope.scaling.type", "linear" if "factor" in rope else "none")) != "none":
        config["rope_parameters"] = rope | {"rope_type": rope_type}
    # The architecture truncates the product with the head size, so rounding must not lower it.
    config["partial_rotary_factor"] = (values.pop("rope.dimension_count", config["head_dim"]) + 0.5) / config[
        "head_dim"
    ]
    gating = ExpertGatingFuncType.SIGMOID if name == "glm4moe" else ExpertGatingFuncType.SOFTMAX
    if values.get("expert_gating_func") == gating:
        del values["expert_gating_func"]
    if name != "granitemoe" or values.get("rope.scaling.finetuned"):  # For Granite, false disables rotary embeddings.
        values.pop("rope.scaling.finetuned", None)
    if keys := values.keys() - _IGNORED_KEYS:
        raise UsageError(f"the GGUF file has {name}.{min(keys)} {values[min(keys)]!r:.80}: not supported")
    return config


def _has_tensor(tensors: Mapping[str, GgufTensor], pattern: str) -> bool:
    """Return whether any layer has such a tensor. A bias that other layers lack is zero there."""
    return any(map(re.compile(rf"blk\.\d+\.{pattern}").fullmatch, tensors))


def _translate_values(values: dict[str, Any], config_keys: Mapping[str, str]) -> JsonObject:
    """Remove the keys that `config_keys` has."""
    return {config_key: values.pop(key) for key, config_key in config_keys.items() if key in values}

"""Writes GGUF files with the gguf library, in the way in which llama.cpp's converter does."""

import json
import re

import gguf
import numpy as np
from gguf import GGMLQuantizationType as Type

ARCHITECTURES = {"mixtral": "llama", "qwen3_moe": "qwen3moe", "glm4_moe": "glm4moe"}
# By key of config.json.
METADATA_KEYS = {
    "num_hidden_layers": "block_count",
    "max_position_embeddings": "context_length",
    "hidden_size": "embedding_length",
    "intermediate_size": "feed_forward_length",
    "num_attention_heads": "attention.head_count",
    "num_key_value_heads": "attention.head_count_kv",
    "head_dim": "attention.key_length",
    "rms_norm_eps": "attention.layer_norm_rms_epsilon",
    **dict.fromkeys(["num_local_experts", "num_experts", "n_routed_experts"], "expert_count"),
    "num_experts_per_tok": "expert_used_count",
    "moe_intermediate_size": "expert_feed_forward_length",
    "embedding_multiplier": "embedding_scale",
    "attention_multiplier": "attention.scale",
    "residual_multiplier": "residual_scale",
    "logits_scaling": "logit_scale",
    "first_k_dense_replace": "leading_dense_block_count",
    "n_shared_experts": "expert_shared_count",
    "routed_scaling_factor": "expert_weights_scale",
    "n_group": "expert_group_count",
    "topk_group": "expert_group_used_count",
}
TOKENIZER_METADATA = {"tokenizer.ggml.model": "gpt2", "tokenizer.ggml.pre": "gpt-2", "tokenizer.ggml.tokens": ["a"]}
# The offsets of the float16 factors in a block of each type that the gguf library cannot quantize.
FACTOR_OFFSETS = {Type.Q4_K: (0, 2), Type.Q5_K: (0, 2), Type.Q6_K: (208,), Type.Q3_K: (108,), Type.IQ4_XS: (0,)}


def write_gguf(path, architecture, metadata, tensors, split_tensor_count=0):
    """`tensors` has the bytes or floats of each tensor, with its type. Return the path of the first file."""
    writer = gguf.GGUFWriter(path, architecture, split_max_tensors=split_tensor_count)
    for key, value in metadata.items():
        value_type = gguf.GGUFValueType.UINT32 if type(value) is int else gguf.GGUFValueType.get_type(value)
        writer.add_key_value(key, value, value_type)
    for name, (data, tensor_type) in tensors.items():
        writer.add_tensor(name, data, raw_dtype=tensor_type)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    return writer.format_shard_names(path)[0]


def create_random_blocks(generator, shape, tensor_type, factor=1e-3):
    if tensor_type not in FACTOR_OFFSETS:
        return gguf.quantize(generator.standard_normal(shape, np.float32) * np.float32(100 * factor), tensor_type)
    data = generator.integers(256, size=gguf.quant_shape_to_byte_shape(shape, tensor_type), dtype=np.uint8)
    factors = data.reshape(-1, gguf.GGML_QUANT_SIZES[tensor_type][1]).view(np.float16)
    for offset in FACTOR_OFFSETS[tensor_type]:
        factors[:, offset // 2] = generator.uniform(0, factor, len(factors))
    return data


def translate_config(config):
    """Return the architecture and the metadata for the content of a config.json."""
    architecture = ARCHITECTURES.get(config["model_type"], config["model_type"])
    values = {key: config[name] for name, key in METADATA_KEYS.items() if config.get(name) is not None}
    rope = config.get("rope_parameters", {"rope_theta": 1e4, "rope_type": "default"})
    head_size = config.get("head_dim") or config["hidden_size"] // config["num_attention_heads"]
    values["rope.freq_base"] = float(rope["rope_theta"])
    values["rope.dimension_count"] = int(head_size * rope.get("partial_rotary_factor", 1))
    if rope["rope_type"] in ("linear", "yarn"):
        values |= {"rope.scaling.type": rope["rope_type"], "rope.scaling.factor": rope["factor"]}
        values["rope.scaling.original_context_length"] = rope.get("original_max_position_embeddings", 1)
    if architecture == "glm4moe":
        values |= {"expert_weights_norm": config["norm_topk_prob"], "expert_gating_func": 2}
    return architecture, {f"{architecture}.{key}": value for key, value in values.items()} | TOKENIZER_METADATA


def translate_tensors(config, architecture, tensors):
    """Rename the tensors of a published checkpoint, stack the experts, and interleave the rotated dimensions."""
    model_architecture = next(key for key, name in gguf.MODEL_ARCH_NAMES.items() if name == architecture)
    names, translated, experts = gguf.get_tensor_name_map(model_architecture, config["num_hidden_layers"]), {}, {}
    for name, values in tensors.items():
        if match := re.fullmatch(r"model\.layers\.(\d+)\..*experts\.(\d+)\.(\w+)\.weight", name):
            projection = {"w1": "gate", "w3": "up", "w2": "down"}.get(match[3], match[3].removesuffix("_proj"))
            experts.setdefault(f"blk.{match[1]}.ffn_{projection}_exps.weight", {})[int(match[2])] = values
        elif match := re.fullmatch(r"model\.layers\.(\d+)\..*input_linear\.weight", name):
            for projection, half in zip(("gate", "up"), np.split(values, 2, axis=1), strict=True):
                translated[f"blk.{match[1]}.ffn_{projection}_exps.weight"] = half
        else:
            if architecture in ("llama", "granitemoe") and re.search(r"[qk]_proj", name):
                head_count = config["num_attention_heads" if "q_proj" in name else "num_key_value_heads"]
                values = values.reshape(head_count, 2, -1, *values.shape[1:]).swapaxes(1, 2).reshape(values.shape)
            name = name.replace("e_score_correction_bias", "e_score_correction.bias")
            name = names.get_name(name, try_suffixes=(".weight", ".bias"))
            translated[name.replace(".ffn_norm", ".post_attention_norm") if architecture == "glm4moe" else name] = (
                values
            )
    stacks = {name: np.stack([matrices[index] for index in sorted(matrices)]) for name, matrices in experts.items()}
    return {name: np.ascontiguousarray(values) for name, values in (translated | stacks).items()}


def translate_tokenizer(directory, padding_count=3):
    """Return the metadata for the tokenizer of a `TinyModel`."""
    document, config = (
        json.loads((directory / f"{name}.json").read_text()) for name in ("tokenizer", "tokenizer_config")
    )
    added_tokens = {token["content"]: token for token in document["added_tokens"]}
    ids = document["model"]["vocab"] | {text: token["id"] for text, token in added_tokens.items()}
    tokens = sorted(ids, key=ids.get)

    def get_type(token):
        if token in added_tokens:
            return gguf.TokenType.CONTROL if added_tokens[token]["special"] else gguf.TokenType.USER_DEFINED
        return gguf.TokenType.BYTE if token.startswith("<0x") else gguf.TokenType.NORMAL

    values = {
        "tokens": tokens + [f"[PAD{index}]" for index in range(padding_count)],
        "token_type": [*map(int, map(get_type, tokens)), *[int(gguf.TokenType.UNUSED)] * padding_count],
        "bos_token_id": ids[config["bos_token"]],
        "eos_token_id": ids[config["eos_token"]],
        "add_bos_token": True,
    }
    if document["model"]["byte_fallback"]:
        values |= {"model": "llama", "scores": [-float(index) for index in range(len(values["tokens"]))]}
    else:
        merges = [merge if isinstance(merge, str) else " ".join(merge) for merge in document["model"]["merges"]]
        values |= {"model": "gpt2", "pre": "gpt-2", "merges": merges}
    metadata = {f"tokenizer.ggml.{key}": value for key, value in values.items()}
    return metadata | {"tokenizer.chat_template": config["chat_template"]}

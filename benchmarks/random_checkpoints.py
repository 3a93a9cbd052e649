"""Writes random weights in the shape of a large model, with the tokenizer of SmolLM2.

Usage: python -m benchmarks.random_checkpoints {8b,30b} OUTPUT_DIRECTORY

8b is Llama-3.1-8B in bfloat16 shards (16 GB). 30b is Qwen3-30B-A3B as `model.gguf`, in Q4_K and Q6_K (18 GB).
"""

import json
import math
import shutil
import sys
import tempfile
from pathlib import Path

import gguf
import ml_dtypes
import numpy as np
from safetensors.numpy import save_file

from stagewire.model.llama.hub_files import HubFiles
from tests.support import gguf_files

TOKENIZER_MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
SHARD_BYTES = 5 * 10**9
COMMON_CONFIG = {"num_attention_heads": 32, "head_dim": 128, "max_position_embeddings": 32768, "rms_norm_eps": 1e-5}
DENSE_CONFIG = COMMON_CONFIG | {"model_type": "llama", "vocab_size": 128256, "hidden_size": 4096}
DENSE_CONFIG |= {"intermediate_size": 14336, "num_hidden_layers": 32, "num_key_value_heads": 8, "eos_token_id": 2}
EXPERT_CONFIG = COMMON_CONFIG | {"model_type": "qwen3_moe", "hidden_size": 2048, "intermediate_size": 6144}
EXPERT_CONFIG |= {"num_hidden_layers": 48, "num_key_value_heads": 4, "num_experts": 128, "num_experts_per_tok": 8}
EXPERT_CONFIG |= {"moe_intermediate_size": 768}
EXPERT_VOCABULARY_SIZE = 151936


def copy_tokenizer(directory: Path) -> None:
    files = HubFiles(TOKENIZER_MODEL, None)
    for name in ("tokenizer.json", "tokenizer_config.json"):
        shutil.copyfile(str(files.find_file(name)), directory / name)


def write_dense_model(directory: Path, generator: np.random.Generator) -> None:
    layer_shapes = {"input_layernorm": (4096,), "post_attention_layernorm": (4096,), "mlp.down_proj": (4096, 14336)}
    layer_shapes |= {f"self_attn.{name}_proj": (4096 if name in "qo" else 1024, 4096) for name in "qkvo"}
    layer_shapes |= {f"mlp.{name}_proj": (14336, 4096) for name in ("gate", "up")}
    shapes = {"model.embed_tokens": (128256, 4096)}
    shapes |= {f"model.layers.{index}.{name}": shape for index in range(32) for name, shape in layer_shapes.items()}
    shapes |= {"model.norm": (4096,), "lm_head": (128256, 4096)}
    values = (generator.standard_normal(2**24 + 1, np.float32) * 0.02).astype(ml_dtypes.bfloat16)
    values = np.resize(values, 128256 * 4096 + 2**24)
    shards, byte_count = [{}], 0
    for name, shape in shapes.items():
        if (byte_count := byte_count + 2 * math.prod(shape)) > SHARD_BYTES:
            shards, byte_count = [*shards, {}], 2 * math.prod(shape)
        tensor = values[generator.integers(2**24) :][: math.prod(shape)].reshape(shape)
        shards[-1][f"{name}.weight"] = tensor if len(shape) > 1 else np.ones_like(tensor)
    weight_map = {}
    for number, shard in enumerate(shards, 1):
        save_file(shard, directory / (file_name := f"model-{number:05}-of-{len(shards):05}.safetensors"))
        weight_map |= dict.fromkeys(shard, file_name)
    (directory / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    (directory / "config.json").write_text(json.dumps(DENSE_CONFIG))
    copy_tokenizer(directory)


def write_expert_model(directory: Path, generator: np.random.Generator) -> None:
    """Each tensor is a random range of one pool of blocks. As in Q4_K_M, some matrices have 6 bits."""
    q4_k, q6_k = gguf.GGMLQuantizationType.Q4_K, gguf.GGMLQuantizationType.Q6_K
    pools = {item: gguf_files.create_random_blocks(generator, (2**21, 256), item, 2e-5) for item in (q4_k, q6_k)}
    pools[q4_k].view(np.float16)[:, 1] = 7.5 * pools[q4_k].view(np.float16)[:, 0]  # The mean weight is zero.

    def select_blocks(tensor_type: gguf.GGMLQuantizationType, *shape: int) -> tuple[np.ndarray, int]:
        blocks = pools[tensor_type][generator.integers(2**19) :][: math.prod(shape) // 256]
        return blocks.reshape(*shape[:-1], -1), tensor_type

    def create_ones(size: int) -> tuple[np.ndarray, None]:
        return np.ones(size, np.float32), None

    tensors = {"token_embd": select_blocks(q4_k, EXPERT_VOCABULARY_SIZE, 2048), "output_norm": create_ones(2048)}
    tensors["output"] = select_blocks(q6_k, EXPERT_VOCABULARY_SIZE, 2048)
    for index in range(48):
        sensitive_type = (q4_k, q6_k)[index % 2]
        layer = {name: create_ones(2048) for name in ("attn_norm", "ffn_norm")}
        layer |= {f"attn_{name}_norm": create_ones(128) for name in "qk"}
        layer |= {"attn_q": select_blocks(q4_k, 4096, 2048), "attn_k": select_blocks(q4_k, 512, 2048)}
        layer |= {"attn_v": select_blocks(sensitive_type, 512, 2048), "attn_output": select_blocks(q4_k, 2048, 4096)}
        layer |= {f"ffn_{name}_exps": select_blocks(q4_k, 128, 768, 2048) for name in ("gate", "up")}
        layer["ffn_down_exps"] = select_blocks(sensitive_type, 128, 2048, 768)
        layer["ffn_gate_inp"] = generator.standard_normal((128, 2048), np.float32) * np.float32(0.02), None
        tensors |= {f"blk.{index}.{name}": tensor for name, tensor in layer.items()}
    architecture, metadata = gguf_files.translate_config(EXPERT_CONFIG)
    with tempfile.TemporaryDirectory() as tokenizer_directory:
        copy_tokenizer(Path(tokenizer_directory))
        metadata |= gguf_files.translate_tokenizer(Path(tokenizer_directory))
    # Every id has a text, so that equal texts mean equal tokens.
    tokens, token_types = metadata["tokenizer.ggml.tokens"], metadata["tokenizer.ggml.token_type"]
    tokens += [f"Ġw{index}" for index in range(len(tokens), EXPERT_VOCABULARY_SIZE)]
    token_types += [int(gguf.TokenType.NORMAL)] * (len(tokens) - len(token_types))
    named_tensors = {f"{name}.weight": tensor for name, tensor in tensors.items()}
    gguf_files.write_gguf(directory / "model.gguf", architecture, metadata, named_tensors)


if __name__ == "__main__":
    write_model = {"8b": write_dense_model, "30b": write_expert_model}[sys.argv[1]]
    (output_directory := Path(sys.argv[2])).mkdir(parents=True)
    write_model(output_directory, np.random.default_rng(0))

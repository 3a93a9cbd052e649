"""Writes a small model with random weights and a tokenizer. Needs the extra `transformers`."""

import json

import numpy as np
from safetensors.numpy import save_file

from tests.support.models import CONFIG_JSON
from tests.support.tiny_models import TinyModel

SIZE, MAX_VOCAB_SIZE = 64, 1000
MATRICES = [*(f"self_attn.{name}_proj" for name in "qkvo"), *(f"mlp.{name}_proj" for name in ("gate", "up", "down"))]
SIZES = {"hidden_size": SIZE, "intermediate_size": SIZE, "num_key_value_heads": 4, "max_position_embeddings": 2048}


def write_random_model(directory, *, noise=0.0, family="plain", **changes):
    """Models can draft for each other: `noise` and further layers change the common weights' output only a little."""
    directory.mkdir()
    vocab_size = TinyModel(directory, family).encoder.get_vocab_size() + changes.pop("padding_count", 0)
    config = CONFIG_JSON | SIZES | {"vocab_size": vocab_size} | changes
    generator, tensors = np.random.default_rng(0), {"model.norm": np.ones(SIZE)}

    def create_matrix(row_count, scale):
        values, errors = generator.standard_normal((2, row_count, SIZE))
        return (values + noise * errors) * scale

    tensors |= {name: create_matrix(MAX_VOCAB_SIZE, 0.5)[:vocab_size] for name in ("model.embed_tokens", "lm_head")}
    for index in range(config["num_hidden_layers"]):
        layer, scale = f"model.layers.{index}", 0.12 if index < CONFIG_JSON["num_hidden_layers"] else 0.04
        tensors |= {f"{layer}.{name}": create_matrix(SIZE, scale) for name in MATRICES}
        tensors |= {f"{layer}.{name}_layernorm": np.ones(SIZE) for name in ("input", "post_attention")}
    save_file(
        {f"{name}.weight": item.astype(np.float32) for name, item in tensors.items()}, directory / "model.safetensors"
    )
    (directory / "config.json").write_text(json.dumps(config))
    return str(directory)

"""The files of a one-layer model, for a mock Hub to serve."""

import json

import numpy as np
from safetensors import numpy as safetensors_numpy

from tests.support import tiny_models
from tests.support.models import CONFIG_JSON

SIZE = CONFIG_JSON["hidden_size"]
PROJECTIONS = [*(f"self_attn.{name}" for name in "qkvo"), "mlp.gate", "mlp.up", "mlp.down"]
SHAPES = {
    "embed_tokens": (CONFIG_JSON["vocab_size"], SIZE),
    **dict.fromkeys(["norm", "layers.0.input_layernorm", "layers.0.post_attention_layernorm"], (SIZE,)),
    **{f"layers.0.{name}_proj": (SIZE, SIZE) for name in PROJECTIONS},
}


def create_model_files(directory):
    tiny_models.TinyModel(directory, "plain")
    changes = {"num_hidden_layers": 1, "intermediate_size": SIZE, "num_key_value_heads": 4, "tie_word_embeddings": True}
    tensors = {f"model.{name}.weight": np.ones(shape, np.float32) for name, shape in SHAPES.items()}
    (directory / "config.json").write_text(json.dumps(CONFIG_JSON | changes))
    safetensors_numpy.save_file(tensors, directory / "model.safetensors")
    return {path.name: path.read_bytes() for path in directory.iterdir()}

"""A cluster without `model.revision` survives a commit on the Hub."""

import json

import numpy as np
import pytest

from stagewire.config import Config, ModelConfig
from stagewire.launcher.event_logs import select_events
from stagewire.launcher.local_cluster import LocalCluster
from tests.support.hub import serve_hub
from tests.support.models import CONFIG_JSON

pytestmark = pytest.mark.extended
tiny_models = pytest.importorskip("tests.support.tiny_models")
safetensors_numpy = pytest.importorskip("safetensors.numpy")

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


def list_fingerprints(node):
    return [event["fingerprint"] for event in select_events(node.read_events(), "node_started")]


def test_new_and_restarted_nodes_use_the_commit_of_the_cluster(tmp_path):
    commits = {"a" * 40: (files := create_model_files(tmp_path))}
    config = Config(model=ModelConfig(backend="transformers", name="owner/model", stage_count=1))
    with serve_hub(commits) as variables:
        variables["HF_HOME"] = str(tmp_path / "first")
        with LocalCluster(
            config, pipeline_count=1, entry_count=2, environment=variables, ready_timeout_s=200
        ) as cluster:
            [expected] = list_fingerprints(cluster.entries[0])
            commits["b" * 40] = files | {"README.md": b"Changed"}
            cluster.stages[0].kill()
            for spec in (cluster.create_stage_spec(), cluster.create_entry_spec()):
                variables["HF_HOME"] = str(tmp_path / spec.role)
                node = cluster.start_node(spec)
                cluster.wait_until(lambda node=node: list_fingerprints(node)[1:] == [expected], "a restart")
            cluster.wait_until(lambda: cluster.fetch_json(node, "/health"), "a healthy new entry node")
            node.kill()
            restarted = cluster.restart_node(node)
            assert cluster.wait_until(lambda: list_fingerprints(restarted), "the start") == [expected]

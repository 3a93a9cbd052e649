"""A `[previous_model]` without `revision` survives a commit on the Hub."""

import pytest

from stagewire.config import Config, ModelConfig
from stagewire.launcher.event_logs import select_events
from stagewire.launcher.local_cluster import LocalCluster
from tests.support.hub import serve_hub

pytestmark = pytest.mark.extended
create_model_files = pytest.importorskip("tests.support.hub_models").create_model_files

OLD_MODEL = ModelConfig(backend="transformers", name="owner/model", stage_count=1)
NEW_CONFIG = Config(model=ModelConfig(stage_count=1), previous_model=OLD_MODEL)


def count_live_members(cluster, entry):
    view = cluster.fetch_json(entry, "/v1/cluster") or {"members": []}
    return sum(member["status"] in ("alive", "suspect") for member in view["members"])


def test_new_entry_node_uses_the_previous_model_of_the_stage_nodes_or_else_of_the_entry_nodes(tmp_path):
    commits = {"a" * 40: (files := create_model_files(tmp_path))}
    with serve_hub(commits) as variables:
        variables["HF_HOME"] = str(tmp_path / "first")
        with LocalCluster(
            Config(model=OLD_MODEL), pipeline_count=1, entry_count=2, environment=variables, ready_timeout_s=200
        ) as cluster:

            def start_entry(cache_name):
                variables["HF_HOME"] = str(tmp_path / cache_name)
                node = cluster.start_node(cluster.create_entry_spec(), config=NEW_CONFIG)
                cluster.wait_until(lambda: select_events(node.read_events(), "node_started")[1:], "a restart")
                [event] = select_events(node.read_events(), "model_commit_adopted")
                assert event["commit"] == "a" * 40
                return node

            commits["b" * 40] = files | {"README.md": b"Changed"}
            old_nodes, entry = list(cluster.nodes), start_entry("second")
            cluster.wait_until(lambda: cluster.fetch_json(entry, "/health"), "a healthy new entry node")
            for node in old_nodes:
                node.kill()
            cluster.wait_until(lambda: count_live_members(cluster, entry) == 1, "the deaths of the old nodes")
            start_entry("third")

"""A cluster without `model.revision` survives a commit on the Hub."""

import pytest

from stagewire.config import Config, ModelConfig
from stagewire.launcher.event_logs import select_events
from stagewire.launcher.local_cluster import LocalCluster
from tests.support.hub import serve_hub

pytestmark = pytest.mark.extended
create_model_files = pytest.importorskip("tests.support.hub_models").create_model_files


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

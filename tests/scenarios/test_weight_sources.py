"""A new stage node gets its weights without the Hub, and `status` shows what it does meanwhile."""

import pytest

from stagewire.config import Config, ModelConfig
from stagewire.launcher.event_logs import select_events
from stagewire.launcher.local_cluster import LocalCluster
from tests.support.hub import serve_hub

pytestmark = pytest.mark.extended
create_model_files = pytest.importorskip("tests.support.hub_models").create_model_files


def test_second_pipeline_fetches_the_weights_from_the_first(tmp_path):
    def record_request(method, path):
        downloads.extend([path] if method == "GET" and path.endswith(".safetensors") else [])

    def list_descriptions():
        view = cluster.fetch_json(cluster.entries[0], "/v1/cluster")
        return [member["description"] for member in view["members"]] if view else []

    config, downloads = Config(model=ModelConfig("transformers", "owner/model", 1, weight_cache_mib=0)), []
    with serve_hub({"a" * 40: create_model_files(tmp_path)}, record_request) as variables:
        variables["HF_HOME"] = str(tmp_path / "first")
        with LocalCluster(config, pipeline_count=0, entry_count=2, environment=variables) as cluster:
            first = cluster.start_node(cluster.create_stage_spec(0, 0))
            cluster.wait_until(lambda: any("stage 0 (" in text for text in list_descriptions()), "the progress")
            cluster.find_stage(0, 0)
            variables["HF_HOME"] = str(tmp_path / "second")
            second = cluster.start_node(cluster.create_stage_spec(0, 1))
            cluster.find_stage(1, 0)
            events = select_events(second.read_events(), "weights_fetched")
            assert ([event["peer_id"] for event in events], len(downloads)) == ([first.node_id], 1)

"""An entry node that restarts for the commit of `[previous_model]` may already serve requests for `[model]`."""

import json
import threading
import urllib.request

import pytest

from stagewire.config import Config, ModelConfig
from stagewire.launcher.event_logs import select_events
from stagewire.launcher.local_cluster import LocalCluster
from tests.support.hub import HubHandler, serve_hub

pytestmark = pytest.mark.extended
create_model_files = pytest.importorskip("tests.support.hub_models").create_model_files

OLD_MODEL = ModelConfig(backend="transformers", name="owner/model", stage_count=1)
NEW_MODEL = ModelConfig(stage_count=1, max_output_tokens=30_000)


def test_stream_continues_after_its_entry_node_has_adopted_a_commit(tmp_path, monkeypatch):
    commits = {"a" * 40: (files := create_model_files(tmp_path))}
    stream_started, send_headers = threading.Event(), HubHandler.do_HEAD

    def delay_old_commit(handler):
        if "a" * 40 in handler.path:
            stream_started.wait(60)
        return send_headers(handler)

    with serve_hub(commits) as variables:
        variables["HF_HOME"] = str(tmp_path / "first")
        with LocalCluster(
            Config(model=OLD_MODEL), pipeline_count=1, entry_count=2, environment=variables, ready_timeout_s=200
        ) as cluster:
            commits["b" * 40] = files | {"README.md": b"Changed"}
            variables["HF_HOME"] = str(tmp_path / "second")
            monkeypatch.setattr(HubHandler, "do_HEAD", delay_old_commit)
            cluster.start_node(cluster.create_stage_spec(0, 1), config=Config(model=NEW_MODEL))
            config = Config(model=NEW_MODEL, previous_model=OLD_MODEL)
            entry = cluster.start_node(cluster.create_entry_spec(), config=config)
            cluster.wait_until(
                lambda: 1 in cluster.get_ready_pipelines(entry) and cluster.fetch_json(entry, "/health"), "pipeline 1"
            )
            body = json.dumps({"prompt": "a", "max_tokens": 30_000, "ignore_eos": True, "stream": True}).encode()
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with opener.open(entry.url + "/v1/completions", body, timeout=60) as response:
                stream_started.set()
                token_lines = (line for line in response if line.startswith(b"id:"))
                while not select_events(entry.read_events(), "model_commit_adopted"):
                    assert next(token_lines, None)
                assert all(next(token_lines, None) for _ in range(200))
            cluster.wait_until(lambda: select_events(entry.read_events(), "node_started")[1:], "a restart")
            cluster.wait_until(lambda: cluster.fetch_json(entry, "/health"), "a healthy entry node")

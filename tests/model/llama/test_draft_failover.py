"""A stream with a draft model survives the loss of its first stage, on real processes."""

import json
import time
import urllib.request

import pytest

pytest.importorskip("numba")

from stagewire.config import Config, ModelConfig
from stagewire.launcher.event_logs import select_events
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.model.interface import SamplingParams
from stagewire.model.reference import ReferenceModel
from tests.support.random_models import write_random_model

pytestmark = pytest.mark.extended

PROMPT_IDS = list(range(100))
FIELDS = {"max_tokens": 1900, "ignore_eos": True, "seed": 5, "temperature": 0.2, "frequency_penalty": 0.25}
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def count_drafts(node):
    """Return the accepted and the rejected draft tokens."""
    with OPENER.open(f"http://{node.spec.metrics_address}/metrics", timeout=60) as response:
        lines = [line for line in response.read().decode().splitlines() if not line.startswith("#")]
    accepted_count, draft_count = (
        sum(float(line.split()[-1]) for line in lines if f"spec_decode_num_{name}_tokens_total" in line)
        for name in ("accepted", "draft")
    )
    return accepted_count, draft_count - accepted_count


def test_stream_keeps_its_text_and_regains_its_drafts(tmp_path):
    """The text hardly repeats, so suffix drafts alone would not reach the counts."""
    name = write_random_model(tmp_path / "model", num_hidden_layers=24)
    model = ModelConfig("transformers", name, 3, weight_format="int8", draft=write_random_model(tmp_path / "draft"))
    expected = ReferenceModel(model).generate(PROMPT_IDS, SamplingParams(**FIELDS))
    with LocalCluster(Config(model=model), entry_count=2, has_metrics=True, ready_timeout_s=300) as cluster:
        cluster.wait_until(lambda: len(select_events(cluster.read_events(), "draft_model_loaded")) == 2, "draft models")
        heads = [nodes[0] for nodes in cluster.get_ready_pipelines().values()]
        body = json.dumps({"prompt": PROMPT_IDS, "stream": True, **FIELDS}).encode()
        url, headers = f"{cluster.entry_urls[0]}/v1/completions", {"Content-Type": "application/json"}
        with OPENER.open(urllib.request.Request(url, body, headers), timeout=300) as response:
            deadline = time.monotonic() + 120
            while not (victims := [node for node in heads if min(count_drafts(node)) >= 30]):
                assert time.monotonic() < deadline
            victims[0].kill()
            events = [json.loads(line.removeprefix(b"data: ")) for line in response if line.startswith(b"data: {")]
        assert "".join(event["choices"][0]["text"] for event in events) == expected.text
        (survivor,) = set(heads) - set(victims)
        assert min(count_drafts(survivor)) >= 100

"""A new model replaces the old one on the same machines, under load."""

import time
from random import Random

import pytest

from stagewire.config import ComputeConfig, Config, ModelConfig
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.testing.reference_comparison import compare_streams
from stagewire.testing.scenario import open_scenario
from stagewire.testing.workloads import WorkloadSpec
from tests.support.commands import run_command
from tests.support.scenarios import get_longest_wait, open_request, print_measurement, verify_scenario, wait_for_tokens

pytestmark = pytest.mark.extended

OLD_MODEL = ModelConfig(name="old", stage_count=4, activation_bytes=16384)
NEW_MODEL = ModelConfig(name="new", aliases=("old",), stage_count=4, activation_bytes=8192)
OLD_CONFIG, NEW_CONFIG = Config(model=OLD_MODEL), Config(model=NEW_MODEL, previous_model=OLD_MODEL)


def test_model_change_under_chat_load_fails_no_request(tmp_path):
    with open_scenario(tmp_path, OLD_CONFIG, pipeline_count=3, spare_count=0, placement="free") as scenario:
        cluster = scenario.cluster
        cluster.config = NEW_CONFIG  # Of the history, and of the nodes that start from now on.

        def restart_node(node):
            node.is_exit_expected = True
            result = run_command("drain", node.spec.address, STAGEWIRE_CLUSTER_KEY=cluster.cluster_key)
            assert result.returncode == 0, result.stderr
            print(result.stderr, end="")
            assert node.process.wait(10) == 0
            replacement = cluster.restart_node(node)
            cluster.wait_until(lambda: replacement.node_id, "the replacement")

        with scenario.run_load(WorkloadSpec(name="chat", stream_count=12), warmup_s=0) as load:
            wait_for_tokens(cluster, load)
            started_at = time.time()
            for entry in cluster.entries:
                restart_node(entry)
                cluster.wait_until_ready()
            for stage in Random(0).sample(cluster.stages, len(cluster.stages)):
                restart_node(stage)
            cluster.wait_until_ready()
            wait_for_tokens(cluster, load)
    history, _ = verify_scenario(scenario)
    streams = history.accepted_streams
    old_count = list(compare_streams(streams, OLD_CONFIG)).count(None)
    assert 0 < old_count < len(streams)
    assert [stream for stream in history.streams if stream.sent_at > started_at and not stream.accepted_at] == []
    print_measurement(
        f"{len(streams)} requests, {old_count} on the old model; longest wait {get_longest_wait(history):.2f} s"
    )


def test_drain_command_waits_for_the_requests_of_a_model_and_says_so():
    config = Config(model=OLD_MODEL, previous_model=NEW_MODEL, compute=ComputeConfig(delay_ms=150))
    with LocalCluster(config, pipeline_count=1) as cluster:
        entry, stage = cluster.entries[0], cluster.find_stage(0, 1)
        stage.is_exit_expected = True
        with open_request(cluster, entry, "Hello") as record:
            result = run_command("drain", stage.spec.address, STAGEWIRE_CLUSTER_KEY=cluster.cluster_key)
        assert result.returncode == 0 and "waits for 1 of that model's requests" in result.stderr
        assert cluster.fetch_json(entry, f"/v1/requests/{record.request_id}")["status"] == "completed"

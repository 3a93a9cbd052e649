"""`stagewire drain` and `stagewire status` against real processes."""

import json

import pytest

from stagewire import __version__
from stagewire.config import Config, ModelConfig
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.transport.keys import generate_cluster_key
from tests.support.commands import assert_error_line, run_command


@pytest.fixture
def cluster():
    api_keys = [generate_cluster_key()]  # In the format of a cluster key, so that `drain` accepts it as one.
    config = Config(model=ModelConfig(stage_count=2))
    with LocalCluster(config, pipeline_count=1, entry_count=1, api_keys=api_keys) as cluster:
        yield cluster


def test_drain_by_name_node_id_and_address(cluster):
    entry, (first_stage, second_stage) = cluster.entries[0], cluster.get_ready_pipelines()[0]

    def drain_node(target, node):
        node.is_exit_expected = True
        seeds = f"{second_stage.spec.address},{entry.spec.address}"
        result = run_command("drain", target, "--seeds", seeds, STAGEWIRE_CLUSTER_KEY=cluster.cluster_key)
        assert (result.returncode, result.stderr) == (0, "")
        assert node.node_id in result.stdout
        assert "node_stopped" in [event["event"] for event in node.read_events()]
        assert node.process.wait() == 0

    def run_status():
        return run_command("status", "--entries", entry.url, STAGEWIRE_API_KEY=cluster.api_key)

    output = run_status().stdout
    assert output.startswith("Down: 1 of 1 pipelines ready.") and "Fewer than 2 entry nodes" in output
    assert "Stage nodes: 2 serving, 0 spare. Entry nodes: 1." in output and f"Version {__version__}." in output
    drain_node("pipeline/0/stage/1", second_stage)
    output = cluster.wait_until(lambda: "#." in (text := run_status().stdout) and text, "a vacant name")
    assert "not ready" in output and "vacant: stage 1" in output and "Remedy: Start 1 stage node" in output
    drain_node(first_stage.node_id, first_stage)
    drain_node(entry.spec.address, entry)
    assert_error_line(run_status(), entry.spec.http_address, exit_code=1)


def test_refused_commands_stop_nothing(cluster):
    entry = cluster.entries[0]
    address = entry.spec.address
    assert_error_line(run_command("drain", address, STAGEWIRE_API_KEY=cluster.api_key), "no cluster key")
    assert_error_line(run_command("drain", address, STAGEWIRE_CLUSTER_KEY=cluster.api_key), "cluster key", exit_code=1)
    result = run_command("drain", "pipeline/9/stage/0", "--seeds", address, STAGEWIRE_CLUSTER_KEY=cluster.cluster_key)
    assert_error_line(result, "no live node")
    assert_error_line(run_command("status", "--entries", entry.url), "STAGEWIRE_API_KEY")

    result = run_command("status", "--json", "--entries", entry.url, STAGEWIRE_API_KEY=cluster.api_key)
    assert [member["status"] for member in json.loads(result.stdout)["members"]] == ["alive"] * 3

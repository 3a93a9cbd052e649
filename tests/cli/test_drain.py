"""`stagewire drain` and `stagewire status` against real processes."""

import json
import subprocess
from http.client import IncompleteRead
from subprocess import PIPE
from urllib.request import Request, urlopen

import pytest

from stagewire import __version__
from stagewire.client import Client
from stagewire.config import ComputeConfig, Config, ModelConfig
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.transport.keys import generate_cluster_key
from tests.support.commands import assert_error_line, build_command, run_command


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


def test_resize_through_a_stage_and_invalid_options(cluster):
    seeds, key = ("--seeds", cluster.stages[0].spec.address), {"STAGEWIRE_CLUSTER_KEY": cluster.cluster_key}
    run_command("resize", "--pipelines", "3", "--entry-nodes", "2", *seeds, **key)
    result = run_command("resize", "--entry-nodes", "auto", *seeds, **key)
    assert result.stdout == "Expected pipelines: 3. Expected entry nodes: auto.\n"
    assert cluster.fetch_json(cluster.entries[0], "/v1/cluster")["totals"]["expected_pipelines"] == 3
    assert_error_line(run_command("resize", "--pipelines", "0", *seeds, **key), "--pipelines must be an integer")
    assert_error_line(run_command("drain", seeds[1], "--timeout", "nan", **key), "--timeout must be at least 0")


@pytest.mark.extended
def test_drain_waits_for_a_stream_until_a_second_command_gives_a_timeout():
    config = Config(model=ModelConfig(stage_count=2), compute=ComputeConfig(batch_delay_ms=200))
    with LocalCluster(config, pipeline_count=1) as cluster, Client(cluster.entries[0].url, cluster.api_key) as client:
        entry, key = cluster.entries[0], {"STAGEWIRE_CLUSTER_KEY": cluster.cluster_key}
        entry.is_exit_expected = True
        command = build_command("drain", entry.spec.address, **key)
        with client.stream_completion("Hello", ignore_eos=True), subprocess.Popen(**command, stderr=PIPE) as drain:
            assert "its streams have not ended yet (1 left)" in drain.stderr.readline()
            assert run_command("drain", entry.spec.address, "--timeout", "0.5", **key).returncode == 0
            assert drain.wait() == 0


@pytest.mark.extended
@pytest.mark.parametrize("has_timeout", [False, True])
def test_drain_waits_for_a_client_that_is_megabytes_behind_a_finished_answer(has_timeout):
    model = ModelConfig(name="x" * 4000, stage_count=1, max_output_tokens=3000)  # Each event repeats the name.
    body = json.dumps({"prompt": "Hello", "max_tokens": 3000, "ignore_eos": True, "stream": True}).encode()
    with LocalCluster(Config(model=model, compute=ComputeConfig(0.0)), pipeline_count=1) as cluster:
        entry, key = cluster.entries[0], {"STAGEWIRE_CLUSTER_KEY": cluster.cluster_key}
        entry.is_exit_expected = True
        with urlopen(Request(f"{entry.url}/v1/completions", body)) as response, Client(entry.url) as client:
            request_id = response.headers["X-Request-Id"]
            cluster.wait_until(lambda: client.get_request(request_id)["status"] == "completed", "the answer's end")
            with subprocess.Popen(**build_command("drain", entry.spec.address, **key), stderr=PIPE) as drain:
                assert any("their whole answers yet (1 left)" in line for line in drain.stderr)
                if has_timeout:
                    assert run_command("drain", entry.spec.address, "--timeout", "0", **key).returncode == 0
                    with pytest.raises((IncompleteRead, ConnectionResetError)):
                        response.read()
                else:
                    assert response.read().endswith(b"data: [DONE]\n\n")
                assert drain.wait() == 0

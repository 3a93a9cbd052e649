"""Two histories of the request log on real processes, whose sides run in turn or in a network partition."""

import json
import subprocess
import time

import pytest

from stagewire.config import ComputeConfig, Config, ModelConfig
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.testing.namespace_network import NamespaceNetwork
from tests.cli.test_forget import send_request
from tests.support.commands import build_command, run_command
from tests.support.http_api import API_KEY
from tests.support.scenarios import requires_network

CONFIG = Config(model=ModelConfig(stage_count=2, max_output_tokens=8192), compute=ComputeConfig(5.0, 0.0))
REQUEST_COUNT = 8
OBSERVATION_S = 30
LONG_BODY = {"input": "Hello", "background": True, "max_output_tokens": 8000, "ignore_eos": True}


def start_requests(entry):
    replies = [send_request(f"{entry.url}/v1/responses", LONG_BODY) for _ in range(REQUEST_COUNT)]
    assert [status for status, _, _ in replies] == [200] * REQUEST_COUNT
    return [json.loads(text)["id"] for _, _, text in replies]


def call_requests(entry, request_ids, method="GET", suffix=""):
    return {send_request(f"{entry.url}/v1/requests/{each}{suffix}", method=method)[0] for each in request_ids}


def create_groups(entry):
    for index in range(400):  # Then nearly every shard has a group.
        assert send_request(f"{entry.url}/v1/completions", {"prompt": str(index), "max_tokens": 1})[0] == 200


@pytest.mark.extended
def test_forgotten_nodes_that_continued_in_the_same_view_lose_no_request_and_undo_no_delete():
    with LocalCluster(CONFIG, pipeline_count=1, api_keys=[API_KEY]) as cluster:

        def run_forget():
            arguments = *(entry.spec.address for entry in forgotten), "--seeds", small_side[0].spec.address
            return run_command("forget", *arguments, STAGEWIRE_CLUSTER_KEY=cluster.cluster_key).returncode == 0

        def start_entries(entries):
            entries = [cluster.restart_node(entry) for entry in entries]
            cluster.wait_until(lambda: all(cluster.fetch_json(each, "/health") for each in entries), "the restart")
            return entries

        *forgotten, survivor = cluster.entries
        create_groups(survivor)
        deleted_ids = start_requests(survivor)
        for entry in forgotten:
            entry.kill()
        small_side = [survivor, cluster.start_node(cluster.create_entry_spec())]
        cluster.wait_until(run_forget, "`stagewire forget`")
        cluster.wait_until(lambda: call_requests(survivor, deleted_ids, "DELETE") <= {200, 404}, "the DELETEs")
        for entry in small_side:
            entry.kill()
        forgotten = start_entries(forgotten)
        cluster.wait_until(lambda: call_requests(forgotten[0], deleted_ids, "POST", "/cancel") == {200}, "the cancels")
        accepted_ids = start_requests(forgotten[0])
        start_entries(small_side)

        def is_merged():
            statuses = {status for entry in cluster.entries for status in call_requests(entry, accepted_ids)}
            assert 404 not in statuses
            return statuses == {200} and all(call_requests(entry, deleted_ids) == {404} for entry in cluster.entries)

        cluster.wait_until(is_merged, "the merge", 30)


@requires_network
@pytest.mark.extended
def test_healed_partition_with_forgotten_nodes_loses_no_request_and_undoes_no_delete():
    with (
        NamespaceNetwork() as network,
        LocalCluster(CONFIG, pipeline_count=1, api_keys=[API_KEY], create_host=network.create_host) as cluster,
    ):

        def run_forget():
            arguments = *(entry.spec.address for entry in forgotten), "--seeds", survivor.spec.address
            options = build_command("forget", *arguments, STAGEWIRE_CLUSTER_KEY=cluster.cluster_key)
            options["args"] = [*survivor.spec.host.command_prefix, *options["args"]]
            return subprocess.run(**options, capture_output=True).returncode == 0

        def confirm_calls(entry, method, suffix=""):
            for request_id in deleted_ids:
                cluster.wait_until(
                    lambda request_id=request_id: call_requests(entry, [request_id], method, suffix) == {200},
                    f"status 200 for {method} {request_id}{suffix}",
                    30,
                )

        def collect_statuses(entries, request_ids):
            return {status for entry in entries for status in call_requests(entry, request_ids)}

        *forgotten, survivor = cluster.entries
        create_groups(survivor)
        deleted_ids = start_requests(forgotten[0])
        time.sleep(1)  # A reply waits for only two of the three copies.
        added_spec = cluster.create_entry_spec()  # A DELETE needs two disks.
        heal_partition = network.partition_hosts([survivor.spec.host, added_spec.host])
        small_side = [survivor, cluster.start_node(added_spec, seeds=[survivor.spec.address])]
        cluster.wait_until(run_forget, "`stagewire forget`", 40)
        confirm_calls(survivor, "DELETE")
        time.sleep(2)  # The cancels then expire later than the DELETEs.
        confirm_calls(forgotten[0], "POST", "/cancel")
        accepted_ids = start_requests(forgotten[0])
        heal_partition()

        # Until the sides have met, only the side that confirmed a call knows it. It must never contradict that call.
        deadline = time.monotonic() + OBSERVATION_S
        while time.monotonic() < deadline:
            assert collect_statuses(small_side, deleted_ids) <= {404, 503}
            assert collect_statuses(forgotten, accepted_ids) <= {200, 503}
            time.sleep(0.2)
        assert cluster.find_unexpected_exits() == []
        assert collect_statuses(small_side + forgotten, deleted_ids) == {404}
        assert collect_statuses(small_side + forgotten, accepted_ids) == {200}

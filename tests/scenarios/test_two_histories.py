"""Two histories of the request log on real processes. The two sides run in turn, as if a partition separated them."""

import json

import pytest

from stagewire.config import ComputeConfig, Config, ModelConfig
from stagewire.launcher.local_cluster import LocalCluster
from tests.cli.test_forget import send_request
from tests.support.commands import run_command
from tests.support.http_api import API_KEY

CONFIG = Config(model=ModelConfig(stage_count=2, max_output_tokens=8192), compute=ComputeConfig(5.0, 0.0))
REQUEST_COUNT = 8
LONG_BODY = {"input": "Hello", "background": True, "max_output_tokens": 8000, "ignore_eos": True}


def start_requests(entry):
    replies = [send_request(f"{entry.url}/v1/responses", LONG_BODY) for _ in range(REQUEST_COUNT)]
    assert [status for status, _, _ in replies] == [200] * REQUEST_COUNT
    return [json.loads(text)["id"] for _, _, text in replies]


def call_requests(entry, request_ids, method="GET", suffix=""):
    return {send_request(f"{entry.url}/v1/requests/{each}{suffix}", method=method)[0] for each in request_ids}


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
        for index in range(400):  # Then nearly every shard has a group.
            assert send_request(f"{survivor.url}/v1/completions", {"prompt": str(index), "max_tokens": 1})[0] == 200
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

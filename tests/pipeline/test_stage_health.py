"""Stages that answer heartbeats but cannot work, and requests that fail everywhere. Durations are virtual."""

from random import Random

import pytest

from stagewire.pipeline.execution.device import InlineDevice
from tests.support.pipelines import find_longest_gap, start_streams


def list_reasons(cluster):
    return [summary.reason for summary in cluster.entries[0].node.dispatcher.describe_pipelines()]


def list_holders(cluster, pipeline):
    return [cluster.find_holder(pipeline, stage_index) for stage_index in range(cluster.config.model.stage_count)]


@pytest.mark.parametrize("stage_index", range(3))
@pytest.mark.parametrize("fault", ["set_failing", "set_hung"])
def test_streams_leave_a_stage_that_cannot_compute_and_a_spare_takes_its_name(cluster, stage_index, fault):
    clients = start_streams(cluster.start(pipeline_count=2, spare_count=1), 12)
    getattr(stage := cluster.find_holder(0, stage_index), fault)(True)
    for _ in range(20):
        cluster.submit_request()
        cluster.world.run_for(0.5)
    cluster.verify_completion()
    assert find_longest_gap(clients) < 0.3
    cluster.wait_until(lambda: cluster.is_ready(2))
    assert cluster.find_holder(0, stage_index) is not stage


@pytest.mark.extended
@pytest.mark.parametrize("fault", ["set_failing", "set_hung"])
def test_only_pipeline_continues_on_a_spare(cluster, fault):
    start_streams(cluster.start(spare_count=1), 6)
    getattr(cluster.find_holder(0, 1), fault)(True)
    cluster.submit_request()
    cluster.verify_completion(timeout_s=30)


@pytest.mark.parametrize(("fault", "words"), [("set_failing", "raises"), ("set_hung", "does not return")])
def test_without_a_spare_each_request_is_refused_at_the_stall_timeout(cluster, fault, words):
    clients = start_streams(cluster.start(), 3)
    getattr(stage := cluster.find_holder(0, 1), fault)(True)
    failed_at = cluster.world.now
    clients.append(cluster.submit_request())
    cluster.world.run_for(15)
    assert words in list_reasons(cluster)[0]
    cluster.wait_until(lambda: all(client.is_finished for client in clients))
    assert {client.stream.error_code for client in clients} == {"stage_unavailable"}
    assert all(60 <= client.stream.ended_at - failed_at <= 62 for client in clients)
    getattr(stage, fault)(False)
    cluster.wait_until(lambda: cluster.is_ready(1), 5)


@pytest.mark.extended
def test_stage_that_receives_no_activations_is_replaced(cluster):
    clients = start_streams(cluster.start(pipeline_count=2, spare_count=2), 12)
    stage = cluster.find_holder(0, 1)
    cluster.block_payloads(stage.host)
    cluster.wait_until(lambda: "blocked" in str(list_reasons(cluster)), 5)
    cluster.verify_completion()
    assert find_longest_gap(clients) < 0.45
    cluster.wait_until(lambda: cluster.is_ready(2))
    assert stage not in list_holders(cluster, 0)


@pytest.mark.parametrize("stage_index", range(3))
@pytest.mark.extended
def test_request_that_fails_everywhere_ejects_no_stage_however_often_it_is_retried(cluster, stage_index):
    start_streams(cluster.start(pipeline_count=2, spare_count=1), 12)
    epoch_count = len(cluster.world.get_events("epoch_started"))
    for _ in range(30):
        cluster.submit_failing_request(stage_index)
        cluster.submit_request()
        cluster.world.run_for(0.3)
    cluster.verify_completion()
    assert len(cluster.world.get_events("epoch_started")) == epoch_count
    assert not cluster.world.get_events("stage_failed")


@pytest.mark.extended
@pytest.mark.parametrize("pipeline_count", [1, 2, 3, 5])
def test_request_that_hangs_everywhere_fails_alone_and_ejects_no_stage(cluster, monkeypatch, pipeline_count):
    def start_pass(device, forward_pass, start_pass=InlineDevice.start_pass):
        is_hung = any(999_999 in item.chain.token_ids for work in forward_pass.items for item in work.sequences)
        return not is_hung and start_pass(device, forward_pass)

    monkeypatch.setattr(InlineDevice, "start_pass", start_pass)
    start_streams(cluster.start(pipeline_count=pipeline_count, spare_count=1), 6)
    epoch_count, client = len(cluster.world.get_events("epoch_started")), cluster.submit_request([999_999])
    cluster.wait_until(lambda: client.is_finished)
    assert client.stream.error_code == "generation_failed"
    cluster.clients.remove(client)
    cluster.verify_completion()
    assert len(cluster.world.get_events("epoch_started")) == epoch_count
    assert not cluster.world.get_events("stage_failed")


def test_requests_survive_passes_that_raise_at_random(cluster):
    def raise_at_random(*_):
        if random.random() < 0.02:
            raise RuntimeError("transient error")

    random, clients = Random(0), start_streams(cluster.start(pipeline_count=2), 12, prompt_count=1000, max_tokens=100)
    for stage in cluster.stages:
        stage.backend.handle_pass = raise_at_random
    cluster.verify_completion(300)
    assert len(cluster.world.get_events("model_failed")) > len(clients)
    assert [client.stream.error_code for client in clients] == [None] * len(clients)

"""Requests that crash a stage or raise an error, and faults that only resemble that. Durations are virtual."""

from random import Random

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.entry.requests.driver import Driver
from stagewire.entry.scheduler.settings import MAX_CRASH_COUNT
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.execution.device import InlineDevice
from stagewire.pipeline.execution.sequence_table import SequenceTable
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.pipelines import get_attempt_reasons, start_streams

FATAL_TOKEN_ID = 999_999


def create_config(stage_count, prefill_delay_ms=0.05):
    model = replace(SMALL_CONFIG.model, stage_count=stage_count)
    return replace(SMALL_CONFIG, model=model, compute=ComputeConfig(prefill_delay_ms=prefill_delay_ms))


def restart_stage(cluster, stage, delay_s):
    stage.process.kill()
    cluster.world.call_later(delay_s, lambda: cluster.start_stage(stage.stage_index, stage.pipeline))


def crash_at_position(cluster, monkeypatch, stage_index, fatal_position, restart_delay_s=2, pipelines=None):
    """Restart each stage of `stage_index` that computes that position of a fatal prompt. Return the list of those."""
    crashed_stages = []

    def start_pass(device, forward_pass, start_pass=InlineDevice.start_pass):
        is_fatal = any(
            sequence.chain.token_ids[0] == FATAL_TOKEN_ID and position <= fatal_position < position + count
            for work in forward_pass.items
            for sequence, (_, position, count, _) in zip(work.sequences, work.batch.segments, strict=True)
        )
        for stage in cluster.stages if is_fatal else ():
            is_affected = stage.stage_index == stage_index and (pipelines is None or stage.pipeline in pipelines)
            if stage.node.stage.worker.device is device and is_affected:
                crashed_stages.append(stage)
                cluster.world.call_later(0.001, restart_stage, cluster, stage, restart_delay_s)
                return False
        return start_pass(device, forward_pass)

    monkeypatch.setattr(InlineDevice, "start_pass", start_pass)
    return crashed_stages


def verify_single_failure(cluster, client):
    cluster.wait_until(lambda: client.is_finished, 50)
    assert client.stream.error_code == "generation_failed"
    cluster.clients.remove(client)
    cluster.verify_completion()


@pytest.mark.parametrize(
    ("pipeline_count", "stage_count", "stage_index", "fatal_position"),
    [
        (1, 2, 1, 0),
        pytest.param(6, 1, 0, 999, marks=pytest.mark.extended),
        pytest.param(1, 3, 0, 1030, marks=pytest.mark.extended),
        pytest.param(3, 3, 1, 700, marks=pytest.mark.extended),
        pytest.param(6, 3, 2, 1030, marks=pytest.mark.extended),
    ],
)
def test_request_that_crashes_stages_fails_alone(monkeypatch, pipeline_count, stage_count, stage_index, fatal_position):
    with SimulatedCluster(config=create_config(stage_count, 1)).start(pipeline_count) as cluster:
        crashed_stages = crash_at_position(cluster, monkeypatch, stage_index, fatal_position)
        start_streams(cluster, 3, max_tokens=60 + fatal_position // 2)
        verify_single_failure(cluster, cluster.submit_request([FATAL_TOKEN_ID] * 1000))
        assert len(crashed_stages) == MAX_CRASH_COUNT


@pytest.mark.extended
@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="its four crashes break each of up to four pipelines")
@pytest.mark.parametrize("pipeline_count", [2, 3, 4])
def test_request_that_crashes_stages_leaves_one_pipeline_intact(monkeypatch, pipeline_count):
    with SimulatedCluster(config=create_config(1)).start(pipeline_count) as cluster:
        crashed_stages = crash_at_position(cluster, monkeypatch, 0, 0, restart_delay_s=40)
        cluster.submit_request([FATAL_TOKEN_ID])
        cluster.world.run_for(35)
        with expect_symptom():
            assert len({stage.pipeline for stage in crashed_stages}) < pipeline_count


@pytest.mark.extended
@pytest.mark.parametrize("pipeline_count", [2, 3, 4])
def test_prompt_that_lost_all_other_pipelines_at_one_position_runs_on_the_last(pipeline_count):
    with SimulatedCluster(config=create_config(1, 2)).start(pipeline_count) as cluster:
        cluster.submit_request(range(500), SamplingParams(max_tokens=4))
        for index in range(pipeline_count - 1):
            cluster.wait_until(lambda index=index: len(cluster.world.get_events("attempt_started")) > index)
            cluster.world.run_for(0.1)
            cluster.find_holder(cluster.world.get_events("attempt_started")[-1]["pipeline"], 0).process.kill()
        cluster.verify_completion(10)


@pytest.mark.extended
@pytest.mark.parametrize("seed", range(4))
def test_two_machines_that_crash_at_every_pass_fail_no_request(monkeypatch, seed):
    with SimulatedCluster(seed, config=create_config(1)).start(2) as cluster:
        crashed_stages = crash_at_position(cluster, monkeypatch, 0, 0, restart_delay_s=0.1, pipelines=(0, 1))
        client = cluster.submit_request([FATAL_TOKEN_ID])
        cluster.wait_until(lambda: len(crashed_stages) == 2)
        cluster.start_stage(0, 2)
        cluster.wait_until(lambda: cluster.is_ready(3), 3)
        cluster.wait_until(lambda: client.is_finished)
        assert client.stream.outcome == "completed"


@pytest.mark.extended
def test_takeover_keeps_the_crash_count(monkeypatch):
    with SimulatedCluster(config=create_config(1)).start(6) as cluster:
        crashed_stages = crash_at_position(cluster, monkeypatch, 0, 0)
        client = cluster.submit_request([FATAL_TOKEN_ID])
        cluster.wait_until(lambda: len(crashed_stages) == MAX_CRASH_COUNT - 1)
        cluster.world.run_for(1)
        client.entry.process.kill()
        verify_single_failure(cluster, client)
        assert len(crashed_stages) <= MAX_CRASH_COUNT + 1  # The latest crash was not yet confirmed.


@pytest.mark.extended
@pytest.mark.parametrize("stage_count", [1, 3])
@pytest.mark.parametrize("prompt_count", [10, 10_000])
def test_request_survives_the_loss_of_each_pipeline_that_it_moves_to(stage_count, prompt_count):
    with SimulatedCluster(config=create_config(stage_count, 2)).start(3) as cluster:
        client = cluster.submit_request(range(prompt_count), SamplingParams(max_tokens=3000, ignore_eos=True))
        for _ in range(2 * MAX_CRASH_COUNT):
            cluster.world.run_for(1.5)
            pipeline = cluster.world.get_events("attempt_started")[-1]["pipeline"]
            restart_stage(cluster, cluster.find_holder(pipeline, stage_count - 1), 0.5)
        assert not client.is_finished
        cluster.verify_completion(120)


def lose_stages_during_attempts(cluster, client, stage_indexes):
    """Restart each of those stages shortly after every stage has opened the next attempt of `client`."""
    cluster.wait_until(lambda: client.is_accepted)
    streams = client.entry.node.dispatcher.streams
    (stream,) = (item for item in streams if item.record.request_id == client.request_id)
    for stage_index in stage_indexes:
        cluster.wait_until(lambda: stream.attempt and stream.attempt.start_position is not None)
        cluster.world.run_for(0.5)
        restart_stage(cluster, cluster.find_holder(0, stage_index), 0.1)
        cluster.wait_until(lambda: stream.attempt is None)
    assert not stream.token_ids


@pytest.mark.extended
@pytest.mark.parametrize(
    "stage_indexes",
    [
        (1, 2, 3, 1, 2),
        (1, 1, 2, 1, 2),
        pytest.param(
            (1, 1, 1, 1),
            marks=pytest.mark.xfail(
                strict=True, raises=KnownBugError, reason="four losses of one stage at one position fail the request"
            ),
        ),
    ],
)
def test_slow_prompt_survives_machine_losses_at_one_position(stage_indexes):
    config = replace(create_config(4), compute=ComputeConfig(batch_delay_ms=200))
    with SimulatedCluster(config=config).start() as cluster:
        lose_stages_during_attempts(cluster, cluster.submit_request(range(15), SamplingParams(4)), stage_indexes)
        with expect_symptom(match="failed: generation_failed"):
            cluster.verify_completion()


@pytest.mark.extended
def test_machine_loss_does_not_count_against_a_prompt_that_only_queues():
    with SimulatedCluster(config=create_config(2, 1)).start() as cluster:
        entry = cluster.entries[0]
        for index in range(3):
            client = cluster.submit_request(range(index, index + 4000), entry=entry)
            cluster.world.run_for(0.2)
        lose_stages_during_attempts(cluster, client, [1])
        assert [len(stream.history.losses) for stream in entry.node.dispatcher.streams] == [1, 0, 0]
        cluster.verify_completion()


def test_error_while_delivering_a_token_fails_only_its_request(cluster, monkeypatch):
    def handle_token(driver, *arguments, handle_token=Driver.handle_token):
        if driver.state.record.prompt_ids == [FATAL_TOKEN_ID]:
            raise ValueError("injected")
        handle_token(driver, *arguments)

    monkeypatch.setattr(Driver, "handle_token", handle_token)
    start_streams(cluster.start(), 3, max_tokens=40)
    verify_single_failure(cluster, cluster.submit_request([FATAL_TOKEN_ID]))


def test_error_while_opening_a_sequence_fails_only_its_request(cluster, monkeypatch):
    def open_sequence(table, sender, message, open_sequence=SequenceTable.open_sequence):
        if message.spec.prompt_count == 1:
            raise MemoryError
        open_sequence(table, sender, message)

    monkeypatch.setattr(SequenceTable, "open_sequence", open_sequence)
    start_streams(cluster.start(), 3, max_tokens=40)
    verify_single_failure(cluster, cluster.submit_request([FATAL_TOKEN_ID]))


def test_sequence_that_outgrew_a_frame_fails_alone_at_a_failover(cluster, monkeypatch):
    monkeypatch.setattr("stagewire.entry.scheduler.stream.MAX_SEQUENCE_POSITIONS", 210)
    (client,) = start_streams(cluster.start(), 1, prompt_count=200)
    start_streams(cluster, 3, max_tokens=40)
    restart_stage(cluster, cluster.find_holder(0, 1), 0)
    verify_single_failure(cluster, client)


def test_prompt_that_exceeds_a_frame_fails_alone(cluster, monkeypatch):
    monkeypatch.setattr("stagewire.entry.scheduler.stream.MAX_SEQUENCE_POSITIONS", 210)
    start_streams(cluster.start(), 3, max_tokens=40)
    verify_single_failure(cluster, cluster.submit_request(range(211)))
    assert get_attempt_reasons(cluster) == {"new"}


@pytest.mark.extended
@pytest.mark.parametrize("seed", range(3))
def test_long_prompt_survives_errors_at_random_positions(seed):
    def raise_at_random(_, cache):
        if cache.row_count > 16 and random.random() < 0.03:
            raise RuntimeError("transient error")

    random = Random(seed)
    with SimulatedCluster(config=create_config(4, 1)).start() as cluster:
        for stage in cluster.stages:
            stage.backend.handle_pass = raise_at_random
        cluster.submit_request(range(8000), SamplingParams(max_tokens=4))
        cluster.verify_completion()
        assert len(cluster.world.get_events("attempt_started")) > 20

"""The retries of a request that has lost stages, and their effect on other requests. Durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.entry.scheduler.settings import CRASH_DETECTION_TIME_S, MAX_CRASH_COUNT
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.kv_cache.block_receiver import BlockReceiver
from stagewire.testing.simulation.cluster import SimulatedCluster
from tests.pipeline.test_request_faults import FATAL_TOKEN_ID, crash_at_position, create_config, restart_stage
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.pipelines import find_longest_gap, start_streams

pytestmark = pytest.mark.extended


@pytest.mark.parametrize("restart_delay_s", [10, 25, 40])
def test_streams_advance_between_the_crashes_of_their_only_pipeline(monkeypatch, restart_delay_s):
    with SimulatedCluster(config=create_config(3)).start() as cluster:
        crash_at_position(cluster, monkeypatch, 1, 0, restart_delay_s)
        clients = start_streams(cluster, 3, max_tokens=700)
        fatal_client = cluster.submit_request([FATAL_TOKEN_ID] * 10)
        cluster.wait_until(lambda: fatal_client.is_finished, 70)
        cluster.clients.remove(fatal_client)
        cluster.verify_completion()
        assert find_longest_gap(clients) < restart_delay_s + CRASH_DETECTION_TIME_S


def test_prompt_is_not_refused_while_it_yields_to_others_after_an_outage():
    with SimulatedCluster(config=create_config(2, 10)).start() as cluster:
        start_streams(cluster, 1, max_tokens=100)
        cluster.submit_request(range(100), SamplingParams(4))
        cluster.world.run_for(0.3)
        restart_stage(cluster, cluster.find_holder(0, 1), 59.8)
        cluster.verify_completion(70)


def test_request_that_ends_two_stages_at_once_is_refused_at_the_stall_timeout(monkeypatch):
    def restart_two_stages(cluster, stage, delay_s):
        restart_stage(cluster, cluster.find_holder(stage.pipeline, 2), delay_s)
        restart_stage(cluster, stage, delay_s)

    monkeypatch.setattr("tests.pipeline.test_request_faults.restart_stage", restart_two_stages)
    with SimulatedCluster(config=create_config(3)).start(3) as cluster:
        crash_at_position(cluster, monkeypatch, 1, 0)
        client = cluster.submit_request([FATAL_TOKEN_ID])
        cluster.wait_until(lambda: client.is_finished, 62 + CRASH_DETECTION_TIME_S)
        assert client.stream.error_code == "stage_unavailable"
        assert client.stream.ended_at - client.stream.accepted_at >= 60


def test_stage_that_wakes_from_a_pause_does_not_count_as_a_crash():
    config = replace(create_config(2), compute=ComputeConfig(batch_delay_ms=400))
    with SimulatedCluster(config=config).start() as cluster:
        client, stage = cluster.submit_request(range(15), SamplingParams(4)), cluster.find_holder(0, 1)
        cluster.wait_until(lambda: client.is_accepted)
        dispatchers = [entry.node.dispatcher for entry in cluster.entries]
        for _ in range(MAX_CRASH_COUNT):
            cluster.wait_until(lambda: any(dispatcher.attempts for dispatcher in dispatchers))
            cluster.world.run_for(0.3)
            stage.process.pause()
            cluster.world.run_for(11)
            stage.process.resume()
        assert not client.stream.texts
        cluster.verify_completion()


@pytest.mark.xfail(
    strict=True,
    raises=KnownBugError,
    reason="a crash in `import_block` counts against no request, and reaches every standby",
)
def test_request_whose_kv_copy_crashes_stages_ends_at_most_four(monkeypatch):
    def store_range(receiver, *_):
        (stage,) = (item for item in cluster.stages if item.node.stage.worker.table._receiver is receiver)
        cluster.world.call_later(0, stage.process.kill)
        return True

    monkeypatch.setattr(BlockReceiver, "_store_range", store_range)
    with SimulatedCluster(config=create_config(1)).start(7) as cluster:
        cluster.submit_request(sampling=SamplingParams(max_tokens=1000, ignore_eos=True))
        cluster.world.run_for(5)
        with expect_symptom():
            assert len(cluster.stages) >= 7 - MAX_CRASH_COUNT

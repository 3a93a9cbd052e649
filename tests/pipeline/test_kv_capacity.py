"""Streams that fill the KV budget resume in time after one stage is lost. Durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, StageConfig
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.cost import PassCost, PipelineCost
from stagewire.pipeline.messages import can_admit_blocks
from stagewire.testing.checks import MAX_STALL_S, RESUME_DEADLINE_S
from stagewire.testing.simulation.cluster import SimulatedCluster
from tests.pipeline.test_progress import CONFIG, ONE_SEQUENCE_CONFIG, restart_stages, wait_for_next_tokens
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.pipelines import find_longest_gap, start_streams

pytestmark = pytest.mark.extended

SHORT_TURN_MARK = pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="two replays and the shortest turn take over 30 s"
)
# Each stage stores 2,096 positions, whose replay takes 126 s.
SLOW_REPLAY_CONFIG = replace(
    CONFIG,
    model=replace(CONFIG.model, max_context_tokens=2048),
    compute=ComputeConfig(delay_ms=2, prefill_delay_ms=60),
    stage=StageConfig(kv_budget_mib=0.08),
)


def verify_late_stage_loss(cluster, clients, token_count, pipeline=0):
    cluster.wait_until(lambda: any(len(client.stream.texts) >= token_count for client in clients))
    restart_stages(cluster, [cluster.find_holder(pipeline, 1)])
    cluster.wait_until(lambda: all(client.stream.outcome == "completed" for client in clients), 120)
    assert find_longest_gap(clients) < MAX_STALL_S


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("lost_pipeline", range(4))
def test_large_copies_do_not_share_a_standby(seed, lost_pipeline):
    with SimulatedCluster(seed, SLOW_REPLAY_CONFIG).start(4) as cluster:
        verify_late_stage_loss(cluster, start_streams(cluster, 4, 16, 1024), 1000, lost_pipeline)


@pytest.mark.parametrize("lost_pipeline", range(3))
def test_large_copies_do_not_share_the_only_remote_standby(lost_pipeline):
    with SimulatedCluster(config=SLOW_REPLAY_CONFIG).start(3) as cluster:
        for stage_index in range(cluster.config.model.stage_count):
            cluster.start_stage(stage_index, 3, site="remote")
        cluster.wait_until(lambda: cluster.is_ready(4))
        verify_late_stage_loss(cluster, start_streams(cluster, 4, 16, 1024), 1000, lost_pipeline)


@pytest.mark.parametrize("seed", range(6))
def test_lone_large_stream_survives_the_loss_of_its_site(seed):
    with SimulatedCluster(seed, SLOW_REPLAY_CONFIG).start(3) as cluster:
        for stage_index in range(cluster.config.model.stage_count):
            cluster.start_stage(stage_index, 3, site="remote")
        cluster.wait_until(lambda: cluster.is_ready(4))
        (client,) = start_streams(cluster, 1, 16, 1024)
        cluster.wait_until(lambda: len(client.stream.texts) >= 1000)
        site = cluster.find_holder(cluster.world.get_events("attempt_started")[-1]["pipeline"], 0).site
        for stage in [stage for stage in cluster.stages if stage.site == site]:
            stage.process.kill()
        cluster.verify_completion(MAX_STALL_S)


@pytest.mark.parametrize("burst_token_count", [40, 300])
@pytest.mark.parametrize("seed", range(3))
def test_large_copy_is_at_another_site_after_a_burst(seed, burst_token_count):
    config = replace(SLOW_REPLAY_CONFIG, compute=ComputeConfig(delay_ms=20, prefill_delay_ms=1))
    with SimulatedCluster(seed, config).start(3) as cluster:
        (client,) = start_streams(cluster, 1, 16, 1024)
        for stage_index in range(cluster.config.model.stage_count):
            cluster.start_stage(stage_index, 3, site="remote")
        (attempt,) = client.entry.node.dispatcher.attempts.values()
        cluster.wait_until(lambda: [view.wiring.site for view in attempt.standbys] == ["remote"])
        burst = start_streams(cluster, 6, 400 - burst_token_count, burst_token_count)
        cluster.wait_until(lambda: all(other.stream.outcome == "completed" for other in burst), 120)
        cluster.world.run_for(8)
        assert attempt.stream.attempt is attempt
        assert [view.wiring.site for view in attempt.standbys] == ["remote"]
        assert attempt.has_complete_copies


def test_requests_without_a_client_leave_room_for_copies():
    with SimulatedCluster(config=SLOW_REPLAY_CONFIG).start() as cluster:
        cluster.submit_request([1], SamplingParams(max_tokens=1040, ignore_eos=True))
        cluster.world.run_for(0.2)
        cluster.clients[0].disconnect()
        cluster.world.run_for(0.3)
        verify_late_stage_loss(cluster, start_streams(cluster, 1, 16, 1024), 880)


@pytest.mark.parametrize(
    ("token_count", "max_tokens"), [(1, 400), (1060, 200)], ids=["few_filled_blocks", "replay_in_time"]
)
def test_large_request_without_a_client_causes_no_refusal(token_count, max_tokens):
    config = replace(SLOW_REPLAY_CONFIG, compute=ComputeConfig(delay_ms=30, prefill_delay_ms=60))
    with SimulatedCluster(config=config).start() as cluster:
        large = cluster.submit_request([1], SamplingParams(max_tokens=1600, ignore_eos=True))
        cluster.wait_until(lambda: len(large.stream.texts) >= token_count, 200)
        large.disconnect()
        cluster.world.run_for(3)
        start_streams(cluster, 1, 16, max_tokens)
        cluster.world.run_for(12)
        client = cluster.submit_request([2], SamplingParams(max_tokens=4, ignore_eos=True))
        cluster.world.run_for(2)
        assert (client.error_codes, client.stream.outcome) == ([], "completed")


def test_request_without_a_client_yields_once_it_grows_into_the_room_for_copies():
    with SimulatedCluster(config=SLOW_REPLAY_CONFIG).start() as cluster:
        large = cluster.submit_request([1], SamplingParams(max_tokens=1300, ignore_eos=True))
        cluster.wait_until(lambda: len(large.stream.texts) >= 150)
        large.disconnect()
        cluster.world.run_for(0.3)
        verify_late_stage_loss(cluster, start_streams(cluster, 1, 16, 760), 720)


def test_replay_of_a_request_without_a_client_makes_no_stream_late():
    with SimulatedCluster(config=SLOW_REPLAY_CONFIG).start() as cluster:
        large = cluster.submit_request([1], SamplingParams(max_tokens=1800, ignore_eos=True))
        cluster.wait_until(lambda: len(large.stream.texts) >= 1500)
        large.disconnect()
        cluster.world.run_for(0.3)
        verify_late_stage_loss(cluster, start_streams(cluster, 1, 16, 200), 150)


@pytest.mark.parametrize("prefill_delay_ms", [8, 8.5])  # A replay is late only with the longer context's attention.
def test_preempted_request_does_not_start_again_at_each_heartbeat(prefill_delay_ms):
    config = replace(SLOW_REPLAY_CONFIG, compute=ComputeConfig(delay_ms=50, prefill_delay_ms=prefill_delay_ms))
    with SimulatedCluster(config=config).start() as cluster:
        start_streams(cluster, 1, 1, 150)[0].disconnect()
        cluster.world.run_for(0.3)
        start_streams(cluster, 1, 807, 1024)
        cluster.world.run_for(5)
        assert [event["reason"] for event in cluster.world.get_events("attempt_started")].count("preempted") == 1


@pytest.mark.parametrize("token_count", range(900, 904))
@pytest.mark.parametrize("delay_s", [0.0, 0.008])  # Decides which request had the last token.
def test_replay_without_a_client_follows_that_of_a_stream(token_count, delay_s):
    config = replace(SLOW_REPLAY_CONFIG, compute=ComputeConfig(delay_ms=8, prefill_delay_ms=60))
    with SimulatedCluster(config=config).start() as cluster:
        start_streams(cluster, 1, 1, 1030)[0].disconnect()
        cluster.world.run_for(0.3)
        (client,) = start_streams(cluster, 1, 1, 1030)
        cluster.wait_until(lambda: len(client.stream.texts) >= token_count)
        cluster.world.run_for(delay_s)
        verify_late_stage_loss(cluster, [client], token_count)


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="the oldest request without a client evicts the KV copy of a stream"
)
def test_stream_beside_the_oldest_request_without_a_client_resumes_in_time():
    config = replace(SLOW_REPLAY_CONFIG, compute=ComputeConfig(delay_ms=25, prefill_delay_ms=60))
    with SimulatedCluster(config=config).start() as cluster:
        start_streams(cluster, 1, 1, 1030)[0].disconnect()
        cluster.world.run_for(0.3)
        with expect_symptom(match="< 30.0"):
            verify_late_stage_loss(cluster, start_streams(cluster, 1, 1, 1030), 1000)


@pytest.mark.parametrize("lost_pipeline", range(3))
def test_large_copies_do_not_share_a_standby_after_a_pipeline_is_added(lost_pipeline):
    config = replace(SLOW_REPLAY_CONFIG, compute=ComputeConfig(delay_ms=25, prefill_delay_ms=120))
    with SimulatedCluster(config=config).start(2) as cluster:
        clients = start_streams(cluster, 2, 16, 1024)
        for stage_index in range(config.model.stage_count):
            cluster.start_stage(stage_index, 2)
        cluster.wait_until(lambda: cluster.is_ready(3))
        verify_late_stage_loss(cluster, clients + start_streams(cluster, 1, 16, 1024), 1000, lost_pipeline)


@pytest.mark.xfail(
    strict=True,
    raises=KnownBugError,
    reason="a resumed stream and one admitted in its absence evict each other's copies",
)
def test_stream_whose_client_returned_resumes_in_time():
    with SimulatedCluster(config=SLOW_REPLAY_CONFIG).start() as cluster:
        (returning,) = start_streams(cluster, 1, 16, 1000)
        returning.disconnect()
        cluster.world.run_for(0.3)
        (other,) = start_streams(cluster, 1, 16, 1000)
        returning.connect(returning.entry)
        with expect_symptom(match="< 30.0"):
            verify_late_stage_loss(cluster, [returning, other], 950)


def test_paused_stream_counts_once_in_an_outage():
    with SimulatedCluster(config=SLOW_REPLAY_CONFIG).start() as cluster:
        (paused,) = start_streams(cluster, 1, 4, 800)
        cluster.find_holder(0, 1).process.kill()
        cluster.world.run_for(0.5)
        client = cluster.submit_request([2], SamplingParams(max_tokens=4), entry=paused.entry)
        cluster.world.run_for(0.5)
        assert client.error_codes == []


def test_admission_during_an_outage_leaves_room_for_copies():
    with SimulatedCluster(config=SLOW_REPLAY_CONFIG).start() as cluster:
        cluster.find_holder(0, 1).process.kill()
        for token_id in range(2):
            cluster.world.run_for(0.5)
            cluster.submit_request([token_id], SamplingParams(max_tokens=1000), entry=cluster.entries[0])
        cluster.world.run_for(0.5)
        assert [client.error_codes[:1] for client in cluster.clients] == [[], ["overloaded"]]


@pytest.mark.parametrize(("context_s", "is_admitted"), [(0.0, True), (1e-6, False)])  # Replays of 17 s and of 85 s.
def test_admission_includes_attention_in_the_time_of_a_replay(context_s, is_admitted):
    cost = PipelineCost(slowest=PassCost(position_s=0.001, context_s=context_s), kv_capacity=1000)
    assert can_admit_blocks(cost, 500, 500) == is_admitted


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="a request that needs over half of the KV budget has an incomplete copy"
)
def test_request_that_fills_the_budget_of_the_only_pipeline_resumes_in_time():
    with SimulatedCluster(config=SLOW_REPLAY_CONFIG).start() as cluster:
        client = cluster.submit_request(range(1900))
        cluster.world.run_until(lambda: client.stream.texts, 200)
        restart_stages(cluster, [cluster.find_holder(0, 1)])
        cluster.world.run_for(1)
        with expect_symptom(match="did not hold"):
            wait_for_next_tokens(cluster, [client], RESUME_DEADLINE_S)


@pytest.mark.parametrize("prefill_delay_ms", [20, 25, pytest.param(30, marks=SHORT_TURN_MARK)])
def test_two_streams_take_turns_in_time_if_their_replays_allow_it(prefill_delay_ms):
    config = replace(ONE_SEQUENCE_CONFIG, compute=ComputeConfig(delay_ms=150, prefill_delay_ms=prefill_delay_ms))
    with SimulatedCluster(config=config).start(2) as cluster:
        clients = start_streams(cluster, 2, 320, 128)
        cluster.find_holder(1, 1).process.kill()
        cluster.verify_completion(200)
        with expect_symptom():
            assert find_longest_gap(clients) < MAX_STALL_S

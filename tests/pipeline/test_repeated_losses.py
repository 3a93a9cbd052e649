"""Stage losses with no token in between make every stream a suspect. Durations are virtual."""

import pytest

from stagewire.entry.scheduler.settings import MAX_CRASH_COUNT
from stagewire.pipeline.messages import PROMISED_WAIT_S
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.pipeline.test_request_faults import FATAL_TOKEN_ID, crash_at_position, create_config
from tests.support.simulated_load import assert_no_failure, submit_prompt

pytestmark = pytest.mark.extended


@pytest.fixture
def cluster():
    """A lap of its ring takes 1.2 s."""
    with SimulatedCluster(config=create_config(8)).start() as cluster:
        cluster.network.add_conditions(LinkConditions(delay_s=0.15))
        cluster.world.run_for(12)
        yield cluster


def start_slow_streams(cluster, stream_count, max_tokens):
    for _ in range(stream_count):
        submit_prompt(cluster, 40, max_tokens)
        cluster.world.run_for(0.05)
    cluster.wait_until(lambda: all(client.stream.texts for client in cluster.clients))
    return list(cluster.clients)


def count_opened_attempts(cluster):
    attempts = [attempt for entry in cluster.entries for attempt in entry.node.dispatcher.attempts.values()]
    return sum(attempt.start_position is not None and not attempt.has_token for attempt in attempts)


@pytest.mark.parametrize(
    ("fault", "stage_indexes", "stream_count"),
    [
        ("kill", (3, 5), 40),
        ("kill", (3, 3), 160),
        ("pause", (3, 3), 40),
        ("partition", (3, 5), 40),
        ("kill", (3, 3, 3), 40),
        ("kill", (3, 3, 3), 160),
    ],
)
def test_streams_resume_in_time_after_consecutive_stage_losses(cluster, fault, stage_indexes, stream_count):
    clients, stages = start_slow_streams(cluster, stream_count, 500), list(cluster.stages)
    for loss_count, stage_index in enumerate(stage_indexes):
        if loss_count:
            cluster.wait_until(lambda: not count_opened_attempts(cluster))
            expected_count = stream_count * (0.9 if loss_count == 1 else 0.1)
            cluster.world.run_until(lambda count=expected_count: count_opened_attempts(cluster) >= count, 30)
        if fault == "partition":
            cluster.network.cut_links([stages[stage_index].host])
        else:
            getattr(stages[stage_index].process, fault)()
        cluster.wait_until(lambda: not any(entry.node.dispatcher.attempts for entry in cluster.entries))
        stages[stage_index] = cluster.start_stage(stage_index, 0)
    streams = [stream for entry in cluster.entries for stream in entry.node.dispatcher.streams]
    assert any(stream.history.may_crash_stage for stream in streams)
    alive_at = cluster.world.now
    has_resumed = cluster.world.run_until(
        lambda: all(item.stream.token_times[-1] > alive_at for item in clients), 10 + PROMISED_WAIT_S
    )
    assert_no_failure(cluster)
    assert has_resumed


@pytest.mark.parametrize("fatal_position", [41, 44])
def test_stream_that_crashes_stages_among_many_suspects_fails_alone(cluster, monkeypatch, fatal_position):
    clients = start_slow_streams(cluster, 40, 30)
    crashed_stages = crash_at_position(cluster, monkeypatch, 3, fatal_position)
    fatal_client = cluster.submit_request([FATAL_TOKEN_ID] * 40)
    cluster.wait_until(lambda: fatal_client.is_finished, 150)
    assert fatal_client.stream.error_code == "generation_failed"
    cluster.clients = clients
    cluster.verify_completion(120)
    assert len(crashed_stages) == MAX_CRASH_COUNT


def test_loss_during_overlapping_last_retries_fails_none_of_them(cluster):
    clients = start_slow_streams(cluster, 160, 500)

    def list_attempts():
        return [attempt for entry in cluster.entries for attempt in entry.node.dispatcher.attempts.values()]

    def count_overlapping_attempts():
        return sum(attempt.is_overlapping and not attempt.has_token for attempt in list_attempts())

    conditions = [
        lambda: True,
        lambda: count_opened_attempts(cluster) >= 140,
        lambda: count_opened_attempts(cluster) >= 16,
        lambda: count_overlapping_attempts() >= 2,
    ]
    for condition in conditions:
        cluster.wait_until(condition, 60)
        cluster.find_holder(0, 3).process.kill()
        cluster.wait_until(lambda: not list_attempts())
        cluster.start_stage(3, 0)
    alive_at = cluster.world.now
    cluster.wait_until(lambda: all(item.is_finished or item.stream.token_times[-1] > alive_at for item in clients), 40)
    assert_no_failure(cluster)

"""Slow, stuttering, flapping and draining nodes, as clients see them. All durations are virtual."""

import itertools
import statistics

import pytest

from stagewire.config import Config, ModelConfig
from stagewire.testing.degradation import FLAP_CYCLE, SLOWDOWN_FACTOR, STUTTER_CYCLE, measure_recovery_time
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.shape import DEGRADATION_KINDS, FIRST_DEGRADATION_SEED, choose_shape
from stagewire.testing.workloads import STREAMS_PER_PIPELINE
from tests.support.pipelines import start_streams
from tests.support.simulated_load import (
    ChatTraffic,
    assert_no_failure,
    create_cluster,
    list_gaps,
    start_closed_loop,
    submit_prompt,
)

CONFIG = Config(model=ModelConfig(stage_count=4))
LINK_RATE = 2000  # Activations/s, as between two-core machines.
FAULTS = {
    "slow": lambda cluster, stage: stage.slow_down(SLOWDOWN_FACTOR),
    "stutter": lambda cluster, stage: cluster.pause_repeatedly(stage, itertools.cycle(STUTTER_CYCLE)),
    "flap": lambda cluster, stage: cluster.cut_repeatedly(stage.host, itertools.cycle(FLAP_CYCLE)),
}


def run_for(cluster, duration_s):
    """Return the interval that has passed."""
    started_at = cluster.world.now
    cluster.world.run_for(duration_s)
    return started_at, cluster.world.now


def start_long_streams(cluster, count, **options):
    clients = [submit_prompt(cluster, 1000, 512, **options) for _ in range(count)]
    cluster.wait_until(lambda: all(len(client.stream.texts) >= 20 for client in clients))
    return clients


def test_only_seeds_after_the_pinned_ones_enable_degradations():
    def list_kinds(seeds):
        return {kind for seed in seeds for kind in choose_shape(seed).fault_weights}.intersection(DEGRADATION_KINDS)

    assert list_kinds(range(FIRST_DEGRADATION_SEED)) == set()
    assert list_kinds(range(FIRST_DEGRADATION_SEED, FIRST_DEGRADATION_SEED + 100)) == set(DEGRADATION_KINDS)


@pytest.mark.parametrize(("kind", "expected_gap_s"), [("slow", 0.06), ("stutter", 0.4), ("flap", 9)])
def test_fault_delays_the_only_pipeline_until_it_is_undone(kind, expected_gap_s):
    with SimulatedCluster().start() as cluster:
        start_streams(cluster, 1, max_tokens=512)
        undo_fault = FAULTS[kind](cluster, cluster.find_holder(0, 1))
        interval = run_for(cluster, 12 if kind == "flap" else 2)
        assert max(list_gaps(cluster, *interval)) == pytest.approx(expected_gap_s, rel=0.35)
        undo_fault()
        cluster.verify_completion()
        assert max(cluster.clients[0].stream.get_token_gaps()[-50:]) < 0.02


@pytest.mark.extended
@pytest.mark.parametrize(
    ("kind", "stage_index"), [*itertools.product(["slow", "stutter"], [0, 2]), ("slow", 3), ("flap", 2)]
)
def test_streams_leave_a_degraded_stage_within_5_s_and_wait_at_most_1500_ms(kind, stage_index):
    with create_cluster(config=CONFIG).start(pipeline_count=4) as cluster:
        start_closed_loop(cluster, ChatTraffic(cluster).submit_request, 4 * STREAMS_PER_PIPELINE, ramp_s=3)
        cluster.world.run_for(5)
        normal_s = statistics.mean(list_gaps(cluster, *run_for(cluster, 3)))
        FAULTS[kind](cluster, cluster.find_holder(1, stage_index))
        interval = run_for(cluster, 20)
        assert_no_failure(cluster)
        gap_s = max(list_gaps(cluster, *interval))
        streams = [client.stream for client in cluster.clients]
        recovery_s = max(measure_recovery_time(stream.token_times, normal_s, *interval) for stream in streams)
        assert gap_s <= 1.5 and recovery_s <= 5, (
            f"longest gap {gap_s:.2f} s, normal token time after {recovery_s:.1f} s"
        )


@pytest.mark.extended
@pytest.mark.parametrize("streams_per_pipeline", [2, 8])
def test_pipeline_receives_requests_again_after_its_stage_was_slow_for_20_s(streams_per_pipeline):
    with create_cluster(config=CONFIG).start(pipeline_count=2) as cluster:
        start_closed_loop(cluster, lambda: submit_prompt(cluster, 200, 100), 2 * streams_per_pipeline, ramp_s=3)
        cluster.world.run_for(5)
        undo_fault = cluster.find_holder(1, 2).slow_down(20)
        cluster.world.run_for(20)
        undo_fault()
        cluster.world.run_for(30)
        earlier_count = len(cluster.world.get_events("attempt_started", reason="new"))
        cluster.world.run_for(15)
        attempts = cluster.world.get_events("attempt_started", reason="new")[earlier_count:]
        assert_no_failure(cluster)
        assert sum(attempt["pipeline"] == 1 for attempt in attempts) >= len(attempts) / 4 > 0


@pytest.mark.extended
@pytest.mark.parametrize("rewired_before_s", [None, 0.3, 3])
@pytest.mark.parametrize("stage_index", [0, 2])
def test_drain_with_15_s_of_notice_delays_no_stream(stage_index, rewired_before_s):
    with create_cluster(config=CONFIG) as cluster:
        cluster.limit_link_rate(LINK_RATE)
        cluster.start(pipeline_count=2, spare_count=int(rewired_before_s is not None))
        cluster.world.run_for(3)
        clients = start_long_streams(cluster, 10)
        if rewired_before_s is not None:
            epoch_count = len(cluster.world.get_events("epoch_started", pipeline=1))
            cluster.find_holder(1, 1).process.kill()
            cluster.wait_until(lambda: len(cluster.world.get_events("epoch_started", pipeline=1)) > epoch_count)
            cluster.world.run_for(rewired_before_s)
        stage, drained_at = cluster.find_holder(0, stage_index), cluster.world.now
        stage.drain()
        cluster.wait_until(lambda: not stage.process.is_alive, 15)
        assert not any(client.is_finished for client in clients)
        cluster.world.run_for(3)
        assert_no_failure(cluster)
        assert max(list_gaps(cluster, drained_at, cluster.world.now)) <= 0.17


@pytest.mark.extended
@pytest.mark.parametrize("seed", range(4))
def test_drain_under_chat_load_onto_a_rewired_pipeline_delays_no_stream(seed):
    with create_cluster(seed, CONFIG) as cluster:
        cluster.limit_link_rate(LINK_RATE)
        cluster.start(pipeline_count=3, spare_count=1)
        start_closed_loop(cluster, ChatTraffic(cluster, seed).submit_request, 30, ramp_s=4)
        cluster.world.run_for(8)
        cluster.find_holder(1, seed).process.kill()
        cluster.world.run_for(3)
        stage, drained_at = cluster.find_holder(0, 3 - seed), cluster.world.now
        stage.drain()
        cluster.wait_until(lambda: not stage.process.is_alive, 15)
        cluster.world.run_for(3)
        assert_no_failure(cluster)
        assert (
            max(list_gaps(cluster, drained_at, cluster.world.now)) <= 0.35
        )  # The target for machines with such links.


@pytest.mark.extended
@pytest.mark.parametrize("has_distant_pipeline", [False, True])
def test_entry_node_that_is_cut_off_for_1_s_leaves_its_streams_on_their_pipelines(has_distant_pipeline):
    with create_cluster(config=CONFIG) as cluster:
        if has_distant_pipeline:
            cluster.network.add_conditions(LinkConditions(delay_s=0.15), "stage-9")  # Stage 1 of pipeline 2.
        cluster.start(pipeline_count=2 + has_distant_pipeline)
        cluster.world.run_for(5)
        entry = cluster.entries[2]
        for _ in range(10):  # One at a time, so that no queue makes the distant pipeline the faster one.
            start_long_streams(cluster, 1, entry=entry)
        assert cluster.world.get_events("attempt_started", pipeline=2) == []
        cluster.world.call_later(1, cluster.network.remove_rule, cluster.network.cut_links(entry.host))
        interval = run_for(cluster, 8)
        assert_no_failure(cluster)
        assert max(list_gaps(cluster, *interval)) <= 1.5  # The cut, and one retransmission timeout.

"""Streams resume on regrouped pipelines after a loss that breaks nearly all. Durations are virtual."""

from collections import Counter

import pytest

from stagewire.config import ComputeConfig, Config, ModelConfig
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.world import START_UNIX_TIME
from tests.support.simulated_load import assert_no_failure, create_cluster, list_gaps, submit_prompt

pytestmark = pytest.mark.extended

CONFIG = Config(model=ModelConfig(stage_count=4, activation_bytes=256), compute=ComputeConfig(20, 0.05))
PIPELINE_COUNT, STREAM_COUNT = 12, 84


def start_load(cluster, pipeline_count, stream_count, prompt_tokens=40):
    cluster.start(pipeline_count, placement="free")
    clients = [submit_prompt(cluster, prompt_tokens, 2000, user=str(index)) for index in range(stream_count)]
    cluster.wait_until(lambda: all(len(client.stream.texts) >= 3 for client in clients))
    return clients


@pytest.mark.parametrize("intact_count", [0, 1])
def test_streams_resume_as_soon_as_pipelines_regroup_after_a_gradual_loss(intact_count):
    """Their hedges meet pipelines that fail a moment later, which looks like a request that crashes its stages."""
    with create_cluster(config=CONFIG) as cluster:
        start_load(cluster, PIPELINE_COUNT, STREAM_COUNT)
        world, lost_at, stream_counts = cluster.world, cluster.world.now, []
        for pipeline in range(intact_count, PIPELINE_COUNT):
            for stage_index in ((1, 2), (3,), (0,))[pipeline % 3]:
                stage = cluster.find_holder(pipeline, stage_index)
                world.call_later(0.1 * pipeline, lambda stage=stage: stage.process.kill(silent=True))
        for _ in range(65):
            world.run_for(0.1)
            heads = filter(None, (stage.node.stage.head for stage in cluster.stages))
            stream_counts += (len(head.table.attempts) for head in heads if head.table)
        assert_no_failure(cluster)
        moves = Counter(event["request_id"] for event in world.get_events("attempt_started", reason="rebalance"))
        assert max(moves.values(), default=0) <= 2
        assert max(list_gaps(cluster, lost_at, world.now)) < 5
        assert max(stream_counts) < STREAM_COUNT * 2 / 3


def test_no_pipeline_is_interrupted_for_its_locality_while_streams_replay():
    config = Config(model=ModelConfig(stage_count=2, activation_bytes=256), compute=ComputeConfig(100, 50))
    with create_cluster(config=config) as cluster:
        (client,) = start_load(cluster, 1, 1, prompt_tokens=300)
        for stage in cluster.stages:
            stage.process.kill()
        distant = cluster.start_stage()
        cluster.network.add_conditions(LinkConditions(delay_s=0.15), distant.host)
        cluster.start_stage()
        cluster.wait_until(lambda: len(cluster.world.get_events("attempt_started")) > 1)
        cluster.start_stage()
        token_count = len(client.stream.texts)
        cluster.wait_until(lambda: cluster.world.get_events("placement_planned", reason="locality"))
        (event,) = cluster.world.get_events("placement_planned", reason="locality")
        assert len(client.stream.texts) > token_count
        assert event["time"] - START_UNIX_TIME > client.stream.token_times[token_count]


def test_only_the_next_leader_plans_after_a_mass_loss():
    """The other planners last planned at the start, when the same names were vacant."""
    with create_cluster(config=CONFIG) as cluster:
        cluster.start(8, entry_count=7, placement="free")
        cluster.world.run_for(30)
        plan_count = len(cluster.world.get_events("placement_planned"))
        entries = sorted(cluster.entries, key=lambda entry: entry.node_id)
        stages = [cluster.find_holder(pipeline, pipeline % 4) for pipeline in range(1, 8)]
        for machine in (entries[0], entries[2], *stages):
            machine.process.kill(silent=True)
        cluster.world.run_for(4.5)
        events = cluster.world.get_events("placement_planned")[plan_count:]
        assert {event["node_id"] for event in events} == {entries[1].node_id}

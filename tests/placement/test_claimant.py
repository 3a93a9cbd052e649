import pytest
from msgspec.structs import replace

from stagewire.errors import UsageError
from stagewire.model.backends import create_backend
from stagewire.pipeline.names import StageName
from stagewire.placement.messages import Suggestion
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.placement.clusters import (
    assert_placement_is_stable,
    delay_model_loads,
    get_name,
    open_cluster,
    wait_for_pipelines,
)


@pytest.fixture
def cluster():
    with open_cluster() as cluster:
        yield cluster


def start_foreign_stage(cluster, *constraints):
    create_default_backend = cluster.create_backend
    cluster.create_backend = lambda process: create_backend(replace(cluster.config.model, activation_bytes=128))
    stage = cluster.start_stage(*constraints)
    cluster.create_backend = create_default_backend
    return stage


def test_pinned_spare_takes_over_without_a_planner(cluster):
    holder = cluster.start_stage(1, 4)
    cluster.wait_until(lambda: get_name(holder) == (4, 1), 3)
    spare = cluster.start_stage(1, 4)
    cluster.world.run_for(10)
    assert get_name(spare) is None
    holder.process.spawn(holder.node.drain())
    cluster.wait_until(lambda: get_name(spare) == (4, 1), 0.02)


def test_displaced_pinned_node_stays_a_spare_until_its_name_is_vacant(cluster):
    cluster.start(spare_count=1)
    holder, spare = cluster.find_holder(0, 1), cluster.stages[-1]
    holder.process.pause()
    cluster.wait_until(lambda: get_name(spare) == (0, 1), 30)
    holder.process.resume()
    cluster.wait_until(lambda: get_name(holder) is None, 5)
    assert_placement_is_stable(cluster)
    spare.process.kill()
    cluster.wait_until(lambda: get_name(holder) == (0, 1), 10)


def test_name_is_claimed_only_after_the_model_has_loaded(cluster):
    stage = cluster.start_stage(0, 0)
    delay_model_loads(stage, 30)
    cluster.world.run_for(29)
    assert get_name(stage) is None
    cluster.wait_until(lambda: get_name(stage) == (0, 0), 2)


@pytest.mark.parametrize(
    ("incarnation_offset", "name", "is_accepted"), [(0, (0, 1), True), (-1, (0, 1), False), (0, (0, 2), False)]
)
def test_stale_or_unfit_suggestion_is_ignored(cluster, incarnation_offset, name, is_accepted):
    sender, stage = cluster.start_stage(), cluster.start_stage(1)
    cluster.world.run_for(3)
    incarnation = stage.node.membership.local_record.incarnation + incarnation_offset
    sender.node.claimant.send(stage.node.claimant.address, Suggestion(StageName(*name), incarnation, [], []))
    cluster.world.run_for(1)
    assert get_name(stage) == (name if is_accepted else None)


def test_moving_holder_yields_to_a_successor_from_a_later_plan(cluster):
    def suggest_name(stage, name, **fields):
        incarnation = stage.node.membership.local_record.incarnation
        stage.node.claimant.send(stage.node.claimant.address, Suggestion(name, incarnation, [], [], **fields))
        cluster.world.run_for(1)

    holder, successor = cluster.start_stage(), cluster.start_stage()
    cluster.world.run_for(3)
    suggest_name(holder, StageName(0, 1))
    suggest_name(holder, StageName(0, 2), awaits_successor=True)
    assert get_name(holder) == (0, 1)
    suggest_name(successor, StageName(0, 1))
    assert (get_name(holder), get_name(successor)) == ((0, 2), (0, 1))


@pytest.mark.parametrize("constraints", [(), (1,), (1, 0)])
def test_node_with_another_fingerprint_is_logged_and_serves_nothing(cluster, constraints):
    foreign_stage = start_foreign_stage(cluster, *constraints)
    cluster.start_entry()
    cluster.world.run_for(3)
    for arguments in ((0, 0), (2, 0), ()):
        cluster.start_stage(*arguments)
    wait_for_pipelines(cluster, 1, timeout_s=10)
    assert get_name(foreign_stage) is None
    assert cluster.world.get_events("fingerprint_mismatch", member_id=foreign_stage.process.node_id)


@pytest.mark.parametrize(
    ("constraints", "message"),
    [((3, None), "--stage must be between 0 and 2"), ((None, 0), "requires --stage"), ((0, -1), "at least 0")],
)
def test_invalid_constraints_are_refused(cluster, constraints, message):
    with pytest.raises(UsageError, match=message):
        cluster.start_stage(*constraints)


def test_pinned_nodes_that_join_together_learn_each_other_from_their_pipeline_without_gossip(monkeypatch):
    with SimulatedCluster().start() as cluster:
        for stage_index in (1, 2):
            cluster.find_holder(0, stage_index).process.kill()
        cluster.world.run_for(15)
        cluster.network.add_conditions(LinkConditions(delay_s=0.01))
        joiners = [cluster.start_stage(stage_index, 0) for stage_index in (1, 2)]
        for machine in cluster.live_machines:
            monkeypatch.setattr(machine.node.membership._broadcasts, "add_update", lambda member_id, update: None)
        cluster.wait_until(lambda: all(joiner.node.registry.get_local_claims() for joiner in joiners))
        cluster.world.run_for(0.03)
        assert [len(joiner.node.registry.get_names()) for joiner in joiners] == [3, 3]

"""The drain of a last pipeline's stage relies only on a spare that will serve."""

import pytest

from stagewire.testing.simulation.links import LinkConditions
from tests.placement.clusters import open_cluster, start_streams

pytestmark = pytest.mark.extended


def start_drain(stage):
    return stage.process.spawn(stage.node.prepare_drain(lambda reason: None))


def test_drain_waits_for_requests_beside_a_pinned_spare_that_accepts_no_connection():
    with open_cluster() as cluster:
        cluster.start().network.add_conditions(LinkConditions(delay_s=0.02))
        holder, spare = cluster.find_holder(0, 1), cluster.start_stage(1, 0)
        cluster.world.run_for(3)
        cluster.network.add_conditions(LinkConditions(blocks_tcp=True), spare.host)
        (client,) = start_streams(cluster, 1)
        cluster.wait_until(start_drain(holder).done, 120)
        assert len(client.stream.token_indexes) == 400


def test_stage_and_its_spare_do_not_both_drain_while_a_request_runs():
    with open_cluster() as cluster:
        cluster.start().network.add_conditions(LinkConditions(delay_s=0.15))
        holder, spare = cluster.find_holder(0, 1), cluster.start_stage(1, 0)
        cluster.world.run_for(10)
        start_streams(cluster, 1)
        cluster.wait_until(start_drain(holder).done)
        assert not cluster.world.run_until(start_drain(spare).done, 5)


def test_spare_that_is_drained_after_its_confirmation_serves_the_requests_first():
    with open_cluster() as cluster:
        cluster.start().network.add_conditions(LinkConditions(delay_s=0.15))
        holder, spare = cluster.find_holder(0, 1), cluster.start_stage(1, 0)
        cluster.world.run_for(10)
        start_streams(cluster, 1)
        cluster.wait_until(start_drain(holder).done)
        for stage in (holder, spare):
            stage.drain(is_command=True)
        cluster.verify_completion(400)
        cluster.wait_until(lambda: not (holder.process.is_alive or spare.process.is_alive))

"""The events that the dashboard and `status` show after the loss of nodes. Times are virtual."""

import pytest

from tests.api.test_cluster_view import ObservedCluster, start_cluster
from tests.support.pipelines import start_streams

pytestmark = [pytest.mark.extended, pytest.mark.simulations]


def test_stage_that_moves_between_pipelines_is_not_called_a_spare():
    with ObservedCluster() as cluster:
        start_cluster(cluster, 2, placement="free")
        for machine in [cluster.find_holder(0, 1), cluster.find_holder(1, 2)]:
            machine.process.kill()
        cluster.wait_until(lambda: cluster.get_view().totals.ready_pipelines == 0)
        cluster.wait_until(lambda: cluster.is_ready(1))
        messages = [event.message for event in cluster.get_view().events]
        assert not [message for message in messages if "The spare" in message or "last spare" in message]
    assert [message for message in messages if " moved from pipeline/" in message and message.endswith(" is vacant")]


def test_vacancy_that_ends_the_outage_is_listed_first():
    with ObservedCluster() as cluster:
        start_cluster(cluster, 2)
        for machine in [cluster.find_holder(0, 1), cluster.find_holder(0, 2), cluster.find_holder(1, 2)]:
            machine.process.kill()
        cluster.world.run_for(30)
        assert any("pipelines: pipeline/1/stage/2, " in problem.message for problem in cluster.get_view().problems)


@pytest.mark.parametrize("down_s", [0, 30])
def test_restarted_entry_nodes_show_the_same_failovers_and_events(down_s):
    def describe_history(view):
        messages = [event.message for event in view.events if "stream" in event.message or "stage/1" in event.message]
        return view.activity.failover_count, sorted(messages)

    with ObservedCluster() as cluster:
        start_cluster(cluster, 2)
        start_streams(cluster, 12, max_tokens=100)
        cluster.find_holder(0, 1).process.kill()
        cluster.world.run_for(60)
        expected_history = describe_history(cluster.get_view())
        assert expected_history[0] and any("declared dead" in message for message in expected_history[1])
        for entry in list(cluster.entries):
            entry.process.kill()
            cluster.world.run_for(down_s)
            cluster.start_entry(entry.disk, host=entry.host)
            cluster.world.run_for(10)
        assert [describe_history(cluster.get_view(index)) for index in (-1, -2, -3)] == [expected_history] * 3
        reports = cluster.reporters[cluster.entries[-1].node]._topic.get_peer_reports().values()
        assert [report.past_activity for report in reports] == [None, None]

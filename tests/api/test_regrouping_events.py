"""The events that the dashboard and `status` show when a stage moves between pipelines. Times are virtual."""

import pytest

from tests.api.test_cluster_view import ObservedCluster, start_cluster
from tests.support.known_bugs import KnownBugError, expect_symptom

pytestmark = [pytest.mark.extended, pytest.mark.simulations]


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="every new holder of a name is described as a spare")
def test_stage_that_moves_between_pipelines_is_not_called_a_spare():
    with ObservedCluster() as cluster:
        start_cluster(cluster, 2, placement="free")
        for machine in [cluster.find_holder(0, 1), cluster.find_holder(1, 2)]:
            machine.process.kill()
        cluster.wait_until(lambda: cluster.get_view().totals.ready_pipelines == 0)
        cluster.wait_until(lambda: cluster.is_ready(1))
        messages = [event.message for event in cluster.get_view().events]
        with expect_symptom():
            assert not [message for message in messages if "The spare" in message or "last spare" in message]

"""The cluster view after `stagewire resize` with far more pipelines than exist. Times are virtual."""

import tracemalloc

import pytest

from tests.api.test_cluster_size import declare_size
from tests.api.test_cluster_view import ObservedCluster, start_cluster

pytestmark = [pytest.mark.extended, pytest.mark.simulations]

PIPELINE_COUNT = 100_000


def test_memory_of_the_view_does_not_grow_with_the_missing_pipelines():
    with ObservedCluster() as cluster:
        start_cluster(cluster, 1)
        declare_size(cluster.entries[0], PIPELINE_COUNT)
        tracemalloc.start()
        try:
            view = cluster.get_view()
            _, peak_bytes = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
        assert view.totals.expected_pipelines == PIPELINE_COUNT
        assert peak_bytes < 4 * PIPELINE_COUNT
        node_count = (PIPELINE_COUNT - 1) * cluster.config.model.stage_count
        assert any(problem.remedy.startswith(f"Start {node_count} stage nodes") for problem in view.problems)

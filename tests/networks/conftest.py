import pytest

from stagewire.testing.simulation.cluster import SimulatedCluster


@pytest.fixture(params=[1, *(pytest.param(seed, marks=pytest.mark.extended) for seed in range(2, 5))])
def cluster(request):
    with SimulatedCluster(request.param) as cluster:
        cluster.seeds = ["entry-0:7000", "entry-1:7000", "entry-2:7000"]
        yield cluster

import pytest

from stagewire.testing.simulation.cluster import SimulatedCluster


@pytest.fixture
def cluster():
    with SimulatedCluster() as simulated_cluster:
        yield simulated_cluster

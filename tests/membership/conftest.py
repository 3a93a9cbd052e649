import pytest

from stagewire.testing.simulation.world import World
from tests.support.membership import MembershipCluster


@pytest.fixture(params=[1, 2, *(pytest.param(seed, marks=pytest.mark.extended) for seed in range(3, 11))])
def world(request):
    with World(request.param) as world:
        yield world


@pytest.fixture
def cluster(world):
    return MembershipCluster(world)

import pytest

from stagewire.testing.simulation.world import World
from tests.actor.recorder import start_recorder
from tests.support.actors import start_connected_nodes


@pytest.fixture
def world():
    with World(seed=1) as world:
        yield world


@pytest.fixture
def remote_pair(world):
    return [start_recorder(node) for node in start_connected_nodes(world, "ab")]


@pytest.fixture(params=["local", "remote"])
def pair(request, remote_pair):
    sender, recipient = remote_pair
    return sender, (recipient if request.param == "remote" else start_recorder(sender.node, "other"))

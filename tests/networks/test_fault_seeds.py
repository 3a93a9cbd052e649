"""The simulator's seeded fault schedules, with each stage host on a random kind of network."""

from random import Random

import pytest

from stagewire.testing.simulation.run import SeededRun
from tests.support.networks import create_router


@pytest.mark.extended
@pytest.mark.parametrize("seed", range(40))
def test_seed_keeps_every_invariant_on_rented_networks(seed):
    run, random, shared_router = SeededRun(seed), Random(seed), create_router()
    allocate_host, routers = run.cluster.allocate_host, run.cluster.network.routers

    def allocate_rented_host(role):
        host = allocate_host(role)
        match random.randrange(5) if role == "stage" else None:
            case 0 | 1:
                routers.add_host(create_router(), host)
            case 2:
                routers.add_host(shared_router, host)
            case 3:
                routers.add_host(create_router(), host, 31000)
        return host

    run.cluster.allocate_host = allocate_rented_host
    assert run.execute().violations == []

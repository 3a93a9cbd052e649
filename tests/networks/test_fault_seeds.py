"""The simulator's seeded fault schedules, with each host on a random kind of network."""

import dataclasses
from random import Random

import pytest

from stagewire.testing.simulation.run import SeededRun
from stagewire.testing.simulation.shape import choose_shape
from tests.support.networks import create_router


@pytest.mark.extended
@pytest.mark.parametrize("seed", range(40))
def test_seed_keeps_every_invariant_on_rented_networks(seed):
    # A limit on payloads is a few kB/s for the simulator's tiny activations. In a circuit, every message is a payload.
    run = SeededRun(seed, dataclasses.replace(choose_shape(seed), min_activations_per_s=None))
    random, shared_router = Random(seed), create_router()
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
        if role == "entry" and f"{host}:7000" not in run.cluster.seeds and random.random() < 0.5:
            routers.add_host(create_router(), host, 31000, has_udp=random.random() < 0.5)
        return host

    run.cluster.allocate_host = allocate_rented_host
    assert run.execute().violations == []

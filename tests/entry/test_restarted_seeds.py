"""Seeds that have left may restart, and accept requests before the other nodes notice them."""

from contextlib import suppress

import pytest

from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from stagewire.testing.simulation.links import LinkConditions
from tests.support.entry import EntryCluster


@pytest.mark.extended
@pytest.mark.parametrize("delay_s", [0, 0.2])
def test_request_of_restarted_seeds_is_not_denied(delay_s):
    with EntryCluster() as cluster:
        cluster.seeds = ["entry-0:7000", "entry-1:7000"]
        *seeds, reader, _ = cluster.start(entry_count=4).entries
        cluster.world.run_for(2)
        for entry in seeds:
            entry.drain()
            cluster.world.run_for(2)
        with pytest.raises(RequestNotFoundError):
            cluster.find_request(reader, "request")
        cluster.isolate_machines(*seeds)
        entry, _ = map(cluster.restart_entry, seeds)
        cluster.world.run_for(1)
        cluster.accept_request(entry, "request")
        cluster.network.add_conditions(LinkConditions(delay_s=delay_s), [seed.host for seed in seeds])
        cluster.network.heal()
        with suppress(UnavailableError):
            assert cluster.find_request(reader, "request").record.request_id == cluster.get_request_id("request")
        cluster.world.run_for(10)
        cluster.verify_request(reader, "request")

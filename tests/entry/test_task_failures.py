"""An unexpected exception in a permanent task either fails the node or leaves the task running. Times are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import EntryConfig
from stagewire.entry.request_log import tables
from stagewire.entry.request_log.maintenance import MAINTENANCE_INTERVAL_S
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.storage_checks import count_durable_copies

pytestmark = [pytest.mark.extended, pytest.mark.simulations]

RETENTION_S = 10


@pytest.mark.parametrize("has_exception", [False, True])
def test_healthy_node_erases_expired_requests(monkeypatch, has_exception):
    def raise_error(*arguments, **options):
        raise RuntimeError("injected")

    with SimulatedCluster(config=replace(SMALL_CONFIG, entry=EntryConfig(retention_s=RETENTION_S))).start() as cluster:
        cluster.submit_request()
        cluster.verify_completion()
        assert count_durable_copies(entry.disk for entry in cluster.entries)
        with monkeypatch.context() as patch:
            if has_exception:
                patch.setattr(tables, "list_expired_keys", raise_error)
            cluster.world.run_for(1.5 * MAINTENANCE_INTERVAL_S)
        cluster.world.run_for(3 * RETENTION_S)
        healthy_entries = [
            entry
            for entry in cluster.entries
            if not entry.node.system.failure.done() and entry.process.run(entry.node.check_health) is None
        ]
        assert not count_durable_copies(entry.disk for entry in healthy_entries)

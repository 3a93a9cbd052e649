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


@pytest.mark.parametrize("failure_count", [0, 1, 3])
def test_healthy_node_erases_expired_requests(monkeypatch, failure_count):
    list_expired_keys = tables.list_expired_keys

    def raise_error(connection, *arguments, **options):
        if connection not in failed_connections and len(failed_connections) < failure_count:
            failed_connections.append(connection)
        if connection in failed_connections:
            raise RuntimeError("injected")
        return list_expired_keys(connection, *arguments, **options)

    failed_connections = []  # One for each entry node that gets the exception.

    with SimulatedCluster(config=replace(SMALL_CONFIG, entry=EntryConfig(retention_s=RETENTION_S))).start() as cluster:
        cluster.submit_request()
        cluster.verify_completion()
        assert count_durable_copies(entry.disk for entry in cluster.entries)
        with monkeypatch.context() as patch:
            patch.setattr(tables, "list_expired_keys", raise_error)
            cluster.world.run_for(1.5 * MAINTENANCE_INTERVAL_S)
        cluster.world.run_for(3 * RETENTION_S)
        healthy_entries = [
            entry
            for entry in cluster.entries
            if not entry.node.system.failure.done() and entry.process.run(entry.node.check_health) is None
        ]
        failures = [entry.node.system.failure for entry in cluster.entries if entry not in healthy_entries]
        assert len(failed_connections) == len(failures) == failure_count
        assert all(str(failure.exception()).endswith("(RuntimeError)") for failure in failures)
        assert not count_durable_copies(entry.disk for entry in healthy_entries)

        for entry in [entry for entry in cluster.entries if entry not in healthy_entries]:
            entry.process.kill()
            cluster.start_entry(entry.disk, host=entry.host)
        cluster.world.run_for(3 * RETENTION_S)
        assert [entry.process.run(entry.node.check_health) for entry in cluster.entries] == [None] * 3
        assert not count_durable_copies(entry.disk for entry in cluster.entries)

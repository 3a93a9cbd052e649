from stagewire.entry.scheduler import settings
from stagewire.testing.simulation.cluster import SimulatedCluster
from tests.pipeline.test_detached import SLOW_CONFIG, list_abandoned, submit_and_leave


def test_abandoned_request_is_not_in_the_counter_of_the_failure_alert(monkeypatch):
    monkeypatch.setattr(settings, "MAX_DETACHED_PER_USER", 1)
    monkeypatch.setattr(settings, "MIN_DETACHED_TIME_S", 0.0)
    with SimulatedCluster(config=SLOW_CONFIG).start() as cluster:
        entry, clients = cluster.entries[0], []
        for _ in range(2):
            clients += submit_and_leave(cluster, 1, entry=entry)
            cluster.world.run_for(2)
        assert list_abandoned(cluster, clients) == [0]
        statistics = entry.node.service.get_statistics()
        assert statistics["requests_failed_total"] == 0
        assert statistics["requests_abandoned_total"] == 1

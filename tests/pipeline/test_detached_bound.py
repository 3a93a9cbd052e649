"""Requests without a client are bounded on each entry node, for any number of users. All durations are virtual."""

import pytest

from stagewire.entry.scheduler import settings
from stagewire.testing.simulation.cluster import SimulatedCluster
from tests.pipeline.test_detached import SLOW_CONFIG, list_abandoned, submit_and_leave

NODE_LIMIT = 12


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(settings, "MAX_DETACHED_PER_NODE", NODE_LIMIT, raising=False)
    monkeypatch.setattr(settings, "MIN_DETACHED_TIME_S", 2.0, raising=False)
    with SimulatedCluster(config=SLOW_CONFIG).start() as cluster:
        yield cluster


def close_streams(cluster, count, **options):
    entry, users = cluster.entries[0], [f"user-{len(cluster.clients) + index}" for index in range(count)]
    return [client for user in users for client in submit_and_leave(cluster, 1, entry=entry, user=user, **options)]


def test_closed_streams_of_many_users_end_in_the_order_in_which_their_clients_left(cluster):
    clients = close_streams(cluster, 2 * NODE_LIMIT)
    abandoned_indexes = list_abandoned(cluster, clients)
    assert NODE_LIMIT <= len(cluster.entries[0].node.dispatcher.streams) <= NODE_LIMIT + 2  # Two have just left.
    assert abandoned_indexes == list(range(len(abandoned_indexes))) and len(abandoned_indexes) >= NODE_LIMIT - 2


def test_flood_of_one_key_does_not_displace_the_request_of_another(cluster):
    clients = close_streams(cluster, 1, principal="other") + close_streams(cluster, 3 * NODE_LIMIT)
    abandoned_indexes = list_abandoned(cluster, clients)
    assert abandoned_indexes and 0 not in abandoned_indexes


@pytest.mark.parametrize("is_same_key", [False, True])
def test_burst_that_is_still_spared_does_not_displace_the_request_of_another_caller(cluster, monkeypatch, is_same_key):
    monkeypatch.setattr(settings, "MAX_DETACHED_PER_NODE", 4)
    entry, clients = cluster.entries[0], close_streams(cluster, 1, **{} if is_same_key else {"principal": "other"})
    burst = [cluster.submit_request(entry=entry, user="job" if is_same_key else f"job-{index}") for index in range(6)]
    cluster.wait_until(lambda: all(client.is_accepted for client in burst))
    cluster.world.run_for(2)
    for client in burst:
        client.disconnect()
    cluster.world.run_for(1.5)
    close_streams(cluster, 1)
    assert list_abandoned(cluster, clients) == []


@pytest.mark.parametrize(
    ("limit_name", "outage_s", "expected_count"),
    [("MAX_DETACHED_PER_NODE", 1.2, 0), ("MAX_DETACHED_PER_USER", 1.2, 0), ("MAX_DETACHED_PER_USER", 4, 1)],
)
def test_clients_that_lose_their_connections_together_can_resume(
    cluster, monkeypatch, limit_name, outage_s, expected_count
):
    monkeypatch.setattr(settings, limit_name, 2, raising=False)
    clients = [cluster.submit_request(entry=cluster.entries[0], user="user") for _ in range(6)]
    cluster.wait_until(lambda: all(client.stream.texts for client in clients))
    for client in clients:
        client.disconnect()
    cluster.world.run_for(outage_s)
    submit_and_leave(cluster, 1, entry=cluster.entries[0], user="user")
    assert len(list_abandoned(cluster, clients)) == expected_count


def test_takeover_opens_no_attempt_for_requests_that_wait_for_idle_stages(cluster):
    close_streams(cluster, NODE_LIMIT)
    cluster.world.run_for(5)
    lost, *others = cluster.entries
    running_count, attempt_count = len(lost.node.dispatcher.attempts), len(cluster.world.get_events("attempt_started"))
    assert running_count < NODE_LIMIT / 2
    lost.process.kill()
    cluster.wait_until(lambda: sum(len(entry.node.dispatcher.streams) for entry in others) == NODE_LIMIT)
    assert len(cluster.world.get_events("attempt_started")) - attempt_count <= running_count + len(others)

"""A request whose client has just resumed is not `abandoned`. All durations are virtual."""

import pytest

from stagewire.entry.scheduler import settings
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.pipeline.test_detached import SLOW_CONFIG, list_abandoned, submit_and_leave


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(settings, "MAX_DETACHED_PER_USER", 1)
    monkeypatch.setattr(settings, "MIN_DETACHED_TIME_S", 0.0)
    with SimulatedCluster(config=SLOW_CONFIG).start() as cluster:
        yield cluster


@pytest.mark.parametrize("link", ["healthy", "slow", "cut"])
def test_request_that_resumed_on_another_entry_node_is_not_abandoned(cluster, link):
    first, second, third = cluster.entries
    hosts = [first.process.host], [second.process.host]
    if link == "slow":
        cluster.world.network.add_conditions(LinkConditions(delay_s=0.2), *hosts)
    elif link == "cut":  # The third node learns of the client late.
        cluster.world.network.add_conditions(LinkConditions(delay_s=0.3), second.process.host, third.process.host)
    (client,) = submit_and_leave(cluster, 1, max_tokens=30, entry=first)
    cluster.world.run_for(3)
    if link == "cut":
        cluster.world.network.partition(*hosts)
    client.connect(second)
    assert cluster.world.run_until(lambda: len(cluster.world.get_events("client_attached")) == 2, 5, 0.0001)
    submit_and_leave(cluster, 1, max_tokens=1, entry=first)[0].connect(first)
    cluster.verify_completion()
    assert client.stream.outcome == "completed"


def test_request_whose_client_left_first_is_abandoned_before_an_older_one(cluster, monkeypatch):
    monkeypatch.setattr(settings, "MAX_DETACHED_PER_USER", 2)
    entry = cluster.entries[0]
    clients = [cluster.submit_request(entry=entry)]
    cluster.wait_until(lambda: clients[0].is_accepted)
    clients += submit_and_leave(cluster, 1, entry=entry)
    cluster.world.run_for(2)
    clients[0].disconnect()
    cluster.world.run_for(2)
    clients += submit_and_leave(cluster, 1, entry=entry)
    assert list_abandoned(cluster, clients) == [1]


def test_request_is_abandoned_although_its_holders_remember_the_client_that_left(cluster):
    entry = cluster.entries[0]
    clients = submit_and_leave(cluster, 1, entry=entry)
    (stream,) = entry.node.dispatcher.streams
    cluster.wait_until(lambda: stream.is_detached)
    clients += submit_and_leave(cluster, 1, entry=entry)
    assert list_abandoned(cluster, clients) == [0]

"""The drain of a last pipeline waits for requests that no entry node drives at the moment."""

import pytest

from stagewire.testing.simulation.links import LinkConditions
from tests.placement.clusters import open_cluster
from tests.support.entry import create_record

pytestmark = pytest.mark.extended


@pytest.fixture(params=[3, 5], ids="{}-entries".format)
def cluster(request):
    """The first entry node drives one request that has no client."""
    with open_cluster() as cluster:
        entry = cluster.start(entry_count=request.param).entries[0]
        cluster.network.add_conditions(LinkConditions(delay_s=0.01))
        record = create_record("request", fingerprint=entry.node.backend.fingerprint, max_tokens=300)
        entry.process.run_until_complete(entry.node.service.submit_request(record, is_idempotent=False))
        cluster.world.run_for(1)
        yield cluster


def start_stage_drain(cluster):
    stage = cluster.find_holder(0, 1)
    return stage.process.spawn(stage.node.prepare_drain(lambda reason: None))


def list_members(cluster):
    return [entry for entry in cluster.entries if entry.node.service.log.unfinished_ids]


def forget_missing_stores(entry):
    entry.process.run_until_complete(entry.node.forget_stores(entry.node.service.list_missing_addresses()))


def verify_drain(cluster, drain):
    cluster.wait_until(drain.done, 40)
    assert [event["status"] for event in cluster.world.get_events("request_finished")] == ["completed"]


@pytest.mark.parametrize("delay_s", [0, 0.3])
def test_drain_waits_for_the_request_that_a_draining_entry_node_has_released(cluster, delay_s):
    cluster.entries[0].drain()
    cluster.world.run_for(delay_s)
    verify_drain(cluster, start_stage_drain(cluster))


@pytest.mark.parametrize("is_graceful", [False, True])
def test_drain_waits_while_all_entry_nodes_restart(cluster, is_graceful):
    drain = start_stage_drain(cluster)
    cluster.world.run_for(1)
    for entry in (entries := cluster.entries):
        entry.drain() if is_graceful else entry.process.kill()
    assert not cluster.world.run_until(drain.done, 25)
    for entry in entries:
        cluster.start_entry(entry.disk, host=entry.host)
    verify_drain(cluster, drain)


def test_drain_waits_for_the_stopped_holders_although_a_new_entry_node_replies(cluster):
    drain = start_stage_drain(cluster)
    cluster.world.run_for(1)
    for entry in cluster.entries:
        entry.process.kill()
    cluster.start_entry()
    assert not cluster.world.run_until(drain.done, 25)


@pytest.mark.parametrize("has_disks", [False, True])
def test_drain_that_starts_after_the_holders_stopped_waits_until_their_addresses_answer(cluster, has_disks):
    cluster.start_entry()
    cluster.world.run_for(3)  # It may join the request's group, which another store then leaves.
    holders = list_members(cluster)
    (other,) = (entry for entry in cluster.entries if entry not in holders)
    for entry in holders:
        entry.process.kill()
    cluster.world.run_for(15)
    drain = start_stage_drain(cluster)
    assert not cluster.world.run_until(drain.done, 25)
    for entry in holders:
        cluster.start_entry(entry.disk if has_disks else None, host=entry.host)
    if not has_disks:
        assert not cluster.world.run_until(drain.done, 15)
        forget_missing_stores(other)
    cluster.wait_until(drain.done, 40)
    statuses = [event["status"] for event in cluster.world.get_events("request_finished")]
    assert statuses == ["completed"] or not (has_disks or statuses)  # A former member may still have a copy.


def test_drain_waits_for_two_dead_holders_only_if_they_are_a_majority(cluster):
    for entry in (members := list_members(cluster))[:2]:
        entry.process.kill()
    cluster.start_entry()
    drain = start_stage_drain(cluster)
    if len(members) == 3:  # The request has no majority.
        assert not cluster.world.run_until(drain.done, 25)
        forget_missing_stores(members[2])
    verify_drain(cluster, drain)


def test_drain_ends_if_the_entry_nodes_stop_after_they_completed_a_released_request(cluster):
    drain, (driver, *others) = start_stage_drain(cluster), cluster.entries
    cluster.wait_until(lambda: all(len(stream.token_ids) >= 230 for stream in driver.node.dispatcher.streams))
    driver.drain()
    cluster.wait_until(lambda: cluster.world.get_events("request_finished"))
    cluster.world.run_for(0.5)
    for entry in others:
        entry.drain()
    verify_drain(cluster, drain)


def test_request_that_is_being_accepted_does_not_count_as_undriven(cluster):
    tables = [entry.node.service.actor.follower_table for entry in cluster.entries]
    client = cluster.submit_request()
    cluster.wait_until(lambda: client.is_finished or any(table.count_undriven_requests("other") for table in tables))
    assert client.is_finished


def test_drain_does_not_wait_for_a_request_that_lacks_only_a_quorum():
    with open_cluster() as cluster:
        driver, other = cluster.start(entry_count=2).entries
        record = create_record("request", fingerprint=driver.node.backend.fingerprint, max_tokens=300)
        driver.process.run_until_complete(driver.node.service.submit_request(record, is_idempotent=False))
        other.process.kill()
        cluster.wait_until(lambda: not driver.node.dispatcher.streams, 120)
        cluster.wait_until(start_stage_drain(cluster).done, 10)

"""The stall timer of a node that was cut off does not apply to requests that were queued elsewhere meanwhile."""

from contextlib import suppress
from random import Random

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.testing.simulation.links import LinkConditions
from tests.support.entry import MEMBER_DEATH_S, EntryCluster

pytestmark = pytest.mark.extended


async def poll_request(entry, request_id):
    with suppress(UnavailableError):
        await entry.node.service.find_request(request_id, "principal")


def queue_requests(cluster, request_ids, choose_entry):
    """Accept more requests than run without a client, and return the stages' hosts."""
    stage_hosts = [stage.host for stage in cluster.stages]
    cluster.network.add_conditions(LinkConditions(delay_s=0.05), stage_hosts, stage_hosts)
    for request_id in request_ids:
        cluster.accept_request(choose_entry(), request_id, max_tokens=1000)
    cluster.world.run_for(5)
    return stage_hosts


def test_gossip_that_a_holder_is_alive_does_not_end_the_deferral():
    with EntryCluster(stall_timeout_s=10).start() as cluster:
        *entries, isolated = cluster.entries
        stage_hosts = queue_requests(cluster, map(str, range(12)), lambda: entries[0])
        cluster.network.cut_links([isolated.host], [entry.host for entry in entries])
        rule = cluster.network.cut_links([isolated.host], stage_hosts)
        stores = isolated.node.service.log.stores
        cluster.wait_until(lambda: not stores.peers, 120)
        cluster.world.run_for(15)
        cluster.network.remove_rule(rule)
        cluster.wait_until(lambda: len(stores.peers) == len(entries))
        cluster.world.run_for(2)
        cluster.network.heal()
        cluster.world.run_for(12)
        assert cluster.sum_statistic("requests_failed_total") == 0


def test_queued_driver_corrects_the_timer_of_a_node_with_more_tokens():
    with EntryCluster(stall_timeout_s=10).start(entry_count=2) as cluster:
        entry, isolated = cluster.entries
        queue_requests(cluster, map(str, range(12)), lambda: entry)
        for driver in entry.node.service.actor.driver_table.drivers.values():
            driver.release_request = lambda: None  # It has the higher rank.
        entry.process.pause()
        cluster.world.run_for(6)
        entry.process.resume()
        cluster.world.run_for(5)
        cluster.isolate_machines(isolated)
        cluster.world.run_for(15)
        cluster.network.heal()
        cluster.world.run_for(12)
        assert not cluster.world.get_events("request_finished", status="failed")


def test_read_that_no_other_store_answered_decides_no_refusal():
    with EntryCluster(stall_timeout_s=10).start(entry_count=2) as cluster:
        entry, isolated = cluster.entries
        stage_hosts = queue_requests(cluster, map(str, range(12)), lambda: entry)
        cluster.network.cut_links([isolated.host], [entry.host])
        rule = cluster.network.cut_links([isolated.host], stage_hosts)
        cluster.world.run_for(30)
        cluster.network.remove_rule(rule)
        cluster.world.call_later(3, cluster.network.heal)
        for index in range(100):
            isolated.process.spawn(poll_request(isolated, str(index % 12)))
            cluster.world.run_for(0.05)
        cluster.world.run_for(5)
        assert not cluster.world.get_events("request_finished", status="failed")


@pytest.mark.parametrize("is_polled", [False, True])
@pytest.mark.parametrize("seed", [2, 4, 30, 32])
def test_queued_requests_survive_links_that_return_in_any_order(seed, is_polled):
    random, request_ids = Random(seed), [str(index) for index in range(12)]
    with EntryCluster(seed, stall_timeout_s=10).start(entry_count=random.choice([3, 3, 4])) as cluster:
        *entries, isolated = cluster.entries
        stage_hosts = queue_requests(cluster, request_ids, lambda: random.choice(entries))
        host_groups = [stage_hosts, *([entry.host] for entry in entries)]
        rules = [cluster.network.cut_links([isolated.host], hosts) for hosts in host_groups]
        cluster.world.run_for(random.uniform(12, 25))
        for rule in random.sample(rules, len(rules)):
            cluster.network.remove_rule(rule)
            for _ in range(random.choice([0, 2, 25])):
                for request_id in request_ids if is_polled else ():
                    isolated.node.service.actor.spawn_task(poll_request(isolated, request_id))
                cluster.world.run_for(0.2)
        cluster.world.run_for(12)
        assert not cluster.world.get_events("request_finished", status="failed")
        assert cluster.count_drivers() == len(request_ids)


def test_store_that_returns_during_a_lookup_does_not_expose_a_deleted_answer():
    with EntryCluster().start() as cluster:
        (request_id,), (reader, deleter, absent) = cluster.complete_requests(1), cluster.entries
        cluster.isolate_machines(absent)
        cluster.world.run_for(MEMBER_DEATH_S)
        cluster.network.heal()
        cluster.isolate_machines(reader)
        cluster.wait_until(lambda: absent.node.service.store_id in deleter.node.service.log.stores.responsive_peers)
        cluster.delete_request(deleter, request_id)
        with pytest.raises(UnavailableError):
            cluster.find_request(reader, request_id)

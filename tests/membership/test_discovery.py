"""Joins through seeds that share a name, answer only pings, or have all been replaced."""

from functools import partial

import pytest

from stagewire.membership import MemberStatus
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.network import Endpoint
from tests.support.membership import get_host, get_hosts

SHARED_NAME = "seeds.test:7000"


@pytest.fixture
def share_seed_name(monkeypatch):
    """A datagram for `SHARED_NAME` goes to hosts 0 and 1."""
    send_datagram = Endpoint.send_datagram

    def send_to_each(endpoint, address, payload):
        for each in [f"{get_host(index)}:7000" for index in (0, 1)] if address == SHARED_NAME else [address]:
            send_datagram(endpoint, each, payload)

    monkeypatch.setattr(Endpoint, "send_datagram", send_to_each)


def test_distant_seed_that_shares_its_name_joins(world, cluster, share_seed_name):
    world.network.dns_records[SHARED_NAME] = f"{get_host(0)}:7000"
    world.network.add_conditions(LinkConditions(delay_s=0.015), get_host(1))
    for index in range(4):
        cluster.start_node(index, seeds=[SHARED_NAME])
    cluster.wait_until_converged(5)


@pytest.mark.parametrize(("blocked_count", "timeout_s"), [(1, 3), (4, 15)])
def test_near_seeds_that_answer_only_pings_do_not_prevent_a_join(world, cluster, blocked_count, timeout_s):
    *blocked_seeds, far_seed = seeds = cluster.start_nodes(blocked_count + 1)
    world.network.cut_links(get_hosts(blocked_seeds), udp=False)
    world.network.add_conditions(LinkConditions(delay_s=0.015), far_seed.process.host)
    for index in range(10, 14):
        joiner = cluster.start_node(index, seeds=[seed.membership.local_record.address for seed in seeds])
        cluster.wait_until(partial(joiner.has_current_record, far_seed), timeout_s)


@pytest.mark.parametrize("is_graceful", [False, True])
def test_stage_nodes_rejoin_restarted_entry_nodes_that_are_not_their_seeds(is_graceful):
    with SimulatedCluster() as cluster:
        cluster.seeds = ["entry-0:7000", "entry-1:7000"]
        old_entries = cluster.start(entry_count=2).entries
        cluster.seeds = [f"entry-{index}:7000" for index in range(4)]
        for entry in old_entries:
            cluster.start_entry()
            cluster.world.run_for(3)
            entry.drain()
        cluster.world.run_for(25)
        for entry in (entries := cluster.entries):
            entry.drain() if is_graceful else entry.process.kill()
        cluster.wait_until(lambda: not cluster.entries, 30)
        cluster.world.run_for(2)
        for entry in entries:
            cluster.start_entry(entry.disk, host=entry.host)
        cluster.wait_until(lambda: cluster.is_ready(1), 10)


def test_expired_dns_result_that_leads_to_another_node_proves_no_death():
    with SimulatedCluster() as cluster:
        observer, member, other = cluster.start().stages
        address = member.node.membership.local_record.address
        cluster.network.dns_records[address] = other.node.membership.local_record.address
        observer.process.run(observer.node.membership.probe_member, member.node_id)
        del cluster.network.dns_records[address]
        assert not cluster.world.run_until(
            lambda: observer.node.membership.get_member(member.node_id).status is MemberStatus.DEAD, 3, 0.001
        )

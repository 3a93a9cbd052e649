"""Filters that drop the TCP connections of some peers, while an entry node still reaches every stage."""

import pytest

from stagewire.testing.simulation.route_checks import find_route_violations
from stagewire.testing.simulation.world import World
from stagewire.transport.interface import CloseReason
from tests.networks.test_convergence import ENTRY_HOSTS, NO_DIALS, list_seeds, start_members
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.networks import get_stage_hosts

SITE_A, SITE_B = get_stage_hosts(2), get_stage_hosts(2, start=2)


@pytest.fixture(params=list_seeds(6))
def world(request):
    with World(request.param) as world:
        yield world


@pytest.fixture
def members(world):
    members = start_members(world, ENTRY_HOSTS + SITE_A + SITE_B)
    world.run_for(20)
    return members


def report_timeouts(members, dialer_host, recipient_hosts):
    for host in recipient_hosts:
        members[dialer_host].report_connection_failure(members[host].environment.node_id, CloseReason.TIMEOUT)


def list_outbound_only_hosts(members):
    return [host for host, member in members.items() if not member.local_record.routes.accepts_connections]


def test_one_timeout_moves_a_stage_behind_a_one_way_filter_to_relays_until_it_is_removed(world, members):
    rule = world.network.add_conditions(NO_DIALS, SITE_A, SITE_B, one_way=True)
    report_timeouts(members, SITE_A[0], SITE_B)
    assert world.run_until(lambda: list_outbound_only_hosts(members) == SITE_B, 6)
    assert not world.run_until(lambda: list_outbound_only_hosts(members) != SITE_B, 60)
    assert find_route_violations(world, members, 3) == []  # Less than one connection timeout.
    world.network.remove_rule(rule)
    assert world.run_until(lambda: not list_outbound_only_hosts(members), 100)


@pytest.mark.parametrize("allowed_host", ENTRY_HOSTS)
def test_one_allowed_entry_node_does_not_hide_a_firewall(world, members, allowed_host):
    blocked_hosts = [host for host in ENTRY_HOSTS if host != allowed_host]
    for site, other_site in ((SITE_A, SITE_B), (SITE_B, SITE_A)):
        world.network.add_conditions(NO_DIALS, blocked_hosts + other_site, site, one_way=True)
    for host in blocked_hosts:
        report_timeouts(members, host, SITE_A + SITE_B)
    world.run_for(10)
    assert list_outbound_only_hosts(members) == SITE_A + SITE_B
    assert find_route_violations(world, members, 10) == []


def test_backoff_of_udp_checks_does_not_delay_the_check_after_a_connection_timeout(world, members):
    world.network.cut_links("entry-1", [host for host in members if host != "entry-1"], tcp=False)
    world.run_for(200)
    assert not members["entry-1"].local_record.routes.accepts_datagrams
    world.network.add_conditions(NO_DIALS, "entry-2", "entry-1", one_way=True)
    assert find_route_violations(world, members, 30) == []


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="two nodes that accept connections use no relay")
def test_two_reachable_nodes_without_tcp_between_them_use_a_relay(world, members):
    world.network.add_conditions(NO_DIALS, SITE_A[0], SITE_B[0])
    violations = find_route_violations(world, members, 40)
    assert set(violations) <= {f"{SITE_A[0]} cannot send to {SITE_B[0]}", f"{SITE_B[0]} cannot send to {SITE_A[0]}"}
    with expect_symptom():
        assert violations == []

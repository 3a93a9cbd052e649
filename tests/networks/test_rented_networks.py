"""Each network serves prompts with no configuration, on the most direct routes that it has."""

import itertools

import pytest

from stagewire.membership import MembershipSettings
from stagewire.membership.records import Routes
from stagewire.membership.routing.link import IDLE_TIMEOUT_S
from stagewire.testing.simulation.links import LinkConditions
from tests.support.networks import (
    DISTANT_LINK,
    create_router,
    get_routes,
    get_stage_hosts,
    hide_hosts,
    record_false_deaths,
    sum_statistic,
)

STAGE_HOSTS = get_stage_hosts(3)


def map_ports(network, *, has_udp, router=None):
    for index, host in enumerate(STAGE_HOSTS):
        network.routers.add_host(router or create_router(), host, 31000 + index, has_udp=has_udp)


def share_private_network(network):
    router = create_router()
    for host in STAGE_HOSTS:
        network.routers.add_host(router, host)


# The set-up, whether the stages accept connections and datagrams, and whether their activations need a relay.
NETWORKS = {
    "mapped_ports": (lambda network: map_ports(network, has_udp=True), True, True, False),
    "mapped_tcp_port": (lambda network: map_ports(network, has_udp=False), True, False, False),
    "stages_without_udp": (lambda network: network.cut_links(STAGE_HOSTS, tcp=False), True, False, False),
    "no_udp_at_all": (lambda network: network.add_conditions(LinkConditions(blocks_udp=True)), True, False, False),
    "outbound_only": (lambda network: hide_hosts(network, STAGE_HOSTS), False, False, True),
    "private_network": (share_private_network, False, False, False),
    "router_with_hairpin": (
        lambda network: map_ports(network, has_udp=True, router=create_router(has_hairpin=True)),
        *(True, True, False),
    ),
    "router_without_hairpin": (
        lambda network: map_ports(network, has_udp=True, router=create_router()),
        *(True, True, False),
    ),
    "isolated_containers": (
        lambda network: map_ports(network, has_udp=True, router=create_router(is_isolating=True)),
        *(True, True, True),
    ),
}


def count_relayed_bytes(cluster):
    """Serve three requests, and return the payload bytes that the relays forwarded meanwhile."""
    start_bytes = sum_statistic(cluster.live_machines, "relay_forwarded_bytes_total")
    for entry in cluster.entries:
        cluster.submit_request(entry=entry)
    cluster.verify_completion(timeout_s=200)
    return sum_statistic(cluster.live_machines, "relay_forwarded_bytes_total") - start_bytes


@pytest.mark.parametrize("is_distant", [False, pytest.param(True, marks=pytest.mark.extended)])
@pytest.mark.parametrize("name", NETWORKS)
def test_network_serves_prompts(cluster, name, is_distant):
    set_up, accepts_connections, accepts_datagrams, is_relayed = NETWORKS[name]
    set_up(cluster.network)
    if is_distant:
        cluster.network.add_conditions(DISTANT_LINK, STAGE_HOSTS)
    deaths = record_false_deaths(cluster)
    cluster.start(placement="free")
    assert cluster.world.now < (20 if is_distant else 6)
    cluster.world.run_for(10)
    start_count = len(cluster.world.get_events("member_suspected"))
    assert (count_relayed_bytes(cluster) > 0) == is_relayed
    cluster.world.run_for(20)
    for routes in map(get_routes, cluster.stages):
        assert (routes.accepts_connections, routes.accepts_datagrams) == (accepts_connections, accepts_datagrams)
        assert accepts_datagrams or len(routes.relay_ids) == 2
    assert deaths == []
    assert len(cluster.world.get_events("member_suspected")) == start_count


@pytest.mark.parametrize("has_udp", [True, False])
def test_mapped_port_and_hidden_stages_share_a_router_without_hairpinning(cluster, has_udp):
    router = create_router()
    for host in STAGE_HOSTS:
        cluster.network.routers.add_host(router, host, 31000 if host == "stage-1" else None, has_udp=has_udp)
    deaths = record_false_deaths(cluster)
    cluster.start()
    assert cluster.world.now < 6
    cluster.world.run_for(40)
    assert count_relayed_bytes(cluster) == 0
    assert [get_routes(stage).accepts_connections for stage in cluster.stages] == [False, True, False]
    assert deaths == []


def test_stages_without_udp_rewire_after_their_ports_close(cluster):
    cluster.network.cut_links(STAGE_HOSTS, tcp=False)
    cluster.start()
    cluster.world.run_for(10)
    routers, translate_address = cluster.network.routers, cluster.network.routers.translate_address
    routers.translate_address = lambda address, host, is_datagram: (
        None if address.startswith("stage-") else translate_address(address, host, is_datagram)
    )
    cluster.wait_until(lambda: not any(get_routes(stage).accepts_connections for stage in cluster.stages))
    cluster.find_holder(0, 0).process.kill()
    cluster.start_stage(0, 0)
    cluster.world.run_for(1)
    cluster.wait_until(lambda: cluster.is_ready(1), timeout_s=10)
    assert count_relayed_bytes(cluster) > 0


def test_reachable_network_keeps_no_link(cluster):
    cluster.start()
    cluster.world.run_for(IDLE_TIMEOUT_S + 1)
    assert {get_routes(machine) for machine in cluster.machines} == {Routes()}
    assert sum_statistic(cluster.machines, "network_links_open") == 0
    assert sum_statistic(cluster.machines, "network_circuits_open") == 0


def test_hop_is_direct_if_either_end_can_dial(cluster):
    hide_hosts(cluster.network, ["stage-0", "stage-2"])
    cluster.start()
    cluster.world.run_for(2)
    middle_stage = cluster.find_holder(0, 1)
    assert sum_statistic([middle_stage], "network_circuits_open") > 0
    assert sum_statistic([middle_stage, *cluster.entries], "network_relayed_circuits_open") == 0
    count_relayed_bytes(cluster)


def test_single_seed_without_udp_admits_every_kind_of_node(cluster):
    cluster.seeds = ["entry-0:7000"]
    cluster.network.cut_links("entry-0", tcp=False)
    hide_hosts(cluster.network, ["stage-0", "entry-2"])
    deaths = record_false_deaths(cluster)
    cluster.start()
    count_relayed_bytes(cluster)
    cluster.world.run_for(60)
    assert [get_routes(each).accepts_datagrams for each in cluster.machines] == [False, True, False, False, True, True]
    assert deaths == []


def test_node_drops_its_relays_once_its_port_opens(cluster):
    rule = cluster.network.cut_links("stage-0", tcp=False)
    cluster.start()
    cluster.network.remove_rule(rule)
    cluster.wait_until(lambda: get_routes(cluster.stages[0]).accepts_datagrams, timeout_s=10)
    cluster.wait_until(lambda: sum_statistic(cluster.machines, "network_links_open") == 0, timeout_s=30)
    assert get_routes(cluster.stages[0]).relay_ids == ()


def test_running_node_stays_alive_when_its_datagrams_begin_to_be_dropped(cluster):
    cluster.start()
    cluster.world.run_for(30)
    deaths = record_false_deaths(cluster)
    cluster.network.cut_links("stage-1", tcp=False)
    cluster.world.run_for(30)
    assert [get_routes(stage).accepts_datagrams for stage in cluster.stages] == [True, False, True]
    assert deaths == []


def test_spare_whose_port_closes_later_still_takes_a_name(cluster):
    router = create_router()
    cluster.network.routers.add_host(router, "stage-3", 31000, has_udp=True)
    cluster.start(placement="free")
    spare = cluster.start_stage()
    cluster.world.run_for(10)
    routers, translate_address = cluster.network.routers, cluster.network.routers.translate_address
    routers.translate_address = lambda address, host, is_datagram: (
        translate_address(address, host, is_datagram) if is_datagram or address != spare.process.address else None
    )
    cluster.find_holder(0, 1).process.kill()
    cluster.world.run_for(5)
    cluster.wait_until(lambda: cluster.is_ready(1), timeout_s=30)
    assert cluster.find_holder(0, 1) is spare and not get_routes(spare).accepts_connections


def test_load_balancer_as_the_seed_gets_no_member_declared_dead(cluster):
    cluster.seeds, resolve_address = ["entry-0:7000"], cluster.network.resolve_address
    for _ in range(3):
        cluster.start_entry()
    backends = itertools.cycle(entry.process.address for entry in cluster.entries)
    cluster.network.resolve_address = lambda address, *arguments, **options: resolve_address(
        next(backends) if address == "192.0.2.250:7000" else address, *arguments, **options
    )
    cluster.seeds, deaths = ["192.0.2.250:7000"], record_false_deaths(cluster)
    hide_hosts(cluster.network, STAGE_HOSTS)
    cluster.start(entry_count=0)
    count_relayed_bytes(cluster)
    assert deaths == []


def test_private_address_is_given_up_once_a_member_outside_cannot_reach_it(cluster):
    private_router = create_router()
    for index, host in enumerate(["entry-0", "entry-1"]):
        cluster.network.routers.add_host(private_router, host, 31000 + index, has_udp=True)
    private_router.has_hairpin = True
    cluster.seeds = [f"{private_router.public_host}:{port}" for port in (31000, 31001)]
    cluster.network.routers.add_host(private_router, "stage-0")
    for host in STAGE_HOSTS[1:]:
        cluster.network.routers.add_host(create_router(), host, 31000, has_udp=True)
    cluster.start(entry_count=2)
    count_relayed_bytes(cluster)
    assert [get_routes(stage).accepts_connections for stage in cluster.stages] == [False, True, True]


def test_seed_that_is_dialed_at_another_address_checks_its_advertised_one(cluster):
    cluster.seeds, routers = ["forwarder:7000"], cluster.network.routers
    hide_hosts(cluster.network, ["stage-0"])
    translate_address = routers.translate_address
    routers.translate_address = lambda address, host, is_datagram: (
        "stage-0:7000"
        if address in cluster.seeds and not is_datagram
        else translate_address(address, host, is_datagram)
    )
    stage = cluster.start_stage()
    cluster.world.run_for(1)
    cluster.start_entry()
    cluster.wait_until(lambda: get_routes(stage).relay_ids, timeout_s=5)
    assert not get_routes(stage).accepts_connections


def test_unreachable_private_address_of_a_relay_delays_no_link_to_it(cluster):
    """Entry nodes behind one-to-one NAT advertise a private address too, which the other nodes try in vain."""
    routers = [create_router() for _ in range(3)]
    for index, router in enumerate(routers):
        cluster.network.routers.add_host(router, f"unused-{index}")
        cluster.network.routers.add_host(router, f"entry-{index}", 7000, has_udp=True)
    cluster.seeds = [f"{router.public_host}:7000" for router in routers]
    for host in STAGE_HOSTS:
        cluster.network.routers.add_host(create_router(), host, 31000, has_udp=True)
    cluster.membership_settings, entry_settings = MembershipSettings(is_relay=False), cluster.membership_settings
    for stage_index in range(3):
        cluster.start_stage(stage_index, 0)
    cluster.membership_settings = entry_settings
    cluster.start(pipeline_count=0)
    hide_hosts(cluster.network, ["stage-3"])
    spare = cluster.start_stage()
    cluster.wait_until(lambda: len(get_routes(spare).relay_ids) == 2, timeout_s=4)
    cluster.world.run_for(1)
    for machine in cluster.machines:
        relay_ids = set(get_routes(spare).relay_ids) - {machine.node_id}
        assert all(map(machine.node.membership.router.links.get_link, relay_ids))


def test_nodes_of_one_private_network_do_not_vouch_for_each_other_while_cut_off(cluster):
    share_private_network(cluster.network)
    cluster.start()
    cluster.network.partition(STAGE_HOSTS, [entry.host for entry in cluster.entries])
    cluster.world.run_for(90)
    assert not any(get_routes(stage).accepts_connections for stage in cluster.stages)
    cluster.network.heal()
    cluster.wait_until(lambda: cluster.is_ready(1), timeout_s=20)

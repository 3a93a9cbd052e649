"""Routes follow each pair of nodes and each direction, and a slow network is not taken for a filtered one."""

from random import Random

import pytest

from stagewire.membership import Membership
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.route_checks import find_route_violations
from stagewire.testing.simulation.world import World
from stagewire.transport.interface import CloseReason
from tests.networks.test_circuits import RelayedPair
from tests.support.networks import DISTANT_LINK, create_router, get_stage_hosts, hide_hosts

ENTRY_HOSTS = ["entry-0", "entry-1", "entry-2"]
NO_DIALS = LinkConditions(blocks_dials=True)


def list_seeds(count):
    return [1, *(pytest.param(seed, marks=[pytest.mark.extended, pytest.mark.simulations]) for seed in range(2, count))]


@pytest.fixture(params=list_seeds(6))
def world(request):
    with World(request.param) as world:
        yield world


def start_members(world, hosts, seeds=("entry-0:7000", "entry-1:7000", "entry-2:7000")):
    members = {}
    for host in hosts:
        process = world.start_process(host)
        members[host] = process.run(Membership, process.environment, role=host.partition("-")[0], seeds=seeds)
        process.run(members[host].start)
    return members


def count_links(members):
    return sum(member.get_statistics()["network_links_open"] for member in members.values())


def add_random_filter(network, random, hosts, is_permanent):
    """A permanent filter leaves each pair of nodes a direction in which it can dial, or a relay."""
    stage_hosts = [host for host in hosts if host.startswith("stage")]
    side = random.sample(hosts, random.randrange(1, len(hosts) // 2 + 1))
    others = [host for host in hosts if host not in side]
    match random.randrange(5 if is_permanent else 8):
        case 0 | 1:
            return network.cut_links(side, others, tcp=False, one_way=random.random() < 0.5)
        case 2:
            return network.add_conditions(NO_DIALS, None, "stage-0", one_way=True)
        case 3:
            conditions = LinkConditions(payload_bytes_per_s=5e6 / 8)
            return network.add_conditions(conditions, random.sample(stage_hosts, 3), one_way=True)
        case 4:
            return network.add_conditions(NO_DIALS, "entry-2", "entry-1", one_way=True)
        case 5:
            return network.add_conditions(NO_DIALS, side, random.choice([None, others]), one_way=random.random() < 0.5)
        case 6:
            return network.add_conditions(LinkConditions(blocks_payloads=True), side)
    return network.cut_links(side, others, udp=random.random() < 0.5)


@pytest.mark.parametrize("seed", list_seeds(60))
def test_cluster_converges_once_its_network_stops_changing(seed):
    with World(seed) as world:
        random, network, hosts = Random(seed), world.network, [*ENTRY_HOSTS, *get_stage_hosts(6)]
        shared_router = create_router()
        for index, host in enumerate(get_stage_hosts(5, start=1)):
            match random.randrange(4):
                case 0:
                    hide_hosts(network, [host])
                case 1:
                    network.routers.add_host(shared_router, host, 31000 + index, has_udp=True)
        if random.random() < 0.3:
            network.add_conditions(DISTANT_LINK, get_stage_hosts(6), ENTRY_HOSTS)
        members = start_members(world, hosts)
        for is_permanent in random.choices([True, False], k=6):
            world.run_for(random.uniform(0, 20))
            rule = add_random_filter(network, random, hosts, is_permanent)
            if not is_permanent:
                world.run_for(random.uniform(3, 40))
                network.remove_rule(rule)
        world.run_for(45)
        assert find_route_violations(world, members, 30) == []


@pytest.mark.extended
@pytest.mark.simulations
@pytest.mark.parametrize("delay_s", [0.001, 0.15])
def test_large_sites_without_udp_between_them_stop_suspecting_each_other(delay_s):
    with World(1) as world:
        sites = [*ENTRY_HOSTS, *get_stage_hosts(47)], get_stage_hosts(50, start=47)
        world.network.add_conditions(LinkConditions(delay_s=delay_s), *sites)
        members = start_members(world, sites[0] + sites[1])
        world.run_for(30)
        world.network.cut_links(*sites, tcp=False)
        world.run_for(30)
        suspicion_count = len(world.get_events("member_suspected"))
        world.run_for(60)
        assert world.get_events("member_dead") == []
        assert len(world.get_events("member_suspected")) == suspicion_count
        assert count_links(members) / len(members) < 30


def test_separated_sites_merge_over_tcp_and_return_to_udp(world):
    stage_hosts = get_stage_hosts(3)
    members = start_members(world, ENTRY_HOSTS + stage_hosts)
    world.run_for(5)
    rules = (
        world.network.cut_links(ENTRY_HOSTS, stage_hosts),
        world.network.cut_links(ENTRY_HOSTS, stage_hosts, tcp=False),
    )
    world.run_for(40)
    world.network.remove_rule(rules[0])
    world.run_for(20)
    assert find_route_violations(world, members, 10) == []
    assert world.get_events("datagrams_blocked")
    world.network.remove_rule(rules[1])
    assert world.run_until(lambda: count_links(members) == 0, 90)


def test_peer_that_cannot_dial_uses_a_link_and_changes_no_route_of_others(world):
    members = start_members(world, [*ENTRY_HOSTS, "stage-0"])
    world.run_for(20)
    world.network.add_conditions(NO_DIALS, "stage-0", one_way=True)
    assert find_route_violations(world, members, 20) == []
    assert world.get_events("advertise_unreachable") == []


def test_nodes_accept_connections_again_after_all_have_given_them_up(world):
    router = create_router()
    for host in ENTRY_HOSTS:
        world.network.routers.add_host(router, host)
    members = start_members(world, ENTRY_HOSTS, list(router.private_addresses))
    world.run_for(20)
    for member in members.values():  # Links that outlast the fault, as those to relays do.
        for peer in member.get_members():
            member.router.links.dial_peer(peer.node_id, [peer.address], 1)
    world.run_for(1)
    rule = world.network.add_conditions(NO_DIALS)
    for member in members.values():
        for peer in member.get_members():
            member.report_connection_failure(peer.node_id, CloseReason.TIMEOUT)
    world.run_for(12)
    assert not any(member.local_record.routes.accepts_connections for member in members.values())
    world.network.remove_rule(rule)
    world.run_for(45)
    assert all(member.local_record.routes.accepts_connections for member in members.values())


@pytest.mark.parametrize(
    "conditions", [LinkConditions(delay_s=1.1, jitter_s=0.4), LinkConditions(0.2, 0.4, 0.2)], ids=["queue", "loss"]
)
def test_congestion_is_not_taken_for_a_closed_port(world, conditions):
    stage_hosts = get_stage_hosts(4)
    members = start_members(world, ENTRY_HOSTS + stage_hosts)
    world.run_for(20)
    pairs = [(members[host], members[entry_host]) for host in stage_hosts for entry_host in ENTRY_HOSTS]
    for stage, entry in pairs:
        stage.router.links.dial_peer(entry.environment.node_id, [entry.local_record.address], 1)
    world.run_for(1)
    world.network.add_conditions(conditions, stage_hosts)
    for _ in range(6):
        for stage, entry in pairs:
            entry.report_connection_failure(stage.environment.node_id, CloseReason.TIMEOUT)
        world.run_for(8)
    assert world.get_events("advertise_unreachable") == []


def test_mapped_port_is_not_judged_by_a_seed_behind_the_same_router(world):
    router, hosts = create_router(), [*ENTRY_HOSTS, "stage-0"]
    for index, host in enumerate(hosts):
        world.network.routers.add_host(router, host, 31000 + index, has_udp=True)
    members = start_members(world, hosts, list(router.private_addresses)[:3])
    world.run_for(10)
    assert find_route_violations(world, members, 5) == []
    assert world.get_events("advertise_unreachable") == []


@pytest.mark.parametrize("circuit_count", [1, 24])
def test_circuits_resend_little_on_a_slow_uplink(world, circuit_count):
    pair, byte_count = RelayedPair(world), 12 * 2**20
    connections = [pair.connect()[0] for _ in range(circuit_count)]
    world.run_for(1)
    world.network.add_conditions(LinkConditions(payload_bytes_per_s=5e6 / 8), "sender", one_way=True)
    for connection in connections:
        connection.send_frame(b"", bytes(byte_count // circuit_count))
    assert world.run_until(lambda: all(each.frames for each in pair.recorders), 1.2 * byte_count / (5e6 / 8))
    assert pair.processes["sender"].endpoint.sent_stream_bytes < 1.3 * byte_count


def test_closed_connection_causes_no_resend_on_the_others(world):
    pair, byte_count = RelayedPair(world), 2**20
    connections = [pair.connect()[0] for _ in range(8)]
    for payload in (bytes(5000), bytes(byte_count)):  # The first opens a connection for each circuit.
        world.run_for(2)
        for connection in connections:
            connection.send_frame(b"", payload)
    link = pair.members["sender"].router.links.get_link(connections[0].stream.hop_id)
    start_bytes = pair.processes["sender"].endpoint.sent_stream_bytes
    link.bulk.established[-1].reset()
    assert world.run_until(lambda: all(len(each.frames) == 2 for each in pair.recorders), 1)
    assert byte_count < pair.processes["sender"].endpoint.sent_stream_bytes - start_bytes < 2 * byte_count


def test_full_window_moves_to_the_other_relay_within_a_few_round_trips(world):
    pair = RelayedPair(world)
    world.network.add_conditions(LinkConditions(delay_s=0.075), ["sender", "receiver"])
    connection, _ = pair.connect()
    world.run_for(5)
    (relay_host,) = (host for host, each in pair.processes.items() if each.node_id == connection.stream.hop_id)
    world.network.cut_links(relay_host, "receiver")
    connection.send_frame(b"", bytes(8 * 10**6))
    assert world.run_until(lambda: pair.recorders[0].frames, 3)


def test_node_returns_to_a_relay_that_passes_large_packets_again(world):
    hide_hosts(world.network, ["stage-0"])
    members = start_members(world, [*ENTRY_HOSTS, "relay-0", "stage-0"])
    relay_id, stage = members["relay-0"].environment.node_id, members["stage-0"]
    assert world.run_until(lambda: relay_id in stage.local_record.routes.relay_ids, 10)
    rule = world.network.add_conditions(LinkConditions(blocks_payloads=True), "relay-0", "stage-0", one_way=True)
    assert world.run_until(lambda: relay_id not in stage.local_record.routes.relay_ids, 25)
    assert not world.run_until(lambda: relay_id in stage.local_record.routes.relay_ids, 40)
    world.network.remove_rule(rule)
    assert world.run_until(lambda: relay_id in stage.local_record.routes.relay_ids, 20)


def test_restarted_stage_is_found_if_only_stages_accept_connections(world):
    hide_hosts(world.network, ["entry-0"])
    seeds, seed_process = ["stage-0:7000"], world.start_process("stage-0")
    seed_process.run(seed_process.run(Membership, seed_process.environment, role="stage", seeds=seeds).start)
    entry = start_members(world, ["entry-0"], seeds)["entry-0"]
    process = world.start_process("stage-1")
    process.run(process.run(Membership, process.environment, role="stage", seeds=seeds).start)
    for each in (seed_process, process):
        world.run_for(10)
        each.kill()
    world.run_for(20)
    stage = start_members(world, ["stage-1"], seeds)["stage-1"]
    assert world.run_until(lambda: stage.has_peers and entry.has_peers, 10)

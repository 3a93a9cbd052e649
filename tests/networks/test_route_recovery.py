"""Running nodes keep reaching each other while some route between them works."""

import pytest
from msgspec.structs import replace

from stagewire.model.interface import SamplingParams
from stagewire.node.relay_node import RelayNode
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.support.networks import (
    create_router,
    get_routes,
    get_stage_hosts,
    hide_hosts,
    record_false_deaths,
    start_relay,
)

pytestmark = [pytest.mark.extended, pytest.mark.simulations]

ENTRY_HOSTS = ["entry-0", "entry-1", "entry-2"]
STAGE_HOSTS = get_stage_hosts(3)


def create_cluster(config=SMALL_CONFIG):
    cluster = SimulatedCluster(1, config)
    cluster.seeds = [f"{host}:7000" for host in ENTRY_HOSTS]
    return cluster


def verify_prompt(cluster, prompt_ids=None):
    client = cluster.submit_request(prompt_ids, SamplingParams(max_tokens=8, ignore_eos=True))
    cluster.world.run_until(lambda: client.is_finished, 100)
    assert not cluster.find_actor_failures()
    assert (client.is_finished, client.stream.error_code) == (True, client.expected_error_code)
    cluster.verify_completion()


@pytest.mark.parametrize("is_blocked_at_start", [True, False])
def test_sites_stay_connected_without_udp_between_them(is_blocked_at_start):
    with create_cluster() as cluster:
        deaths = record_false_deaths(cluster)
        if not is_blocked_at_start:
            cluster.start().world.run_for(10)
        cluster.network.cut_links(ENTRY_HOSTS, STAGE_HOSTS, tcp=False)
        if is_blocked_at_start:
            cluster.start()
        cluster.world.run_for(120)
        assert deaths == []
        verify_prompt(cluster)


def test_stage_without_outbound_udp_stays_alive():
    with create_cluster() as cluster:
        cluster.start()
        cluster.network.cut_links("stage-3", one_way=True, tcp=False)
        deaths = record_false_deaths(cluster)
        cluster.start_stage()
        cluster.world.run_for(60)
        assert deaths == []
        cluster.find_holder(0, 1).process.kill()
        verify_prompt(cluster)


def test_entry_nodes_are_reachable_after_one_router_dropped_new_connections():
    with create_cluster() as cluster:
        hide_hosts(cluster.network, STAGE_HOSTS)
        spare_hosts, router = get_stage_hosts(2, start=3), create_router()
        for host in spare_hosts:
            cluster.network.routers.add_host(router, host)
        cluster.start(spare_count=2, placement="free").world.run_for(20)
        resolve_address = cluster.network.resolve_address
        cluster.network.resolve_address = lambda address, host, is_datagram=False: (
            None if host in spare_hosts and not is_datagram else resolve_address(address, host, is_datagram)
        )
        cluster.find_holder(0, 0).process.kill()
        for entry in cluster.entries * 2:
            cluster.submit_request(entry=entry, sampling=SamplingParams(max_tokens=8, ignore_eos=True))
            cluster.world.run_for(4)
        cluster.network.resolve_address = resolve_address
        cluster.world.run_for(90)
        assert [get_routes(entry).accepts_connections for entry in cluster.entries] == [True] * 3


def test_spare_behind_a_router_without_hairpinning_serves_after_a_rolling_restart():
    with create_cluster() as cluster:
        router = create_router()
        for index, host in enumerate(ENTRY_HOSTS + get_stage_hosts(4)):
            cluster.network.routers.add_host(router, host, 31000 + index, has_udp=True)
        cluster.seeds = list(router.private_addresses)[:3]
        cluster.start(spare_count=1, placement="free").world.run_for(10)
        for entry in cluster.entries:
            entry.drain()
            cluster.wait_until(lambda entry=entry: entry.has_drained)
            cluster.start_entry(entry.disk, host=entry.host)
            cluster.wait_until(lambda: cluster.is_ready(1))
            cluster.world.run_for(10)
        cluster.find_holder(0, 1).process.kill()
        cluster.world.run_for(10)
        verify_prompt(cluster)


def test_relayed_stages_serve_a_short_prompt_over_slow_uplinks():
    """Each hop carries 5 MB, which takes 10 s at 4 Mbit/s."""
    config = replace(SMALL_CONFIG, model=replace(SMALL_CONFIG.model, activation_bytes=2**16))
    with create_cluster(config) as cluster:
        hide_hosts(cluster.network, STAGE_HOSTS)
        cluster.network.add_conditions(LinkConditions(payload_bytes_per_s=4e6 / 8), STAGE_HOSTS, one_way=True)
        cluster.start().world.run_for(15)
        verify_prompt(cluster, range(75))


def test_relays_rejoin_after_a_restart_although_the_seed_relays_were_replaced():
    def start_learning_relay(host, learned_seeds=()):
        process = cluster.world.start_process(host)
        node = process.run(RelayNode, process.environment, seeds=cluster.seeds)
        node.membership.discovery.add_learned_seeds(learned_seeds)  # The content of the seed file.
        process.spawn(node.start())
        return process, node

    with create_cluster() as cluster:
        cluster.seeds = ["seed-0:7000", "seed-1:7000"]
        hide_hosts(cluster.network, ENTRY_HOSTS + STAGE_HOSTS)
        seed_relays = [start_relay(cluster, f"seed-{index}") for index in range(2)]
        cluster.start()
        relays = [start_learning_relay(f"relay-{index}") for index in range(2)]
        for process, _ in seed_relays:
            cluster.world.run_for(10)
            process.kill()
        cluster.world.run_for(10)
        assert cluster.is_ready(1)
        for process, node in relays:
            learned_seeds = node.membership.discovery.list_learned_seeds()
            process.kill()
            start_learning_relay(process.host, learned_seeds)
            cluster.world.run_for(20)
        cluster.world.run_for(25)
        verify_prompt(cluster)


def test_stages_leave_relays_that_pass_only_small_packets():
    with create_cluster() as cluster:
        hide_hosts(cluster.network, STAGE_HOSTS)
        relay_hosts = [start_relay(cluster, f"relay-{index}")[0].host for index in range(2)]
        cluster.start().world.run_for(40)  # The paths by which the stages joined expire after 30 s.
        cluster.submit_request()
        cluster.verify_completion()
        cluster.network.add_conditions(LinkConditions(blocks_payloads=True), relay_hosts)
        cluster.world.run_for(30)
        verify_prompt(cluster)

import pytest

from stagewire.membership.settings import PLAIN_SWIM_SETTINGS
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.world import World
from stagewire.transport.interface import CloseReason
from tests.support.membership import RELAY_LINK, MembershipCluster, get_host, get_hosts, starve_process


@pytest.mark.parametrize("node_count", [2, 3, 4, 11, 32])
def test_a_crash_is_declared_within_10_s(world, cluster, node_count):
    crashed_node = cluster.start_nodes(node_count)[-1]
    crashed_node.process.kill(silent=True)
    cluster.wait_until(lambda: cluster.is_declared_dead([crashed_node]), 10)
    for event in ("member_suspected", "member_dead"):
        assert {record["member_id"] for record in world.get_events(event)} == {crashed_node.node_id}


@pytest.mark.parametrize(("silent", "timeout_s"), [(False, 3.5), (True, 4)])
def test_a_member_whose_port_is_not_open_is_declared_within_seconds(cluster, silent, timeout_s):
    crashed_node = cluster.start_nodes(11)[-1]
    crashed_node.process.kill(silent=silent)
    cluster.wait_until(lambda: cluster.is_declared_dead([crashed_node]), timeout_s)


def test_a_refused_connection_hastens_a_death(cluster):
    observer, *_, crashed_node = cluster.start_nodes(11)
    crashed_node.process.kill()
    observer.process.run(observer.membership.report_connection_failure, crashed_node.node_id, CloseReason.RESET)
    cluster.wait_until(lambda: cluster.is_declared_dead([crashed_node]), 1.7)


def test_a_member_that_refuses_connections_but_answers_pings_is_not_suspected(world, cluster):
    *observers, node = cluster.start_nodes(6)
    for _ in range(100):
        for observer in observers:
            observer.process.run(observer.membership.report_connection_failure, node.node_id, CloseReason.REFUSED)
        world.run_for(0.05)
    assert not world.get_events("member_suspected")


def test_a_frozen_member_that_the_reporters_cannot_reach_keeps_the_long_timeout_elsewhere(world, cluster):
    frozen, observer, *reporters = cluster.start_nodes(12)
    world.network.cut_links(frozen.process.host, get_hosts(reporters))
    world.run_for(5)
    deaths = cluster.record_deaths([observer])
    frozen.process.pause()
    world.run_for(3)
    frozen.process.resume()
    world.run_for(5)
    assert not deaths


@pytest.mark.parametrize("node_count", [60, pytest.param(480, marks=pytest.mark.extended)])
@pytest.mark.parametrize("lost_share", [0.1, 1 / 3])
def test_the_survivors_of_a_mass_loss_declare_it_within_5_s(node_count, lost_share):
    with World(1) as world:
        cluster = MembershipCluster(world)
        nodes = cluster.preload_nodes(node_count)
        lost, survivors = nodes[-round(node_count * lost_share) :], nodes[: -round(node_count * lost_share)]
        deaths = cluster.record_deaths(survivors)
        world.network.partition(get_hosts(lost), get_hosts(survivors))
        cluster.wait_until(lambda: cluster.is_declared_dead(lost, survivors), 5)
        assert len(deaths) == len(lost)


@pytest.mark.parametrize("suspicion_age_s", [0.5, 2.5, 3.5, 4.5])
def test_a_node_that_joins_during_a_suspicion_learns_the_death_with_its_peers(world, cluster, suspicion_age_s):
    *peers, crashed_node = cluster.start_nodes(11)
    crashed_node.process.pause()  # The suspicion of a frozen member lasts 5 s.
    cluster.wait_until(lambda: world.get_events("member_suspected"), 5)
    world.run_for(suspicion_age_s)
    joiner = cluster.start_node(11)
    cluster.wait_until(lambda: cluster.is_declared_dead([crashed_node], peers), 10)
    cluster.wait_until(lambda: cluster.is_declared_dead([crashed_node], [joiner]), 1)


@pytest.mark.parametrize("silent", [False, True])
@pytest.mark.parametrize("join_delay_s", [0.3, 0.9, 1.2, 1.7, 2.3])
def test_a_node_that_joins_during_a_fast_detection_learns_the_death_soon(world, cluster, silent, join_delay_s):
    observer, *_, crashed_node = cluster.start_nodes(11)
    crashed_node.process.kill(silent=silent)
    observer.process.run(observer.membership.probe_member, crashed_node.node_id)
    world.run_for(join_delay_s)
    cluster.start_node(11)
    cluster.wait_until(lambda: cluster.is_declared_dead([crashed_node]), 4 - join_delay_s)


@pytest.mark.parametrize("join_delay_s", [1.3, 1.5, 1.7, 1.8, 1.85, 1.9, 1.95])
def test_a_node_that_joins_just_before_a_suspicion_learns_the_death_with_its_peers(world, cluster, join_delay_s):
    *peers, crashed_node = cluster.preload_nodes(27)
    crashed_node.process.pause()
    for peer in peers[1:4]:  # All confirmations arrive with the first report.
        peer.process.run(peer.membership.report_connection_failure, crashed_node.node_id, CloseReason.RESET)
    world.run_for(join_delay_s)  # The probe fails after 2 s.
    world.network.add_conditions(LinkConditions(delay_s=0.02), get_host(27))
    joiner = cluster.start_node(27)
    cluster.wait_until(lambda: cluster.is_declared_dead([crashed_node], peers), 10)
    cluster.wait_until(lambda: cluster.is_declared_dead([crashed_node], [joiner]), 1)


def test_a_node_that_missed_every_status_change_applies_the_minimum_timeout_to_a_reported_death(world, cluster):
    *peers, observer, crashed_node = cluster.start_nodes(8)
    observer.membership._merger.merge_status_change = lambda change: None
    crashed_node.process.kill()
    cluster.wait_until(lambda: cluster.is_declared_dead([crashed_node], peers), 10)
    observer.process.run(observer.membership.merge_records, [peers[0].membership.get_member(crashed_node.node_id)])
    assert cluster.wait_until(lambda: cluster.is_declared_dead([crashed_node]), 5.5) >= 4.5


def test_a_tenth_of_the_nodes_is_declared_within_12_s(world, cluster):
    crashed_nodes = cluster.preload_nodes(80)[::10]
    for crashed_node in crashed_nodes:
        crashed_node.process.kill(silent=True)
    cluster.wait_until(lambda: cluster.is_declared_dead(crashed_nodes), 12)
    assert {event["member_id"] for event in world.get_events("member_dead")} == {node.node_id for node in crashed_nodes}


def test_a_crash_is_declared_although_the_wall_clocks_disagree(world, cluster):
    nodes = cluster.preload_nodes(32)
    for node in nodes:
        node.process.clock.unix_offset_s = world.random.uniform(-3600, 3600)
    nodes[5].process.kill(silent=True)
    cluster.wait_until(lambda: cluster.is_declared_dead([nodes[5]]), 20)


def test_connection_failures_start_one_probe_at_once_and_prove_nothing(world, cluster):
    observer, peer, *_ = cluster.preload_nodes(32)
    start_count = observer.get_statistic("sent_datagrams_total")
    for _ in range(100):
        observer.process.run(observer.membership.report_connection_failure, peer.node_id, CloseReason.RESET)
    assert observer.get_statistic("sent_datagrams_total") <= start_count + 1
    world.run_for(0.01)
    assert observer.membership.get_round_trip_s(peer.node_id) is not None
    world.run_for(10)
    assert not world.get_events("member_suspected")


def test_a_wrong_recipient_proves_a_death_to_every_node(cluster):
    observer, crashed_node, *_ = cluster.preload_nodes(16)
    crashed_node.process.kill()
    observer.process.run(
        observer.membership.report_connection_failure, crashed_node.node_id, CloseReason.WRONG_RECIPIENT
    )
    cluster.wait_until(lambda: cluster.is_declared_dead([crashed_node]), 0.5)


@pytest.mark.parametrize("node_count", [2, 16])
def test_pauses_of_3_s_cause_no_death(world, cluster, node_count):
    nodes = cluster.start_nodes(node_count)
    deaths = cluster.record_deaths(nodes)
    for _ in range(10):
        node = world.random.choice(nodes)
        node.process.pause()
        world.run_for(3)
        node.process.resume()
        world.run_for(world.random.uniform(0.1, 3))
    cluster.wait_until_converged(2)
    assert not deaths


def test_a_starved_member_survives_a_stall_of_12_s_until_it_has_recovered(world, cluster):
    starved, *_ = nodes = cluster.start_nodes(8)
    deaths = cluster.record_deaths(nodes)
    for stall_s in (2.5, 2.5, 12):
        starved.process.pause()
        world.run_for(stall_s)
        starved.process.resume()
        world.run_for(0.05)
    world.run_for(35)
    assert not deaths
    assert [node.membership.get_member(starved.node_id).stall_s for node in nodes] == [0] * len(nodes)


def test_a_node_refutes_its_death_after_a_long_pause_and_suspects_no_other(world, cluster):
    paused, *others = cluster.preload_nodes(12)
    claims = paused.membership.local_record.claims
    paused.process.pause()
    world.run_for(30)
    assert cluster.is_declared_dead([paused], others)
    paused.process.resume()
    cluster.wait_until_converged(2)
    world.run_for(30)
    assert others[0].membership.get_member(paused.node_id).claims == claims
    assert not world.get_events("member_suspected", node_id=paused.node_id)


def test_a_pause_of_every_node_causes_no_suspicion(world, cluster):
    nodes = cluster.preload_nodes(16)
    world.network.add_conditions(RELAY_LINK)
    world.run_for(5)
    for node in nodes:
        node.process.pause()
    world.run_for(30)
    for node in nodes:
        node.process.resume()
    world.run_for(30)
    assert not world.get_events("member_suspected")


def test_indirect_probes_bridge_a_cut_link(world, cluster):
    first, second, *_ = cluster.start_nodes(4)
    world.network.cut_links(first.process.host, second.process.host)
    world.run_for(120)
    assert not world.get_events("member_suspected")


@pytest.mark.extended
@pytest.mark.parametrize(("settings", "expects_deaths"), [(None, False), (PLAIN_SWIM_SETTINGS, True)])
def test_relay_links_and_cpu_starvation_cause_false_deaths_only_in_plain_swim(world, settings, expects_deaths):
    cluster = MembershipCluster(world, settings=settings)
    nodes = cluster.preload_nodes(32)
    deaths = cluster.record_deaths(nodes)
    world.network.add_conditions(RELAY_LINK, get_hosts(nodes[:8]))
    for node in nodes[4:12]:
        starve_process(world, node.process, mean_stall_s=1.0, max_stall_s=4.0)
    assert world.run_until(lambda: deaths, 600, interval_s=1) == expects_deaths


def test_delayed_first_packets_cause_no_death_and_little_traffic(world, cluster):
    nodes = cluster.preload_nodes(100)
    cluster.delay_idle_paths(mean_delay_s=1.0)
    start_bytes = nodes[0].process.endpoint.sent_bytes
    world.run_for(40)
    assert not world.get_events("member_dead")
    assert (nodes[0].process.endpoint.sent_bytes - start_bytes) / 40 < 2500

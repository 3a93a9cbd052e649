"""A relay's failure costs a short pause. A node's failure behind a relay is still detected."""

import itertools

import pytest

from stagewire.membership import MemberStatus
from stagewire.model.interface import SamplingParams
from stagewire.node.control import DrainFinished, StartDrain, call_node
from stagewire.testing.simulation.links import LinkConditions
from tests.support.networks import get_routes, get_stage_hosts, hide_hosts, record_false_deaths, start_relay

ROUND_TRIP_S = 0.3
FAULTS = {
    "kill": lambda cluster, process: process.kill(),
    "silent_loss": lambda cluster, process: process.kill(silent=True),
    "pause": lambda cluster, process: process.pause(),
    "cut_from_one_stage": lambda cluster, process: cluster.network.cut_links(process.host, "stage-1"),
}


@pytest.fixture
def relays(cluster):
    """Every stage is outbound only and distant. Return the two relay nodes that they use, the busier one first."""
    hide_hosts(cluster.network, get_stage_hosts(4))
    cluster.network.add_conditions(LinkConditions(delay_s=ROUND_TRIP_S / 2), get_stage_hosts(4))
    relays = [start_relay(cluster, f"relay-{index}") for index in range(2)]
    cluster.start()
    cluster.world.run_for(20)
    assert {get_routes(stage).relay_ids for stage in cluster.stages} == {tuple(sorted(p.node_id for p, _ in relays))}
    relays.sort(key=lambda relay: -relay[1].get_statistics()["relay_forwarded_bytes_total"])
    return [process for process, _ in relays]


def start_stream(cluster, token_count=30):
    """Return the arrival times of a running stream's tokens."""
    times, client = [], cluster.submit_request(sampling=SamplingParams(max_tokens=token_count, ignore_eos=True))
    client.handle_tokens = lambda client: times.append(cluster.world.now)
    cluster.wait_until(lambda: len(times) >= 5)
    cluster.world.run_for(cluster.world.random.random())
    return times


@pytest.mark.parametrize("fault", FAULTS)
def test_losing_a_relay_pauses_a_stream_briefly_and_harms_no_node(cluster, relays, fault):
    times, events = start_stream(cluster), cluster.world.events
    start_index = len(events)
    FAULTS[fault](cluster, relays[0])
    cluster.verify_completion()
    gaps = sorted(later - earlier for earlier, later in itertools.pairwise(times))
    assert gaps[-1] - gaps[len(gaps) // 2] <= 1 + 2 * ROUND_TRIP_S
    cluster.world.run_for(20)
    assert {event["member_id"] for event in events[start_index:] if "member_id" in event} <= {relays[0].node_id}
    assert not [event for event in events[start_index:] if event["event"] == "epoch_started"]
    if fault != "cut_from_one_stage":
        for routes in map(get_routes, cluster.stages):
            assert len(routes.relay_ids) == 2 and relays[0].node_id not in routes.relay_ids


@pytest.mark.extended
@pytest.mark.parametrize("fault", ["kill", "silent_loss", "pause"])
def test_losing_both_relays_causes_no_false_death(cluster, relays, fault):
    deaths = record_false_deaths(cluster)
    start_stream(cluster)
    for relay in relays:
        FAULTS[fault](cluster, relay)
    cluster.verify_completion()
    cluster.world.run_for(20)
    assert deaths == []


@pytest.mark.parametrize(("fault", "timeout_s"), [("kill", 6), ("silent_loss", 20), ("pause", 20)])
def test_stage_behind_relays_is_declared_dead_and_replaced(cluster, relays, fault, timeout_s):
    cluster.start_stage()
    start_stream(cluster)
    stage = cluster.find_holder(0, 1)
    FAULTS[fault](cluster, stage.process)
    memberships = [entry.node.membership for entry in cluster.entries]
    cluster.wait_until(
        lambda: all(each.get_member(stage.node_id).status is MemberStatus.DEAD for each in memberships), timeout_s
    )
    cluster.verify_completion()


@pytest.mark.extended
def test_stages_return_after_a_long_partition(cluster, relays):
    cluster.network.cut_links(get_stage_hosts(3))
    cluster.world.run_for(90)
    assert [stage.node.check_health() for stage in cluster.stages] == ["not_joined"] * 3
    cluster.network.heal()
    cluster.wait_until(lambda: cluster.is_ready(1), timeout_s=20)
    start_stream(cluster)
    cluster.verify_completion()


def test_seed_forwards_a_drain_to_a_stage_without_an_inbound_port(cluster, relays):
    spare = cluster.start_stage()
    cluster.world.run_for(10)
    spare.process.spawn(drain_on_request(spare))
    operator = cluster.world.start_process("operator")
    call = call_node(operator.environment.network, cluster.seeds[0], None, StartDrain(spare.node_id), 10)
    assert operator.run_until_complete(call).message == DrainFinished(spare.node_id)


async def drain_on_request(machine):
    await machine.node.control.drain_requested.wait()
    machine.drain()

import pytest
from hypothesis import given
from hypothesis import strategies as st

from stagewire.actor import ActorAddress
from stagewire.membership import Claim, MemberRecord, MemberStatus
from stagewire.testing.simulation.world import World
from tests.support.actors import ActorNode, start_connected_nodes

NAME = "service"


@pytest.fixture
def world():
    with World(seed=2) as world:
        yield world


def claim_name(node):
    return node.run(node.registry.claim_name, NAME, "actor")


def wait_for_holder(world, nodes, holder, timeout_s=40):
    expected = holder and ActorAddress(holder.node_id, "actor")
    assert world.run_until(lambda: all(node.registry.resolve_name(NAME) == expected for node in nodes), timeout_s)


def test_claim_and_withdrawal_reach_every_node(world):
    a, b, c = nodes = start_connected_nodes(world, "abc")
    changes = []
    c.registry.subscribe(changes.append)
    waiter = b.process.spawn(b.registry.wait_for_name(NAME))
    assert claim_name(a)
    wait_for_holder(world, nodes, a)
    a.run(a.registry.record_commit, NAME, 5)
    world.run_for(2)
    assert c.registry.get_names() == {NAME: waiter.result()}
    assert not claim_name(b)
    a.run(a.registry.withdraw_claim, NAME)
    wait_for_holder(world, nodes, None)
    assert changes == [NAME, NAME]
    assert claim_name(b)
    assert b.registry.get_local_claims() == (Claim(NAME, "actor", generation=2, epoch=5),)


def test_no_claim_before_the_first_sync(world):
    node = ActorNode(world, "b")
    assert not claim_name(node)
    world.run_for(2.5)
    assert claim_name(node)


@pytest.mark.parametrize("holder_index", [0, 1])
def test_joiner_with_an_empty_view_loses_to_a_working_holder(world, holder_index):
    world.network.cut_links("a")
    nodes = [ActorNode(world, host) for host in "ab"]
    holder, joiner = nodes[holder_index], nodes[1 - holder_index]
    world.run_for(3)
    assert claim_name(holder) and claim_name(joiner)
    holder.run(holder.registry.record_commit, NAME, 1)
    world.network.heal()
    wait_for_holder(world, nodes, holder)
    world.run_for(0.1)
    assert joiner.registry.get_local_claims() == ()


def test_false_death_needs_no_new_claim(world):
    a, _, c = nodes = start_connected_nodes(world, "abc")
    claim_name(c)
    wait_for_holder(world, nodes, c)
    c.process.pause()
    assert world.run_until(lambda: a.membership.get_member(c.node_id).status is MemberStatus.SUSPECT, 20)
    assert a.registry.resolve_name(NAME).node_id == c.node_id
    wait_for_holder(world, [a], None)
    assert [record.node_id for record in a.registry.get_claimant_records(NAME)] == [c.node_id]
    c.process.resume()
    wait_for_holder(world, nodes, c)
    assert c.registry.get_local_claims() == (Claim(NAME, "actor"),)


def test_replaced_holder_withdraws_when_it_resumes(world):
    a, _, c = nodes = start_connected_nodes(world, "abc")
    claim_name(c)
    c.run(c.registry.record_commit, NAME, 9)
    wait_for_holder(world, nodes, c)
    c.process.pause()
    wait_for_holder(world, [a], None)
    assert claim_name(a)
    c.process.resume()
    wait_for_holder(world, nodes, a)
    world.run_for(0.1)
    assert c.registry.get_local_claims() == ()
    assert world.get_events("claim_lost", node_id=c.node_id, name=NAME)


def test_highest_epoch_outlives_the_tombstone(world):
    a, b = nodes = start_connected_nodes(world, "ab")
    claim_name(b)
    b.run(b.registry.record_commit, NAME, 9)
    wait_for_holder(world, nodes, b)
    b.process.run_until_complete(b.membership.leave())
    assert world.run_until(lambda: a.membership.get_member(b.node_id) is None, 10_000, interval_s=10)
    assert (a.registry.get_claimant_records(NAME), a.registry.get_highest_epoch(NAME)) == ([], 9)


member_states = st.tuples(
    st.sampled_from([MemberStatus.ALIVE, MemberStatus.SUSPECT, MemberStatus.LEFT]),
    st.none() | st.tuples(st.integers(0, 2), st.integers(0, 2)),
)


@given(st.lists(st.lists(member_states, min_size=1, max_size=3), max_size=5), st.randoms(use_true_random=False))
def test_resolution_does_not_depend_on_the_order_of_records(histories, random):
    records, ranks = [], []
    for index, history in enumerate(histories):
        for incarnation, (status, rank) in enumerate(history):
            claims = (Claim(NAME, "actor", *rank),) if rank else ()
            records.append(MemberRecord(f"{index:016x}", f"h{index}:1", "test", "", incarnation, status, {}, claims))
        if rank and status is not MemberStatus.LEFT:
            ranks.append((*rank, f"{index:016x}"))
    random.shuffle(records)
    with World() as world:
        node = ActorNode(world, "a")
        node.run(node.membership.merge_records, records)
        assert node.registry.resolve_name(NAME) == (ActorAddress(max(ranks)[2], "actor") if ranks else None)

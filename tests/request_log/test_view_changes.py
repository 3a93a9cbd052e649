"""Groups whose stores join, restart, drain, lose their disks or are cut off."""

import asyncio
import itertools

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log import tables, transfer, view_change
from stagewire.entry.request_log.ids import format_request_id
from stagewire.entry.request_log.log_messages import Publish
from stagewire.entry.request_log.registers import RowState
from stagewire.errors import UsageError
from stagewire.testing.simulation.disk import SimulatedDisk
from stagewire.testing.simulation.links import LinkConditions
from tests.support.request_log import LogCluster, create_content, generate_keys


@pytest.fixture
def cluster():
    with LogCluster() as cluster:
        yield cluster


def create_requests(node, shard=0):
    """Return a running, a decided and a deleted request of one group."""
    running, decided, erased = (node.create_request(key) for key in itertools.islice(generate_keys(shard), 3))
    node.decide_request(decided)
    node.run(node.log.erase_request(node.decide_request(erased)))
    return running, decided, erased


def check_requests(node, requests):
    assert [node.read_request(request).status for request in requests] == ["running", "decided", "erased"]


def test_restart_keeps_the_view_and_a_reboot_changes_it(cluster):
    requests = create_requests(cluster.start().nodes[0])
    node = cluster.restart_node(cluster.nodes[0])
    cluster.wait_until_stable()
    assert node.get_view(requests[0]).epoch == 0
    node.lose_power()
    node = cluster.restart_node(node)
    cluster.wait_until_stable(5)
    assert node.get_view(requests[0]).epoch == 1
    check_requests(node, requests)


@pytest.mark.parametrize("keeps_marker", [False, True])
def test_restored_disk_does_not_outvote_a_delete(cluster, keeps_marker):
    first, second, late = cluster.start().nodes
    request = first.complete_request("key")
    cluster.world.run_for(1)
    backup = second.disk.create_snapshot()
    late.process.kill()
    first.run(first.log.erase_request(request))
    first.process.kill()
    backup.marker = second.disk.marker if keeps_marker else b""
    cluster.restart_node(second, backup)
    late = cluster.restart_node(late)
    cluster.world.run_for(5)
    with pytest.raises(UnavailableError, match="entry-0:7000"):
        late.read_request(request)
    cluster.restart_node(first)
    cluster.wait_until_stable()
    assert late.read_request(request).status == "erased"


def test_requests_move_in_pages_as_every_store_is_replaced(cluster, monkeypatch):
    for name, value in {"SUMMARY_ROW_COUNT": 7, "PAGE_ROW_COUNT": 4, "PAGE_BYTES": 100}.items():
        monkeypatch.setattr(tables, name, value)
    for name in ("MAX_PAGE_BYTES", "MAX_FETCH_BYTES"):
        monkeypatch.setattr(transfer, name, 2 * transfer.MIN_ROW_BYTES)
    old_nodes = cluster.start().nodes
    requests = create_requests(old_nodes[0])
    keys = itertools.islice(generate_keys(0, "more"), 30)
    others = [old_nodes[0].complete_request(key, 1000 + 20 * index) for index, key in enumerate(keys)]
    cluster.world.run_for(1)
    for node in old_nodes:
        node.lose_power()
        cluster.start_node()
        cluster.wait_until_stable()
    check_requests(cluster.nodes[0], requests)
    assert all(node.list_row_states(request) == [RowState.DECIDED] for node in cluster.nodes for request in others)


def test_former_member_deletes_its_rows(cluster):
    old_nodes = cluster.start().nodes
    requests = [request for shard in range(4) for request in create_requests(old_nodes[0], shard)]
    cluster.start(6)
    cluster.world.run_for(10)
    for request in requests:
        assert {node for node in cluster.nodes if node.list_row_states(request)} == set(cluster.list_members(request))
    assert any(node not in cluster.list_members(request) for node in old_nodes for request in requests)
    assert sum(len(node.log.unfinished_ids) for node in cluster.nodes) == 4 * 5


def test_view_changes_although_two_members_cannot_reach_each_other(cluster):
    first, second, third = cluster.start().nodes
    requests = create_requests(first)
    cluster.network.reject_connections(second.host, third.host)
    first.lose_power()
    first = cluster.restart_node(first)
    cluster.world.run_for(30)
    assert (first.get_view(requests[0]).epoch, len(first.get_view(requests[0]).members)) == (1, 3)
    check_requests(second, requests)


@pytest.mark.parametrize(
    ("node_count", "sites", "lost_indexes"), [(9, [""], None), (9, "abc", (0, 3, 6)), (5, "abcaa", (0, 3, 4))]
)
def test_loss_of_a_site_or_of_two_members_needs_no_operator(cluster, node_count, sites, lost_indexes):
    nodes = cluster.start(node_count, sites).nodes
    request_lists = [create_requests(nodes[0], shard) for shard in range(8)]
    lost_nodes = (
        [nodes[index] for index in lost_indexes] if lost_indexes else cluster.list_members(request_lists[0][0])[:2]
    )
    for node in lost_nodes:
        node.lose_power()
    for requests in request_lists:
        check_requests(cluster.nodes[0], requests)
    cluster.wait_until_stable(view_change.SHRINK_DELAY_S + 10)


def test_lost_majority_is_named_and_recovers_after_forget(cluster):
    survivor, *lost_nodes = cluster.start().nodes
    requests = create_requests(survivor)
    cluster.world.run_for(1)
    for node in lost_nodes:
        node.lose_power()
    cluster.start_node()
    cluster.restart_node(lost_nodes[0], SimulatedDisk(cluster.world))
    cluster.world.run_for(25)
    (group,) = survivor.log.list_blocked_groups()
    assert sorted(group.missing_addresses) == [node.address for node in lost_nodes]
    with pytest.raises(UnavailableError) as error_info:
        survivor.read_request(requests[1])
    assert error_info.value.message == group.message
    assert survivor.complete_request(next(generate_keys(0, "new"))).group_id != group.group_id
    with pytest.raises(UsageError, match="is running"):
        survivor.run(survivor.log.forget_store(survivor.address))
    for node, lost_node in zip(cluster.nodes[1:], lost_nodes, strict=True):
        assert node.run(node.log.forget_store(lost_node.address)) == 1
    check_requests(survivor, requests)
    assert not survivor.log.list_blocked_groups()
    with pytest.raises(UnavailableError, match="lost a majority of its disks"):
        survivor.run(survivor.log.read_request(format_request_id("other", group.group_id)))


def test_empty_store_replaces_one_of_two_members(cluster):
    first, second = cluster.start(2).nodes
    requests = create_requests(first)
    second.lose_power()
    assert first.read_request(requests[1]).status == "decided"
    second = cluster.restart_node(second, SimulatedDisk(cluster.world))
    cluster.wait_until_stable()
    check_requests(second, requests)
    assert second.run(second.log.read_request(format_request_id("other", requests[0].group_id))) is None


def test_drains_leave_the_requests_on_the_last_store(cluster):
    *drained_nodes, last = cluster.start().nodes
    requests = create_requests(last)
    for node in drained_nodes:
        cluster.drain_node(node)
    check_requests(last, requests)
    assert not last.log.can_hand_over()
    assert "start one" in last.run(last.log.describe_handover())
    with pytest.raises(UnavailableError, match="2 entry nodes"):
        last.create_request("other")
    cluster.start(1).drain_node(last)
    check_requests(cluster.nodes[0], requests)


def test_drained_store_restores_the_requests_of_a_lost_last_store(cluster):
    drained, last = cluster.start(2).nodes
    requests = create_requests(last)
    cluster.drain_node(drained)
    last.lose_power()
    cluster.restart_node(drained)
    node = cluster.start_node()
    cluster.world.run_for(25)
    node.run(node.log.forget_store(last.address))
    check_requests(node, requests)


def test_group_of_a_minority_accepts_requests_and_later_retires(monkeypatch):
    for name in ("MAX_VIEW_AGE_S", "TOMBSTONE_MARGIN_S"):
        monkeypatch.setattr(view_change, name, 10.0)
    with LogCluster(retention_s=10) as cluster:
        nodes = cluster.start(5).nodes
        keys = generate_keys(0)
        old_request = nodes[0].create_request(next(keys))
        cluster.isolate_nodes(*nodes[3:])
        cluster.world.run_for(5)
        location = nodes[4].run(nodes[4].log.locate_request(key := next(keys), is_idempotent=True))
        request = nodes[4].run(nodes[4].log.create_request(location, b"prompt"))
        assert location.may_exist and request.group_id != old_request.group_id
        cluster.network.heal()
        cluster.wait_until_stable()
        assert nodes[0].create_request(key, is_idempotent=True).request_id == request.request_id
        assert nodes[4].create_request(next(keys)).group_id == old_request.group_id
        nodes[0].decide_request(nodes[0].read_request(request), lifetime_s=10)
        cluster.wait_until(lambda: not any(node.get_view(request).members for node in nodes), 120)
        assert nodes[0].read_request(request) is None
        assert nodes[0].read_request(old_request).status == "running"


@pytest.mark.parametrize("must_all_vote", [False, True])
def test_old_backup_revives_nothing_after_the_tombstones_are_dropped(monkeypatch, must_all_vote):
    for name in ("MAX_VIEW_AGE_S", "TOMBSTONE_MARGIN_S"):
        monkeypatch.setattr(view_change, name, 10.0)
    with LogCluster(retention_s=10) as cluster:
        first, second, third = cluster.start().nodes
        keys = generate_keys(0)
        running, decided = first.create_request(next(keys)), first.complete_request(next(keys), 10)
        cluster.world.run_for(1)
        backup = second.disk.create_snapshot()
        first.decide_request(running, lifetime_s=10)
        cluster.wait_until(lambda: not first.list_row_states(running), 120)
        if must_all_vote:
            third.lose_power()
            cluster.restart_node(third)
        second = cluster.restart_node(second, backup)
        cluster.wait_until_stable()
        for request in (running, decided):
            assert second.read_request(request) is None
            assert not any(node.list_row_states(request) for node in cluster.nodes)


def test_damaged_row_is_restored_and_never_denied(cluster):
    nodes = cluster.start().nodes
    request = nodes[0].complete_request("key")
    cluster.world.run_for(1)
    for node in nodes[:2]:
        node.disk.damage_rows("UPDATE registers SET body = X'00'")
    assert nodes[0].read_request(request).content == create_content()
    cluster.wait_until_stable()
    assert all(b"decided record" in node.disk.durable_image for node in nodes)
    for node in nodes:
        node.disk.damage_rows("UPDATE registers SET body = X'00'")
    with pytest.raises(UnavailableError, match="lost a majority of its disks"):
        nodes[0].read_request(request)


def test_full_stores_accept_nothing_but_still_decide_and_erase(cluster):
    node = cluster.start().nodes[0]
    keys = generate_keys(0)
    request = node.create_request(next(keys))
    for each in cluster.nodes:
        each.disk.is_full = True
    started_at = cluster.world.now
    with pytest.raises(UnavailableError, match="disks"):
        node.create_request(next(keys))
    assert cluster.world.now - started_at < 1
    node.run(node.log.erase_request(node.decide_request(request)))
    assert node.read_request(request).status == "erased"
    for each in cluster.nodes:
        each.disk.is_full = False
    cluster.wait_until_stable(3)
    node.create_request(next(keys))


def test_row_that_no_majority_recorded_does_not_enter_the_next_view(cluster):
    first, second = cluster.start(2).nodes
    keys = generate_keys(0)
    first.create_request(next(keys))
    location = first.run(first.log.locate_request(next(keys), is_idempotent=False))
    rule = cluster.network.reject_connections(first.host, second.host)
    with pytest.raises(UnavailableError):
        first.run(first.log.create_request(location, b"prompt"))
    assert first.list_row_states(location) == [RowState.RUNNING]
    cluster.network.remove_rule(rule)
    cluster.wait_until_stable()
    cluster.drain_node(second)
    assert first.read_request(location) is None


def test_backup_of_a_single_member_waits_for_a_second_store(cluster):
    first, second = cluster.start(2).nodes
    request = first.complete_request("key")
    cluster.drain_node(second)
    backup = first.disk.create_snapshot()
    second = cluster.restart_node(second)
    cluster.wait_until_stable()
    first.run(first.log.erase_request(request))
    second.process.kill()
    first = cluster.restart_node(first, backup)
    cluster.world.run_for(10)
    with pytest.raises(UnavailableError, match="start another entry node"):
        first.read_request(request)
    cluster.restart_node(second)
    cluster.wait_until_stable()
    assert first.read_request(request).status == "erased"


def test_members_with_equal_private_addresses_do_not_replace_each_other(cluster):
    first, second = cluster.start(2).nodes
    for node in (first, second):  # As each sees the other behind another gateway.
        for peer in node.log.stores.peers.values():
            peer.address = node.address
    request = first.create_request("key")
    cluster.isolate_nodes(second)
    cluster.start_node()
    cluster.world.run_for(30)
    assert first.get_view(request).epoch == 0


def test_tombstone_that_the_proposer_missed_after_its_first_copy_reaches_every_new_member(cluster, monkeypatch):
    async def wait_before_seal(changer, *arguments, change_view=view_change.ViewChanger._change_view):
        await seal_events.setdefault(changer, asyncio.Event()).wait()
        await change_view(changer, *arguments)

    seal_events = {}
    monkeypatch.setattr(view_change.ViewChanger, "_change_view", wait_before_seal)
    request = cluster.start().nodes[0].complete_request("key")
    proposer, other, _ = cluster.list_members(request)
    rows = proposer.log.context.rows

    async def refuse_publications(operations, run_operations=rows.run_operations):
        return [None] * len(operations) if isinstance(operations[0], Publish) else await run_operations(operations)

    for _ in range(2):
        cluster.start_node()
    cluster.world.run_for(4)
    monkeypatch.setattr(rows, "run_operations", refuse_publications)
    other.run(other.log.erase_request(request))
    assert proposer.list_row_states(request) == [RowState.DECIDED]
    proposer.process.run(seal_events[proposer.log._actor.view_changer].set)
    cluster.wait_until(lambda: proposer.get_view(request).epoch == 1, 1)
    assert [node.list_row_states(request) for node in cluster.list_members(request, proposer)] == [
        [RowState.ERASED]
    ] * 5


def test_all_groups_are_repaired_together_and_only_the_new_member_receives_the_prompts(cluster):
    first, second, lost = cluster.start().nodes
    prompt, round_trip_s = b"p" * 50_000, 0.4
    requests = [first.create_request(next(generate_keys(shard)), record=prompt) for shard in range(40)]
    for shard in range(40):
        first.complete_request(next(generate_keys(shard, "ended")))
    cluster.network.add_conditions(LinkConditions(delay_s=round_trip_s / 2))
    lost.lose_power()
    cluster.world.run_for(12)
    sent_bytes = -sum(node.process.environment.network.sent_bytes for node in (first, second))
    new = cluster.restart_node(lost, SimulatedDisk(cluster.world))
    cluster.wait_until(lambda: all(node.log.stores.get_peer(new.log.store_id) for node in (first, second)))
    cluster.wait_until_stable(12 * round_trip_s)
    sent_bytes += sum(node.process.environment.network.sent_bytes for node in (first, second))
    assert sent_bytes < 1.5 * len(requests) * len(prompt)
    assert all(new.run(new.log.read_local_request(each.request_id)).content.record == prompt for each in requests)


def test_delete_erases_the_prompt_that_a_store_copied_for_a_view_that_was_never_chosen(cluster, monkeypatch):
    monkeypatch.setattr(view_change.ViewChanger, "_change_view", lambda *arguments: asyncio.Event().wait())
    node = cluster.start(2).nodes[0]
    request, new = node.create_request("key"), cluster.start_node()
    cluster.wait_until(lambda: b"secret prompt" in new.disk.image)
    node.run(node.log.erase_request(node.decide_request(request)))
    cluster.wait_until(lambda: b"secret prompt" not in new.disk.image, 15)


def test_outcome_that_met_a_sealed_view_does_not_wait_for_a_silent_member(cluster, monkeypatch):
    async def pause_before_choice(changer, view, vote, *arguments, collect=view_change.ViewChanger._collect_votes):
        if vote.successor is not None:
            members[-1].process.pause()
            decisions.append(members[1].process.spawn(members[1].log.decide_request(request, create_content(), 60)))
            await asyncio.sleep(0.2)
        return await collect(changer, view, vote, *arguments)

    request, decisions = cluster.start(6).nodes[0].create_request("key"), []
    members = cluster.list_members(request)
    monkeypatch.setattr(view_change.ViewChanger, "_collect_votes", pause_before_choice)
    members[2].process.kill()
    cluster.wait_until(lambda: decisions)
    cluster.wait_until(decisions[0].done, 0.3)
    assert decisions[0].result().status == "decided"

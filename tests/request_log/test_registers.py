"""Creating, deciding, reading and erasing requests while the members stay the same."""

import itertools

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log.ids import format_request_id
from stagewire.entry.request_log.interface import Content
from stagewire.entry.request_log.proposer import SITE_TIMEOUT_S
from stagewire.entry.request_log.registers import RowState
from stagewire.testing.simulation.links import LinkConditions
from tests.support.request_log import LogCluster, create_content, generate_keys


@pytest.fixture
def cluster():
    with LogCluster() as cluster:
        yield cluster


def test_first_outcome_is_final_and_replaces_the_prompt(cluster):
    first, second, third = cluster.start().nodes
    request = first.create_request("key")
    cancelled = second.decide_request(second.read_request(request), "cancelled")
    late = first.decide_request(request)
    assert (cancelled.is_decided_here, late.is_decided_here) == (True, False)
    assert late.content == third.read_request(request).content == create_content("cancelled")
    cluster.world.run_for(1)
    assert not any(b"secret prompt" in node.disk.durable_image for node in cluster.nodes)


@pytest.mark.parametrize("node_count", [2, 5, 9])
def test_concurrent_first_requests_of_a_shard_create_one_request_for_a_key(cluster, node_count):
    async def submit_request(log):
        location = await log.locate_request("key", is_idempotent=True)
        return location.existing or await log.create_request(location, log.store_id.encode())

    tasks = [node.process.spawn(submit_request(node.log)) for node in cluster.start(node_count).nodes]
    cluster.wait_until(lambda: all(task.done() for task in tasks))
    requests = [task.result() for task in tasks]
    assert len({(request.request_id, request.content.record) for request in requests}) == 1
    assert sum(request.is_created_here for request in requests) == 1


def test_acceptance_and_outcome_each_take_one_round_trip(cluster):
    node = cluster.start().nodes[0]
    cluster.network.add_conditions(LinkConditions(delay_s=0.1))
    started_at = cluster.world.now
    node.complete_request("key")
    assert cluster.world.now - started_at == pytest.approx(0.4, abs=0.05)


def test_absent_id_is_denied_only_by_a_majority_of_a_known_group(cluster):
    node = cluster.start().nodes[0]
    request = node.create_request("key")
    absent_id = format_request_id("other", request.group_id)
    assert node.run(node.log.read_request(absent_id)) is None
    with pytest.raises(UnavailableError, match="knows group 0123456789"):
        node.run(node.log.read_request(format_request_id("key", "0123456789")))
    cluster.isolate_nodes(node)
    for request_id in (absent_id, request.request_id, "key"):
        with pytest.raises(UnavailableError, match=r"entry-1:7000.*gone for good.*stagewire forget"):
            node.run(node.log.read_request(request_id))


def test_read_completes_the_decision_of_a_node_that_died(cluster):
    first, second, _ = cluster.start().nodes
    request = first.create_request("key")
    first.process.spawn(first.log.decide_request(request, create_content(), 60))
    assert cluster.world.run_until(lambda: second.list_row_states(request) == [RowState.PROPOSED], 1, interval_s=0)
    first.process.kill()
    assert request.request_id in second.log.unfinished_ids
    decided = second.read_request(request)
    assert (decided.content, decided.is_decided_here) == (create_content(), True)


def test_row_that_only_one_member_has_is_settled_by_its_read(cluster):
    node, *others = cluster.start().nodes
    node.create_request(next(generate_keys(0, "first")))
    location = node.run(node.log.locate_request(next(generate_keys(0)), is_idempotent=False))
    rules = [cluster.network.reject_connections(node.host, other.host) for other in others]
    with pytest.raises(UnavailableError):
        node.run(node.log.create_request(location, b"prompt"))
    assert location.request_id in node.log.unfinished_ids
    for rule in rules:
        cluster.network.remove_rule(rule)
    node.disk.fsync_latency_s = 0.5
    cluster.wait_until_stable()
    node.run(node.log.write_metadata("busy", 1))
    node.process.spawn(node.log.write_metadata("busy", 2))  # The other members answer first.
    assert node.read_request(location) is None
    cluster.wait_until(lambda: location.request_id not in node.log.unfinished_ids, 3)


def test_acknowledgement_waits_for_a_second_site_until_that_is_silent(cluster):
    first, remote, _ = cluster.start(3, ["a", "b"]).nodes
    keys = generate_keys(0)
    cluster.network.add_conditions(LinkConditions(delay_s=0.15), remote.host)
    request = first.create_request(next(keys))
    assert remote.list_row_states(request) == [RowState.RUNNING]
    cluster.isolate_nodes(remote)
    started_at = cluster.world.now
    first.create_request(next(keys))
    assert cluster.world.now - started_at == pytest.approx(SITE_TIMEOUT_S, abs=0.1)
    cluster.world.run_for(5)
    started_at = cluster.world.now
    first.create_request(next(keys))
    assert cluster.world.now - started_at < 0.1


def test_member_that_missed_outcomes_and_tombstones_fetches_them(cluster):
    first, _, late = cluster.start().nodes
    running, finished, *others = (first.create_request(key) for key in itertools.islice(generate_keys(0), 12))
    finished = first.decide_request(finished)
    cluster.world.run_for(1)
    late.process.kill()
    for request in (first.decide_request(running), finished):
        first.run(first.log.erase_request(request))
    others = [first.decide_request(request) for request in others]
    late = cluster.restart_node(late)
    cluster.world.run_for(2)
    assert [late.list_row_states(request) for request in (running, finished)] == [[RowState.ERASED]] * 2
    assert [late.list_row_states(request) for request in others] == [[RowState.DECIDED]] * len(others)
    assert not late.log.unfinished_ids
    assert not cluster.world.get_events("request_log_view_changed")


def test_content_expires_by_group_time_whatever_the_wall_clocks_show(cluster):
    first = cluster.start().nodes[0]
    request = first.complete_request("key", lifetime_s=20)
    for node in cluster.nodes:
        node.lose_power()
        cluster.restart_node(node).process.clock.unix_offset_s = 1e7
    cluster.world.run_for(18)
    assert cluster.nodes[0].read_request(request).status == "decided"
    cluster.world.run_for(5)
    assert not any(b"decided record" in node.disk.durable_image for node in cluster.nodes)
    assert cluster.nodes[0].read_request(request).content.outcome.erasure_reason == "expired"


def test_subscriber_sees_a_request_start_end_and_disappear(cluster):
    first, second, _ = cluster.start().nodes
    changes = []
    second.log.subscribe(changes.append)
    request = first.create_request("key")
    cluster.world.run_for(0.1)
    assert second.run(second.log.read_local_request(request.request_id)).content == Content(b"secret prompt")
    decided = first.decide_request(request)
    cluster.world.run_for(0.1)
    first.run(first.log.erase_request(decided))
    cluster.world.run_for(0.1)
    assert {change.request_id for change in changes} == {request.request_id}
    assert [change.request.status for change in changes] == ["running", "decided", "erased"]


def test_id_without_a_request_can_get_a_tombstone(cluster):
    first, second, _ = cluster.start().nodes
    location = first.run(first.log.locate_request("key", is_idempotent=False))
    for _ in range(2):
        second.run(second.log.write_tombstone(location.request_id))
        assert first.read_request(location).status == "erased"


def test_decision_shares_the_next_commit_and_is_recorded_without_one(cluster, monkeypatch):
    first, member, _ = cluster.start().nodes
    keys, markers = generate_keys(0), []
    first.complete_request(next(keys))
    cluster.world.run_for(1)
    monkeypatch.setattr(member.log.context.store._disk, "write_marker", markers.append)  # Once for each change.
    for key in itertools.islice(keys, 10):
        request = first.complete_request(key)
    assert len(markers) <= 2 * 10 + 1
    cluster.world.run_for(0.25)
    assert member.list_row_states(request) == [RowState.DECIDED]


def test_nodes_that_reach_different_stores_create_one_request_for_a_key_of_a_new_shard():
    async def submit_key(node, key):
        location = await node.log.locate_request(key, is_idempotent=True)
        return location.existing or await node.log.create_request(location, b"prompt")

    with LogCluster() as cluster:
        nodes = cluster.start(5, sites=("a", "b", "c")).nodes
        cluster.network.add_conditions(LinkConditions(delay_s=0.03, jitter_s=0.006))
        cluster.network.reject_connections(nodes[1].host, [nodes[2].host, nodes[3].host])
        cluster.wait_until(lambda: len(nodes[2].log.stores.responsive_peers) == 3)
        pairs = [[node.process.spawn(submit_key(node, f"key-{index}")) for node in nodes[:3:2]] for index in range(10)]
        cluster.wait_until(lambda: all(task.done() for pair in pairs for task in pair))
        assert all(first.result().request_id == second.result().request_id for first, second in pairs)

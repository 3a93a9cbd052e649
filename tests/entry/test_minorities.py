"""Any two connected stores accept prompts, and a client with its prompt continues on any node with a pipeline."""

import pytest
from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log.ids import get_shard
from stagewire.entry.request_log.registers import RowState
from stagewire.entry.request_log.views import TimedView, create_first_view
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.client import capture_response
from tests.support.entry import MEMBER_DEATH_S, PRINCIPAL, EntryCluster, list_hosts

ENTRY_COUNTS = [3, 5, pytest.param(9, marks=pytest.mark.extended)]


def submit_and_verify(cluster, entries, request_count, timeout_s):
    for index in range(request_count):
        entry = entries[index % len(entries)]
        cluster.submit_request(sampling=SamplingParams(max_tokens=5), entry=entry).get_entries = lambda: entries
    cluster.verify_completion(timeout_s)
    assert not any(client.is_provisional for client in cluster.clients)


@pytest.mark.parametrize("entry_count", [5, pytest.param(9, marks=pytest.mark.extended)])
def test_two_cut_off_stores_accept_prompts_that_every_node_serves_after_the_partition(entry_count):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        cluster.create_groups(cluster.entries[0], [f"request-{index}" for index in range(12)])
        minority, majority = cluster.entries[-2:], cluster.entries[:-2]
        cluster.network.partition(list_hosts(minority), list_hosts(majority))
        submit_and_verify(cluster, minority, 12, 10)
        cluster.network.heal()
        cluster.world.run_for(MEMBER_DEATH_S)
        for entry in cluster.entries:
            for client in cluster.clients:
                cluster.verify_request(entry, client.request_id)


@pytest.mark.parametrize("entry_count", ENTRY_COUNTS)
def test_two_new_stores_accept_prompts_after_all_others_are_lost(entry_count):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        cluster.create_groups(cluster.entries[0], [f"request-{index}" for index in range(12)])
        for entry in cluster.entries:
            entry.lose_power()
        submit_and_verify(cluster, [cluster.start_entry() for _ in range(2)], 12, 10)


@pytest.mark.parametrize("entry_count", ENTRY_COUNTS)
def test_stream_continues_on_the_only_entry_node_that_its_client_reaches(entry_count):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        *others, last = cluster.entries
        clients = [cluster.submit_request(entry=others[0]) for _ in range(6)]
        cluster.wait_until(lambda: all(len(client.stream.texts) > 10 for client in clients))
        cluster.isolate_machines(*others)
        for client in clients:
            client.connect(last)
        cluster.verify_completion(10)
        assert all(client.is_provisional and not client.error_codes for client in clients)
        with pytest.raises(UnavailableError, match="forget"):
            cluster.find_request(last, clients[0].request_id)
        cluster.network.heal()
        cluster.world.run_for(MEMBER_DEATH_S)
        for client in clients:
            cluster.verify_request(last, client.request_id)
        assert len(cluster.world.get_events("request_finished")) == len(clients)


@pytest.mark.extended
@pytest.mark.parametrize("seed", range(3))
def test_entry_nodes_that_start_in_any_order_under_load_lose_no_request(seed):
    with EntryCluster(seed).start(entry_count=0) as cluster:
        random = cluster.world.create_random()
        for _ in range(12):
            cluster.world.call_later(random.uniform(0, 6), cluster.start_entry)
        for _ in range(40):
            cluster.submit_request(sampling=SamplingParams(max_tokens=20))
            cluster.world.run_for(0.2)
        cluster.verify_completion(20)
        for client in cluster.clients:
            cluster.verify_request(random.choice(cluster.entries), client.request_id)


def test_member_with_a_proposed_outcome_resumes_with_the_right_tokens():
    """The proposal's record has no prompt."""
    with EntryCluster().start() as cluster:
        entry, other, member = cluster.entries
        state = cluster.accept_request(entry, "request")
        query = f"SELECT 1 FROM registers WHERE state = {RowState.PROPOSED}"
        assert cluster.world.run_until(lambda: member.disk.query_durable_rows(query), 5, interval_s=0)
        for each in (entry, other):
            each.process.kill()
        resumed = cluster.resume_with_prompt(cluster.restart_entry(member), state, 0)
        resumed.subscribe(lambda: None)
        cluster.wait_until(lambda: resumed.outcome, 10)
        assert resumed.texts == cluster.generate_reference("request").texts


@pytest.mark.parametrize("is_driver", [False, True])
def test_retry_without_a_digest_continues_on_a_lone_node_that_saw_the_acceptance(is_driver):
    with EntryCluster().start() as cluster:
        entries, record = cluster.entries, cluster.create_record("request", max_tokens=400)
        request_id = cluster.submit_record(entries[0], record).record.request_id
        cluster.world.run_for(0.5)
        lone_entry = entries[0 if is_driver else 1]
        cluster.isolate_machines(*(entry for entry in entries if entry is not lone_entry))
        (state := cluster.submit_record(lone_entry, record)).subscribe(lambda: None)
        assert state.record.request_id == request_id and len(state.recorded_on) >= 2
        cluster.wait_until(lambda: state.outcome)
        assert state.is_provisional and state.texts == cluster.generate_reference("request").texts


def test_background_retry_on_a_lone_node_reports_no_status():
    with EntryCluster().start() as cluster:
        (entry, other, lone_entry), record = cluster.entries, cluster.create_record("request", max_tokens=400)
        cluster.submit_record(entry, record := replace(record, is_background=True))
        cluster.world.run_for(0.5)
        cluster.isolate_machines(entry, other)
        cluster.cancel_request(entry, "request")
        with pytest.raises(UnavailableError):
            cluster.submit_record(lone_entry, record)


def test_retry_on_a_lone_node_is_refused_if_only_that_node_has_written_the_request():
    with EntryCluster().start() as cluster:
        (entry, *others), record = cluster.entries, cluster.create_record("request")
        cluster.create_groups(entry, ["request"])
        call = entry.process.spawn(capture_response(entry.node.service.submit_request(record, is_idempotent=True)))
        assert cluster.world.run_until(lambda: entry.node.service.list_active_states(), 5, interval_s=0)
        cluster.isolate_machines(*others)
        cluster.wait_until(call.done)
        with pytest.raises(UnavailableError):
            cluster.submit_record(entry, record)


def test_cut_off_members_do_not_read_the_requests_that_run_on_the_other_side(monkeypatch):
    with EntryCluster().start(entry_count=5) as cluster:
        cluster.accept_request(cluster.entries[0], "request", max_tokens=4000)
        cluster.isolate_machines(*cluster.entries[3:])
        cluster.world.run_for(5)
        request_ids = []

        async def read_request(request_id):
            request_ids.append(request_id)
            raise UnavailableError("insufficient_entry_nodes", "the group has no majority")

        for entry in cluster.entries[3:]:
            monkeypatch.setattr(entry.node.service.log, "read_request", read_request)
        cluster.world.run_for(5)
        assert not request_ids


def test_cancel_stops_its_stream_before_it_waits_for_another_group_of_the_key():
    with EntryCluster().start(entry_count=5) as cluster:
        entry, minority = cluster.entries[0], cluster.entries[3:]
        state = cluster.accept_request(entry, "key", is_idempotent=True, max_tokens=4000)
        cluster.world.run_for(1)
        members = [each.node.service.log.stores.local_peer.create_member() for each in minority]
        view = create_first_view(get_shard("key"), 1, tuple(members), cluster.config.entry.retention_s)
        entry.process.run(entry.node.service.log.context.views.learn_views, [TimedView(view, 0.0)])
        for each in minority:
            each.process.pause()
        entry.process.spawn(entry.node.service.cancel_request(state.record.request_id, PRINCIPAL))
        cluster.wait_until(lambda: state.outcome, 0.5)
        assert state.outcome.status == "cancelled"


@pytest.mark.extended
def test_nodes_that_followed_for_a_cut_off_driver_stop_reading_its_request_after_the_heal():
    with EntryCluster().start(entry_count=9) as cluster:
        cluster.create_groups(cluster.entries[0], ["request"])
        log = cluster.entries[0].node.service.log
        addresses = [peer.address for peer in log.list_members("request")]
        others = [entry for entry in cluster.entries if entry.process.address not in addresses]
        state = cluster.accept_request(others[0], "request", max_tokens=4000)
        state.subscribe(lambda: None)
        cluster.network.partition(list_hosts(others), [each.host for each in cluster.entries if each not in others])
        cluster.world.run_for(5)
        followers = others[1].node.service.actor.follower_table.followers
        assert followers
        cluster.network.heal()
        cluster.wait_until(lambda: log.stores.get_peer(others[0].node.service.log.store_id))
        cluster.wait_until(lambda: not followers, 5)

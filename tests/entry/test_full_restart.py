"""Stores that had continued without two dead ones continue after they restart together."""

import pytest
from msgspec.structs import replace

from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from tests.support.entry import MEMBER_DEATH_S, EntryCluster, create_key_in_shard, list_missing_addresses

pytestmark = pytest.mark.extended


def outlive_entries(cluster, entries):
    cluster.world.run_for(1)
    for entry in entries:
        entry.process.kill()
    cluster.world.run_for(MEMBER_DEATH_S)


def restart_only(cluster, entries):
    for entry in cluster.entries:
        entry.lose_power()
    for entry in entries:
        cluster.restart_entry(entry)
    cluster.start_entry()
    cluster.world.run_for(12)


def assert_unavailable(cluster, request_id):
    for entry in cluster.entries:
        with pytest.raises(UnavailableError):
            cluster.find_request(entry, request_id)


@pytest.mark.parametrize("entry_count", [4, 5])
def test_requests_of_two_dead_stores_continue_after_all_other_stores_restart(entry_count):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        request_ids = cluster.complete_requests(entry_count)
        cluster.stages[1].process.kill()
        cluster.accept_request(cluster.entries[-1], "request")
        outlive_entries(cluster, dead_entries := cluster.entries[-2:])
        restart_only(cluster, cluster.entries)
        if list_missing_addresses(cluster.entries[0]):
            cluster.forget_stores(cluster.entries[0], dead_entries)
        cluster.start_stage(1, 0)
        cluster.wait_until(lambda: cluster.get_finish_events("request"), 20)
        for entry in cluster.entries:
            for request_id in ("request", *request_ids):
                cluster.verify_request(entry, request_id)


def test_one_store_that_outlived_two_others_may_only_have_been_cut_off():
    with EntryCluster().start() as cluster:
        (request_id,), entry = cluster.complete_requests(1), cluster.entries[2]
        cluster.world.run_for(1)
        cluster.isolate_machines(entry)
        cluster.delete_request(cluster.entries[0], request_id)
        cluster.world.run_for(5)
        cluster.network.heal()
        for other in cluster.entries[:2]:
            other.process.kill()
        outlive_entries(cluster, [])
        restart_only(cluster, [entry])
        assert_unavailable(cluster, request_id)


@pytest.mark.parametrize("restart_count", [1, 2])
def test_stores_that_returned_meanwhile_are_awaited_again(restart_count):
    with EntryCluster().start(entry_count=4) as cluster:
        (request_id,), entries = cluster.complete_requests(1), cluster.entries
        entries.sort(key=lambda entry: entry not in cluster.list_holders(request_id), reverse=True)
        outlive_entries(cluster, entries[2:])
        entries[0].process.kill()
        returned = list(map(cluster.restart_entry, entries[2:]))
        cluster.world.run_for(3)
        entries[1].process.kill()
        cluster.world.run_for(1)
        cluster.delete_request(returned[0], request_id)
        restart_only(cluster, entries[:restart_count])
        assert_unavailable(cluster, request_id)


def test_unknown_id_is_denied_after_two_stores_were_replaced_at_new_addresses():
    with EntryCluster(retention_s=5, stall_timeout_s=5).start() as cluster:
        (request_id,) = cluster.complete_requests(1)
        for entry in (lost_entries := cluster.entries[1:]):
            entry.lose_power()
            cluster.start_entry()
        cluster.world.run_for(2 * MEMBER_DEATH_S)
        cluster.forget_stores(cluster.entries[0], lost_entries)
        cluster.world.run_for(6)
        for key in ("unknown", create_key_in_shard(request_id), request_id):
            with pytest.raises(RequestNotFoundError):
                cluster.find_request(cluster.entries[0], key)


def test_prompt_with_a_date_resumes_without_a_digest_after_two_stores_were_replaced():
    with EntryCluster().start() as cluster:
        entry, *others = cluster.entries
        for other in others:
            other.process.kill()
            cluster.start_entry()
            cluster.world.run_for(MEMBER_DEATH_S)
        service, record = entry.node.service, replace(cluster.create_record("request"), has_date=True)
        state = entry.process.run_until_complete(service.submit_request(record, is_idempotent=True))
        cluster.wait_until(lambda: state.texts)
        assert entry.process.run_until_complete(service.resume_request("request", record.principal, 0)).texts

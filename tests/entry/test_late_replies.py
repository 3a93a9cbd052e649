"""A late or missing reply never means that an id is new, unknown or not deleted."""

import pytest

from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.storage_checks import read_durable_rows
from tests.support.entry import PRINCIPAL, EntryCluster


def retry_request(cluster, entry):
    return cluster.submit_record(
        entry, cluster.create_record("request", max_tokens=400), check_quota=lambda record: 1 / 0
    )


@pytest.mark.parametrize("delay_s", [0.15, 0.8])
def test_retry_waits_for_holders_whose_links_have_become_slow(delay_s):
    with EntryCluster().start(entry_count=7) as cluster:
        cluster.accept_request(cluster.entries[0], "request", is_idempotent=True, max_tokens=400)
        cluster.cancel_request(cluster.entries[0], "request")
        entry = next(each for each in cluster.entries if each not in cluster.list_holders("request"))
        cluster.network.add_conditions(LinkConditions(delay_s=delay_s))
        assert retry_request(cluster, entry).status == "cancelled"


def test_retry_is_refused_while_its_holders_are_late_but_not_yet_silent():
    with EntryCluster().start(entry_count=6) as cluster:
        cluster.accept_request(cluster.entries[0], "request", is_idempotent=True, max_tokens=400)
        cluster.world.run_for(0.1)
        holders = cluster.list_holders("request")
        cluster.delete_request(cluster.entries[0], "request")
        for holder in holders:
            holder.process.pause()
        with pytest.raises(UnavailableError):
            retry_request(cluster, next(each for each in cluster.entries if each not in holders))


@pytest.mark.parametrize("max_tokens", [3, 4000])
@pytest.mark.parametrize("entry_index", [0, 2])
def test_cut_off_node_does_not_serve_a_deleted_request(entry_index, max_tokens):
    with EntryCluster().start() as cluster:
        cluster.accept_request(cluster.entries[0], "request", max_tokens=max_tokens)
        cluster.world.run_for(1)
        cluster.isolate_machines(entry := cluster.entries[entry_index])
        cluster.delete_request(cluster.entries[1], "request")
        for operation in (cluster.resume_request, cluster.find_request, cluster.cancel_request) * 2:
            with pytest.raises(UnavailableError):
                operation(entry, "request")


def test_tombstone_on_one_store_causes_no_404():
    with EntryCluster().start(entry_count=2) as cluster:
        (request_id,) = cluster.complete_requests(1)
        cluster.world.run_for(1)
        cluster.isolate_machines(entry := cluster.entries[0])
        for operation in (cluster.delete_request, cluster.delete_request, cluster.find_request):
            with pytest.raises(UnavailableError):
                operation(entry, request_id)
        cluster.network.heal()
        cluster.world.run_for(10)
        with pytest.raises(RequestNotFoundError):
            cluster.find_request(entry, request_id)


def test_cancel_that_meets_a_tombstone_on_one_store_replicates_it_before_its_404():
    with EntryCluster().start(entry_count=2) as cluster:
        (request_id,), (entry, other) = cluster.complete_requests(1), cluster.entries
        cluster.world.run_for(1)
        other.disk.fsync_latency_s = 0.3
        entry.process.spawn(entry.node.service.delete_request(cluster.get_request_id(request_id), PRINCIPAL))
        assert cluster.world.run_until(lambda: cluster.list_holders(request_id) == [other], 5, interval_s=0)
        with pytest.raises(RequestNotFoundError):
            cluster.cancel_request(entry, request_id)
        assert not cluster.count_copies()


def test_two_stores_that_are_gone_since_before_a_restart_do_not_block_a_later_request():
    with EntryCluster().start() as cluster:
        cluster.complete_requests(3)
        cluster.world.run_for(2)
        survivor, *others = cluster.entries
        for entry in others:
            entry.lose_power()
        survivor = cluster.restart_entry(survivor)
        for _ in others:
            cluster.start_entry()
        cluster.world.run_for(15)
        cluster.accept_request(survivor, "request", max_tokens=200)
        survivor.process.kill()
        cluster.world.run_for(15)
        cluster.verify_request(cluster.entries[0], "request")


@pytest.mark.parametrize("max_tokens", [3, 500])
def test_two_stores_do_not_continue_without_holders_that_one_of_them_reaches(max_tokens):
    with EntryCluster().start(entry_count=6) as cluster:
        cluster.accept_request(cluster.entries[0], "request", max_tokens=max_tokens)
        cluster.world.run_for(0.5)
        entry = cluster.list_holders("request")[0]
        others = [each for each in cluster.entries if each is not entry]
        cluster.network.partition([entry.host], [each.host for each in others])
        cluster.delete_request(others[0], "request")
        cluster.world.run_for(0.6)
        peer = next(each for each in others if not read_durable_rows(each.disk))
        cluster.network.heal()
        cluster.network.partition([entry.host], [each.host for each in others if each is not peer])
        assert cluster.world.run_until(lambda: entry.node.service.log.stores.responsive_peers, 20, interval_s=0)
        with pytest.raises((UnavailableError, RequestNotFoundError)):
            cluster.find_request(entry, "request")


def test_node_that_was_itself_stalled_repeats_its_lookup():
    with EntryCluster().start() as cluster:
        (request_id,) = cluster.complete_requests(1)
        cluster.world.run_for(1)
        entry = cluster.entries[0]
        cluster.network.add_conditions(LinkConditions(delay_s=0.05))
        call = entry.process.spawn(entry.node.service.find_request(cluster.get_request_id(request_id), PRINCIPAL))
        entry.process.loop.call_soon(entry.process.pause)
        cluster.world.run_for(2.2)
        entry.process.resume()
        cluster.wait_until(call.done)
        assert call.result().status == "completed"


def test_driver_that_returns_from_a_pause_over_relay_links_resumes_no_deleted_request():
    with EntryCluster().start() as cluster:
        entry, *others = cluster.entries
        hosts = [each.host for each in cluster.entries]
        cluster.network.add_conditions(LinkConditions(delay_s=0.15), hosts, hosts)
        cluster.accept_request(entry, "request", max_tokens=4000).subscribe(lambda: None)
        cluster.world.run_for(3)
        entry.process.pause()
        cluster.world.run_for(25)
        cluster.delete_request(others[0], "request")
        entry.process.resume()
        for _ in range(10):
            cluster.world.run_for(0.1)
            with pytest.raises((UnavailableError, RequestNotFoundError)):
                cluster.resume_request(entry, "request")


def test_blocked_link_between_two_of_three_sites_refuses_no_new_request():
    with EntryCluster().start(entry_count=5) as cluster:
        hosts = [entry.host for entry in cluster.entries]
        cluster.network.partition(hosts[:2], hosts[2:4])
        cluster.world.run_for(6)
        for entry in cluster.entries:
            cluster.accept_request(entry, entry.host, is_idempotent=True, max_tokens=3)
            cluster.world.run_for(1)
            cluster.verify_request(entry, entry.host)


def test_resume_waits_for_a_distant_holder_that_confirmed_a_delete_behind_a_blocked_link():
    with EntryCluster().start() as cluster:
        entry, other, _ = cluster.entries
        hosts = [each.host for each in cluster.entries]
        cluster.network.add_conditions(LinkConditions(delay_s=0.2), hosts[:1], hosts)
        cluster.network.add_conditions(LinkConditions(delay_s=0.2), hosts, hosts[:1])
        cluster.accept_request(entry, "request", max_tokens=4000).subscribe(lambda: None)
        cluster.world.run_for(4)
        cluster.network.partition([entry.host], [other.host])
        cluster.world.run_for(5)
        cluster.delete_request(other, "request")
        with pytest.raises(RequestNotFoundError):
            cluster.resume_request(entry, "request")


def test_two_cut_off_holders_do_not_serve_a_deleted_request():
    with EntryCluster().start(entry_count=4) as cluster:
        (request_id,) = cluster.complete_requests(1)
        cluster.world.run_for(0.5)
        cluster.isolate_machines(*(others := cluster.list_holders(request_id)[1:]))
        cluster.world.run_for(4)
        with pytest.raises(UnavailableError):
            cluster.delete_request(next(each for each in cluster.entries if each not in others), request_id)
        cluster.delete_request(others[0], request_id)
        for entry in cluster.entries:
            with pytest.raises((UnavailableError, RequestNotFoundError)):
                cluster.find_request(entry, request_id)


@pytest.mark.extended
@pytest.mark.parametrize("seed", range(4))
def test_syncs_with_one_peer_do_not_let_a_resume_overlook_the_delete_of_another(seed):
    with EntryCluster(seed).start() as cluster:
        entry, other, holder = cluster.entries
        cluster.accept_request(entry, "request", max_tokens=4000).subscribe(lambda: None)
        cluster.world.run_for(3)
        cluster.network.partition([entry.host], [other.host])
        cluster.world.run_for(5)
        cluster.network.add_conditions(LinkConditions(delay_s=0.3), [holder.host], [entry.host])
        cluster.delete_request(other, "request")
        with pytest.raises(RequestNotFoundError):
            cluster.resume_request(entry, "request")


def test_holder_whose_connections_are_reset_resumes_no_deleted_request():
    with EntryCluster().start() as cluster:
        entry, other, holder = cluster.entries
        cluster.accept_request(entry, "request", max_tokens=400)
        cluster.world.run_for(1)
        cluster.network.reject_connections(holder.host, [entry.host, other.host])
        cluster.delete_request(entry, "request")
        with pytest.raises((UnavailableError, RequestNotFoundError)):
            cluster.resume_request(holder, "request")

"""A status that an entry node reports stays true, and one node counts the request."""

from contextlib import nullcontext, suppress

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log.registers import RowState
from stagewire.entry.requests.request_state import RequestState
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.client import capture_response
from stagewire.testing.simulation.links import LinkConditions
from tests.support.entry import PRINCIPAL, EntryCluster
from tests.support.known_bugs import KnownBugError, expect_symptom


def list_statuses(cluster, request_id="request"):
    return [cluster.find_request(entry, request_id).status for entry in cluster.entries]


def test_cancel_stays_although_a_cut_off_driver_completes_the_request():
    with EntryCluster().start() as cluster:
        entry, *others = cluster.entries
        cluster.accept_request(entry, "request", max_tokens=300)
        cluster.network.partition([entry.host], [other.host for other in others])
        assert cluster.cancel_request(others[0], "request").status == "cancelled"
        cluster.world.run_for(15)
        cluster.network.heal()
        cluster.world.run_for(20)
        assert list_statuses(cluster) == ["cancelled"] * 3
        assert [event["status"] for event in cluster.world.get_events("request_finished")] == ["cancelled"]


@pytest.mark.parametrize("entry_count", [2, 3])
def test_cut_off_holder_neither_reports_a_failure_nor_erases_a_running_request(entry_count):
    with EntryCluster(stall_timeout_s=3, retention_s=10).start(entry_count=entry_count) as cluster:
        entry, holder = cluster.entries[:2]
        state = cluster.accept_request(entry, "request", is_stored=False, max_tokens=4000)
        cluster.world.run_for(0.5)
        cluster.isolate_machines(holder)
        cluster.world.run_for(9)
        with suppress(UnavailableError):
            assert cluster.find_request(holder, "request").outcome is None
        cluster.world.run_for(10)
        cluster.network.heal()
        cluster.world.run_for(10)
        assert state.outcome is None
        assert list_statuses(cluster) == ["running"] * entry_count


def test_completion_that_a_client_received_survives_full_disks_and_the_loss_of_its_driver():
    with EntryCluster(stall_timeout_s=5).start() as cluster:
        client = cluster.submit_request(sampling=SamplingParams(max_tokens=50, ignore_eos=True))
        cluster.wait_until(lambda: client.stream.texts)
        for entry in cluster.entries:
            entry.disk.failing_fsync_count = 1000
        cluster.verify_completion()
        assert client.is_provisional
        for machine in (client.entry, *cluster.stages):
            machine.process.kill()
        for entry in cluster.entries:
            entry.disk.failing_fsync_count = 0
        cluster.world.run_for(15)
        cluster.verify_request(cluster.entries[0], client.record.request_id)


def test_survivor_of_two_entry_nodes_reports_a_request_that_ended_before_its_first_fsync():
    with EntryCluster().start(entry_count=2) as cluster:
        for entry in cluster.entries:
            entry.disk.fsync_latency_s = 0.2
        request_ids = cluster.complete_requests(4)
        cluster.world.run_for(3)
        cluster.entries[1].drain()
        cluster.world.run_for(25)
        for request_id in request_ids:
            cluster.verify_request(cluster.entries[0], request_id)


@pytest.mark.parametrize("is_idempotent", [False, True])
@pytest.mark.parametrize("max_tokens", [5, 400])
def test_request_that_no_second_store_recorded_stops(max_tokens, is_idempotent):
    with EntryCluster().start() as cluster:
        entry, *others = cluster.entries
        cluster.network.partition([entry.host], [other.host for other in others])
        with pytest.raises(UnavailableError):
            cluster.accept_request(entry, "request", is_idempotent=is_idempotent, max_tokens=max_tokens)
        cluster.world.run_for(30)
        assert cluster.sum_statistic("requests_completed_total") == cluster.count_drivers() == 0
        cluster.network.heal()
        cluster.world.run_for(30)
        assert cluster.sum_statistic("requests_completed_total") == 0


@pytest.mark.parametrize("seed", [pytest.param(seed, marks=[pytest.mark.extended] * (seed >= 4)) for seed in range(40)])
def test_racing_cancels_reads_and_drivers_reach_one_outcome(seed):
    """Odd seeds also cut one entry node off, and restart it."""
    with EntryCluster(seed).start(entry_count=(2, 3, 4, 8)[seed // 2 % 4]) as cluster:
        world, random, calls = cluster.world, cluster.world.create_random(), []
        request_ids = [str(index) for index in range(8)]
        for entry in cluster.entries:
            entry.disk.fsync_latency_s = random.choice([0.002, 0.02, 0.1])

        def call_service(method_name, request_id):
            if (entry := random.choice(cluster.entries)).is_started:
                call = getattr(entry.node.service, method_name)(cluster.get_request_id(request_id), PRINCIPAL)
                calls.append((request_id, entry.process.spawn(read_status(call))))

        async def read_status(call):
            response = await capture_response(call)
            return response.status if isinstance(response, RequestState) and response.outcome else None

        for request_id in request_ids:
            cluster.accept_request(random.choice(cluster.entries), request_id, max_tokens=random.randint(20, 70))
            for method_name in ["cancel_request"] * 2 + ["find_request"] * 6:
                world.call_later(random.uniform(0.4, 1.0), call_service, method_name, request_id)
        if seed % 2:
            world.run_for(random.uniform(0.3, 0.7))
            cluster.isolate_machines(faulty_entry := random.choice(cluster.entries))
            world.run_for(random.uniform(0, 5))
            cluster.restart_entry(faulty_entry)
            cluster.network.heal()
        world.run_for(25)
        for request_id in request_ids:
            statuses = {
                call.result() for each, call in calls if each == request_id and call.done() and not call.cancelled()
            }
            assert len(statuses.union(list_statuses(cluster, request_id)) - {None}) == 1
            finish_count = len(cluster.get_finish_events(request_id))
            assert finish_count == 1 or (seed % 2 and finish_count == 0)


@pytest.mark.parametrize("method_name", ["cancel_request", "delete_request"])
def test_one_id_that_two_of_eight_nodes_accept_at_once_ends_on_both(method_name):
    with EntryCluster().start(entry_count=8) as cluster:
        entries = cluster.entries[:2]
        for request_id in map(str, range(12)):
            record = cluster.create_record(request_id, max_tokens=400)
            calls = [
                each.process.spawn(each.node.service.submit_request(record, is_idempotent=True)) for each in entries
            ]
            cluster.wait_until(lambda calls=calls: all(call.done() for call in calls))
            for call in calls:
                call.result().subscribe(lambda: None)
            getattr(cluster, method_name)(entries[0], request_id)
            cluster.world.run_for(0.2)
            assert [call.result().status for call in calls] == ["cancelled"] * 2
            assert len(cluster.get_finish_events(request_id)) == 1


def test_one_id_that_ends_on_two_nodes_before_its_acceptance_is_counted_once():
    with EntryCluster().start() as cluster:
        for entry in cluster.entries:
            entry.disk.fsync_latency_s = 0.05
        for index in range(12):
            record = cluster.create_record(str(index), max_tokens=1)
            for entry in cluster.entries[:2]:
                entry.process.clock.unix_offset_s = -cluster.entries.index(entry)
                entry.process.spawn(entry.node.service.submit_request(record, is_idempotent=True))
                cluster.world.run_for(0.0001 * index)
            cluster.world.run_for(1)
        assert len(cluster.world.get_events("request_finished")) == 12


def test_failure_that_becomes_final_after_its_driver_has_released_the_request_is_counted():
    with EntryCluster().start() as cluster:
        entry, *others = cluster.entries
        cluster.accept_request(entry, "request", max_tokens=400)
        for other in others:
            other.disk.fsync_latency_s = 0.1
        driver, query = cluster.get_driver(entry), f"SELECT 1 FROM registers WHERE state = {RowState.PROPOSED}"
        entry.process.run(driver.handle_error, "stage_unavailable", "no pipeline")
        assert cluster.world.run_until(lambda: entry.disk.query_durable_rows(query), 1, interval_s=0)
        assert entry.node.service.list_active_states()
        entry.process.run(driver.release_request)
        cluster.world.run_for(1)
        assert [event["status"] for event in cluster.world.get_events("request_finished")] == ["failed"]


def test_cancel_that_races_with_a_completion_over_relay_links_is_counted_once():
    with EntryCluster().start() as cluster:
        hosts = [entry.host for entry in cluster.entries]
        cluster.network.add_conditions(LinkConditions(delay_s=0.15), hosts, hosts)
        cluster.world.run_for(5)
        for index in range(4):
            cluster.accept_request(cluster.entries[0], str(index), max_tokens=30 + 20 * index)
            status = cluster.cancel_request(cluster.entries[1], str(index)).status
            cluster.world.run_for(4)
            events = cluster.get_finish_events(str(index))
            assert [event["status"] for event in events] == [status] == list_statuses(cluster, str(index))[:1]


@pytest.mark.parametrize("is_read", [False, True])
@pytest.mark.parametrize("max_tokens", [100, 3000])
def test_end_of_a_stream_on_a_cut_off_entry_node_equals_the_status_or_is_provisional(max_tokens, is_read):
    with EntryCluster(stall_timeout_s=3).start() as cluster:
        client = cluster.submit_request(
            sampling=SamplingParams(max_tokens=max_tokens, ignore_eos=True), entry=cluster.entries[0]
        )
        cluster.wait_until(lambda: client.stream.texts)
        cluster.isolate_machines(*cluster.entries[1:])
        cluster.world.run_for(15)
        if is_read:
            cluster.find_request(cluster.entries[1], client.request_id)
        assert client.is_finished == client.is_provisional == (max_tokens == 100)
        assert client.stream.error_code is None
        cluster.network.heal()
        cluster.verify_completion()
        cluster.world.run_for(20)
        assert not cluster.find_stream_violations()
        assert client.is_provisional  # The majority had no pipeline for `stall_timeout_s`.
        assert list_statuses(cluster, client.request_id) == ["failed"] * 3
        assert [event["error_code"] for event in cluster.world.get_events("request_finished")] == ["stage_unavailable"]
        assert not any(entry.node.service.list_active_states() for entry in cluster.entries)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_client_that_is_ahead_of_a_refusal_resumes_with_its_prompt_until_a_delete(is_deleted):
    with EntryCluster(stall_timeout_s=3).start() as cluster:
        entry, *others = cluster.entries
        (state := cluster.accept_request(entry, "request", max_tokens=1500)).subscribe(lambda: None)
        cluster.isolate_machines(*others)
        cluster.world.run_for(10)
        entry.process.kill()
        cluster.network.heal()
        assert cluster.resume_request(others[0], "request").outcome.error_code == "stage_unavailable"
        (resumed := cluster.resume_with_prompt(others[0], state, len(state.texts) - 1)).subscribe(lambda: None)
        cluster.world.run_for(8)
        if is_deleted:
            cluster.delete_request(others[1], "request")
        cluster.wait_until(lambda: resumed.outcome)
        assert (resumed.status, resumed.is_provisional) == (("cancelled", False) if is_deleted else ("completed", True))
        assert is_deleted or resumed.texts == cluster.generate_reference("request").texts


@pytest.mark.parametrize("entry_count", [4, 5])
def test_request_without_a_client_is_refused_although_two_entry_nodes_are_unreachable(entry_count):
    with EntryCluster(stall_timeout_s=3).start(entry_count=entry_count) as cluster:
        cluster.accept_request(cluster.entries[0], "request", max_tokens=400)
        cluster.world.run_for(0.5)
        lost_entries = cluster.list_holders("request")[:2]
        for machine in (*lost_entries, *cluster.stages):
            machine.process.kill(silent=True)
        cluster.world.run_for(15)
        if entry_count == 4:  # The group has three members.
            cluster.assert_unavailable_until_forgotten(cluster.entries[0], "request", lost_entries)
            cluster.world.run_for(5)
        assert list_statuses(cluster) == ["failed"] * (entry_count - 2)


def test_cancel_stays_although_two_cut_off_stores_complete_the_request():
    with EntryCluster().start(entry_count=4) as cluster:
        cluster.accept_request(cluster.entries[0], "request", max_tokens=600)
        cluster.world.run_for(0.5)
        cluster.isolate_machines(*(others := cluster.list_holders("request")[1:]))
        cluster.world.run_for(3)
        status = cluster.cancel_request(others[0], "request").status
        cluster.world.run_for(15)
        cluster.network.heal()
        cluster.world.run_for(20)
        assert list_statuses(cluster) == [status] * 4


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="a request with an idempotency key runs although it got 503"
)
def test_idempotent_request_whose_acknowledgements_were_late_does_not_run():
    with EntryCluster().start() as cluster:

        def hang_disks():
            for entry in cluster.entries[1:]:
                entry.disk.is_hung = True

        record = cluster.create_record("request", max_tokens=400)
        with pytest.raises(UnavailableError) as error:
            cluster.submit_record(cluster.entries[0], record, check_quota=lambda record: hang_disks())
        assert error.value.may_exist
        for entry in cluster.entries:
            entry.disk.is_hung = False
        cluster.world.run_for(30)
        with expect_symptom():
            assert not cluster.world.get_events("request_finished", status="completed")


@pytest.mark.parametrize(("fsync_latency_s", "is_accepted"), [(3, True), (6, False), (12, False)])
def test_idempotent_request_whose_fsyncs_are_slow_runs_only_if_it_is_accepted(fsync_latency_s, is_accepted):
    with EntryCluster().start() as cluster:
        for entry in cluster.entries[1:]:
            entry.disk.fsync_latency_s = fsync_latency_s
        with nullcontext() if is_accepted else pytest.raises(UnavailableError):
            cluster.accept_request(cluster.entries[0], "request", is_idempotent=True, max_tokens=400)
        for entry in cluster.entries:
            entry.disk.fsync_latency_s = 0.002
        cluster.world.run_for(30)
        assert len(cluster.world.get_events("request_finished", status="completed")) == is_accepted

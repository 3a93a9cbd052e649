"""The refusal counts from the last token that a client received, and only while no driver advances the request."""

import itertools

import pytest

from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.links import LinkConditions
from tests.support.entry import EntryCluster

LONG_OUTPUT = SamplingParams(max_tokens=4000, ignore_eos=True)


def assert_refused_on_time(cluster, client):
    stream, timeout_s = client.stream, cluster.config.entry.stall_timeout_s
    assert stream.error_code == "stage_unavailable"
    assert timeout_s <= stream.ended_at - stream.token_times[-1] <= timeout_s + 2


def test_client_that_is_ahead_of_the_holders_defers_nothing_by_changing_nodes():
    with EntryCluster(stall_timeout_s=10).start() as cluster:
        entry, *others = cluster.entries
        client = cluster.submit_request(sampling=LONG_OUTPUT, entry=entry)
        cluster.wait_until(lambda: len(client.stream.texts) > 10)
        cluster.network.partition([entry.host], [other.host for other in others])
        cluster.world.run_for(0.2)
        for machine in (entry, cluster.find_holder(0, 1)):
            machine.process.kill()
        for other in itertools.islice(itertools.cycle(others), 6):
            client.connect(other)
            cluster.world.run_for(3)
        assert_refused_on_time(cluster, client)


def test_tokens_that_a_client_receives_late_restart_the_timer():
    with EntryCluster(stall_timeout_s=10).start() as cluster:
        client = cluster.submit_request(sampling=LONG_OUTPUT)
        cluster.wait_until(lambda: client.stream.texts)
        client.disconnect()
        cluster.world.run_for(1.5)
        cluster.find_holder(0, 1).process.kill()
        cluster.world.run_for(4)
        client.connect()
        cluster.wait_until(lambda: client.is_finished)
        assert_refused_on_time(cluster, client)


def test_streams_of_a_node_that_reaches_no_stage_keep_their_priority_at_the_next_driver():
    with EntryCluster().start() as cluster:
        entry = cluster.entries[0]
        clients = [cluster.submit_request(sampling=LONG_OUTPUT, entry=entry) for _ in range(12)]
        cluster.wait_until(lambda: all(client.stream.texts for client in clients))
        cluster.network.partition([entry.host], [stage.host for stage in cluster.stages])
        cluster.world.run_for(12)
        assert all(cluster.world.now - client.stream.token_times[-1] < 1 for client in clients)


def test_holder_that_returns_from_a_partition_fails_no_request_that_waits_for_its_turn():
    with EntryCluster(stall_timeout_s=3).start() as cluster:
        for index in range(12):
            cluster.accept_request(cluster.entries[0], str(index), max_tokens=4000)
        cluster.world.run_for(5)
        cluster.isolate_machines(cluster.entries[2])
        cluster.world.run_for(10)
        for driver in cluster.entries[2].node.service.actor.driver_table.drivers.values():
            driver.handle_progress = lambda progress: None  # The first driver's heartbeats come too late.
        cluster.network.heal()
        cluster.world.run_for(10)
        assert not cluster.world.get_events("request_finished", status="failed")


def test_holder_that_reaches_the_driver_only_through_another_holder_follows_its_tokens():
    with EntryCluster(stall_timeout_s=3).start() as cluster:
        entry, holder, _ = cluster.entries
        cluster.network.add_conditions(LinkConditions(delay_s=0.1), *[[stage.host for stage in cluster.stages]] * 2)
        cluster.accept_request(entry, "request", max_tokens=4000).subscribe(lambda: None)
        cluster.world.run_for(1)
        cluster.network.partition([holder.host], [machine.host for machine in (entry, *cluster.stages)])
        for _ in range(40):
            cluster.world.run_for(0.3)
            assert cluster.find_request(holder, "request").outcome is None
        (state := cluster.resume_request(holder, "request")).subscribe(lambda: None)
        token_count = len(state.token_ids)
        cluster.world.run_for(6)
        assert state.outcome is None and len(state.token_ids) > token_count + 10


def test_later_token_on_another_holder_withdraws_a_refusal():
    with EntryCluster(stall_timeout_s=10).start() as cluster:
        client = cluster.submit_request(sampling=LONG_OUTPUT)
        cluster.wait_until(lambda: client.stream.texts)
        (driver,) = client.entry.node.service.actor.driver_table.drivers.values()
        driver.handle_progress = lambda progress: None  # The next driver's tokens do not arrive.
        cluster.network.partition([client.entry.host], [stage.host for stage in cluster.stages])
        cluster.world.run_for(7)
        cluster.find_holder(0, 1).process.kill()
        cluster.wait_until(lambda: client.is_finished)
        assert len(client.stream.texts) > 100
        assert_refused_on_time(cluster, client)


def test_timer_does_not_run_during_an_acceptance_that_outlasts_the_timeout():
    with EntryCluster(stall_timeout_s=1) as cluster:
        entries = [cluster.start_entry() for _ in range(3)]
        cluster.world.run_for(3)
        cluster.network.add_conditions(LinkConditions(delay_s=0.9))
        state = cluster.accept_request(entries[0], "request")
        assert cluster.get_driver(entries[0]).proposal is None
        accepted_at = cluster.world.now
        cluster.wait_until(lambda: state.outcome)
        assert 1 <= cluster.world.now - accepted_at <= 3


@pytest.mark.parametrize("silent", [False, True])
def test_unread_request_is_refused_after_the_loss_of_its_driver(silent):
    with EntryCluster(stall_timeout_s=5).start() as cluster:
        cluster.accept_request(cluster.entries[0], "request", max_tokens=400)
        cluster.world.run_for(1)
        for machine in (cluster.entries[0], cluster.find_holder(0, 1)):
            machine.process.kill(silent=silent)
        cluster.world.run_for(10)
        assert [event["error_code"] for event in cluster.world.get_events("request_finished")] == ["stage_unavailable"]


def test_request_without_a_client_is_refused_after_two_entry_nodes_and_a_stage_fall_silent():
    with EntryCluster(stall_timeout_s=8).start(entry_count=5) as cluster:
        cluster.accept_request(cluster.entries[0], "request", max_tokens=400)
        cluster.world.run_for(0.5)
        for machine in (*cluster.entries[:2], cluster.find_holder(0, 1)):
            machine.process.kill(silent=True)
        cluster.world.run_for(20)
        (takeover,), (refusal,) = map(cluster.world.get_events, ("request_taken_over", "request_finished"))
        assert refusal["error_code"] == "stage_unavailable"
        assert 8 <= refusal["time"] - takeover["time"] <= 10


def test_majority_refuses_a_request_that_a_cut_off_driver_ends_only_provisionally():
    with EntryCluster(stall_timeout_s=8).start() as cluster:
        entry, *others = cluster.entries
        (state := cluster.accept_request(entry, "request", max_tokens=100)).subscribe(lambda: None)
        cluster.world.run_for(0.1)
        cluster.isolate_machines(*others)
        cluster.world.run_for(15)
        cluster.network.heal()
        cluster.isolate_machines(*others, cluster.stages[0])
        cluster.world.run_for(15)
        cluster.network.heal()
        cluster.world.run_for(15)
        assert (state.status, state.is_provisional) == ("completed", True)
        assert [event["error_code"] for event in cluster.world.get_events("request_finished")] == ["stage_unavailable"]
        assert {cluster.find_request(each, "request").status for each in cluster.entries} == {"failed"}
        assert not entry.node.service.list_active_states()


@pytest.mark.extended
@pytest.mark.parametrize("delay_s", [0, 0.5, 1])
def test_silent_loss_on_a_long_ring_is_refused_on_time(delay_s):
    with EntryCluster(stall_timeout_s=10).start() as cluster:
        stage_hosts = [stage.host for stage in cluster.stages]
        cluster.network.add_conditions(LinkConditions(delay_s=0.4), stage_hosts, stage_hosts)
        cluster.world.run_for(15)
        client = cluster.submit_request(sampling=LONG_OUTPUT)
        cluster.wait_until(lambda: len(client.stream.texts) > 8)
        cluster.world.run_for(delay_s)
        cluster.find_holder(0, 1).process.pause()
        cluster.wait_until(lambda: client.is_finished)
        assert_refused_on_time(cluster, client)


def test_stall_is_not_backdated_beyond_a_late_delivery():
    with EntryCluster(stall_timeout_s=10).start() as cluster:
        client = cluster.submit_request(sampling=LONG_OUTPUT)
        cluster.wait_until(lambda: client.stream.texts)
        client.disconnect()
        cluster.world.run_for(1.5)
        cluster.find_holder(0, 0).process.pause()
        cluster.world.run_for(2)
        client.connect(client.entry)
        cluster.wait_until(lambda: client.is_finished)
        assert_refused_on_time(cluster, client)

"""S8: slow entry nodes and pipelines cause no takeover and no further copy."""

import pytest

from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.links import LinkConditions
from tests.support.entry import EntryCluster

LONG_OUTPUT = SamplingParams(max_tokens=4000, ignore_eos=True)


def starve_entries(cluster, duration_s):
    """Each entry node alternates between running for up to 0.5 s and stalling for up to 5 s."""
    world = cluster.world
    random, ends_at = world.create_random(), world.now + duration_s

    def pause(process):
        if world.now < ends_at:
            process.pause()
            world.call_later(random.uniform(0.5, 5), resume, process)

    def resume(process):
        process.resume()
        world.call_later(random.uniform(0.1, 0.5), pause, process)

    for entry in cluster.entries:
        pause(entry.process)


def accept_requests(cluster, request_count):
    for index in range(request_count):
        entry = cluster.entries[index % len(cluster.entries)]
        cluster.accept_request(entry, str(index), max_tokens=4000).subscribe(lambda: None)


def count_takeovers(cluster):
    return len(cluster.world.get_events("request_taken_over"))


@pytest.mark.parametrize("seed", range(2))
def test_starved_entry_nodes_keep_their_requests_and_holders(seed):
    with EntryCluster(seed).start(entry_count=6) as cluster:
        starve_entries(cluster, 75)
        cluster.world.run_for(20)
        calls = [
            entry.process.spawn(entry.node.service.submit_request(record, is_idempotent=True))
            for index, entry in enumerate(cluster.entries * 2)
            for record in [cluster.create_record(str(index), max_tokens=4000)]
        ]
        cluster.wait_until(lambda: all(call.done() for call in calls))
        for call in calls:
            call.result().subscribe(lambda: None)
        cluster.world.run_for(40)
        assert count_takeovers(cluster) == 0
        assert set(cluster.count_copies().values()) == {5}


def test_stalled_node_suspects_no_peer():
    with EntryCluster().start(entry_count=6) as cluster:
        entry = cluster.entries[0]
        cluster.network.add_conditions(LinkConditions(delay_s=0.15))
        stores = entry.node.service.log.stores
        for _ in range(6):
            cluster.world.run_for(31.1)
            entry.process.pause()
            cluster.world.run_for(4)
            entry.process.resume()
            assert not cluster.world.run_until(lambda: len(stores.responsive_peers) < 5, 1)


def test_cut_off_node_takes_over_no_request_of_its_peers():
    with EntryCluster().start() as cluster:
        cluster.submit_request(sampling=LONG_OUTPUT, entry=cluster.entries[0])
        cluster.world.run_for(1)
        cluster.isolate_machines(cluster.entries[1])
        cluster.world.run_for(23)
        assert count_takeovers(cluster) == 0


def test_resets_of_a_minority_cause_a_takeover_at_once():
    with EntryCluster().start(entry_count=5) as cluster:
        cluster.accept_request(cluster.entries[0], "request", max_tokens=400)
        cluster.world.run_for(1)
        for entry in cluster.entries[:2]:
            entry.process.kill()
        cluster.world.run_for(3)
        assert count_takeovers(cluster) == 1


def test_requests_that_stall_at_every_entry_node_stay_with_their_drivers():
    with EntryCluster().start() as cluster:
        accept_requests(cluster, 6)
        cluster.world.run_for(1)
        hosts = [entry.host for entry in cluster.entries]
        cluster.network.partition(hosts, [stage.host for stage in cluster.stages])
        for entry in cluster.entries:
            entry.node.dispatcher.has_usable_pipeline = lambda fingerprint: True
        cluster.world.run_for(40)
        assert cluster.sum_statistic("num_requests_waiting") > 0
        assert count_takeovers(cluster) == 0


def test_slow_disks_stop_adding_holders_to_each_write():
    with EntryCluster().start(entry_count=6) as cluster:
        for entry in cluster.entries:
            entry.disk.fsync_latency_s = 0.3
        for index in range(12):
            cluster.accept_request(cluster.entries[0], str(index), max_tokens=1)
        cluster.world.run_for(10)
        assert [cluster.count_copies()[str(index)] for index in range(6, 12)] == [5] * 6


@pytest.mark.extended
def test_cancel_does_not_wait_long_for_a_silent_driver_that_had_stalled():
    with EntryCluster().start() as cluster:
        driver, other, _ = cluster.entries
        for _ in range(4):
            driver.process.pause()
            cluster.world.run_for(8)
            driver.process.resume()
            cluster.world.run_for(2)
        cluster.accept_request(driver, "request", max_tokens=4000).subscribe(lambda: None)
        cluster.world.run_for(1)
        cluster.isolate_machines(driver)
        started_at = cluster.world.now
        assert cluster.cancel_request(other, "request").status == "cancelled"
        assert cluster.world.now - started_at < 5


@pytest.mark.extended
def test_cancel_has_every_token_of_a_driver_while_all_entry_nodes_stall():
    with EntryCluster().start() as cluster:
        starve_entries(cluster, 75)
        cluster.world.run_for(20)
        driver, other, _ = cluster.entries
        for index in range(3):
            state = cluster.accept_request(driver, str(index), is_idempotent=True, max_tokens=4000)
            state.subscribe(lambda: None)
            cluster.world.run_for(3)
            token_ids = cluster.cancel_request(other, str(index)).token_ids
            cluster.wait_until(lambda state=state: state.outcome)
            assert state.token_ids == token_ids

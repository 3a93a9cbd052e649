"""Requests without a client. All durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, StageConfig
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from tests.support.entry import EntryCluster

DETACHED_LIMIT = 128
SLOW_CONFIG = replace(SMALL_CONFIG, compute=ComputeConfig(delay_ms=100))


def submit_and_leave(cluster, count, max_tokens=512, **options):
    clients = []
    for _ in range(count):
        sampling = SamplingParams(max_tokens=max_tokens, ignore_eos=True)
        clients.append(client := cluster.submit_request([len(cluster.clients)] * 8, sampling, **options))
        cluster.wait_until(lambda client=client: client.is_accepted or client.error_codes)
        client.disconnect()
        cluster.world.run_for(0.5)
    return clients


def list_abandoned(cluster, clients):
    tasks = [client.look_up(cluster.entries[0]) for client in clients]
    cluster.wait_until(lambda: all(task.done() for task in tasks))
    outcomes = [task.result().outcome for task in tasks]
    return [index for index, outcome in enumerate(outcomes) if outcome and outcome.error_code == "abandoned"]


def test_submission_past_the_limit_abandons_the_oldest_request_of_its_own_user():
    with SimulatedCluster(config=SLOW_CONFIG).start() as cluster:
        entry = cluster.entries[0]
        clients = submit_and_leave(cluster, 1, entry=entry, user="other")
        clients += submit_and_leave(cluster, DETACHED_LIMIT, entry=entry, user="editor")
        cluster.world.run_for(2)
        assert list_abandoned(cluster, clients) == []
        clients += submit_and_leave(cluster, 1, entry=entry, user="editor")
        assert not any(client.error_codes for client in clients)
        assert list_abandoned(cluster, clients) == [1]


@pytest.mark.extended
def test_requests_that_lost_their_entry_node_are_not_abandoned_within_120_s():
    config = replace(SLOW_CONFIG, compute=ComputeConfig(delay_ms=300))
    with EntryCluster(config=config).start() as cluster:
        first, second, third = cluster.entries
        clients = [client for entry in (first, second) for client in submit_and_leave(cluster, 70, entry=entry)]
        first.process.kill()
        cluster.start_entry()
        cluster.world.run_for(10)
        second.process.kill()
        cluster.world.run_for(10)
        (fourth := cluster.entries[1]).process.kill()
        cluster.world.run_for(5)
        cluster.forget_stores(third, [second, fourth])
        cluster.world.run_for(5)
        cluster.start_entry()
        cluster.world.run_for(5)
        assert len(third.node.dispatcher.streams) > DETACHED_LIMIT
        (newest,) = submit_and_leave(cluster, 1, entry=third)
        assert newest.is_accepted and list_abandoned(cluster, clients) == []
        cluster.world.run_for(120)
        submit_and_leave(cluster, 1, entry=third)
        assert list_abandoned(cluster, clients)


@pytest.mark.extended
def test_requests_without_clients_complete_under_steady_load_on_a_small_kv_budget():
    model = replace(SMALL_CONFIG.model, max_context_tokens=140, max_output_tokens=100)
    config = replace(SMALL_CONFIG, model=model, stage=StageConfig(kv_budget_mib=0.01))  # It holds one request.
    with SimulatedCluster(config=config).start() as cluster:
        detached = [cluster.submit_request(entry=cluster.entries[0]) for _ in range(3)]
        for client in detached:
            client.handle_acceptance = type(client).disconnect
        cluster.wait_until(lambda: all(client.is_accepted for client in detached))
        attached = []
        while cluster.entries[0].node.dispatcher.streams:
            assert cluster.world.now < 120
            if sum(not client.is_finished for client in attached) < 20:
                attached.append(cluster.submit_request(entry=cluster.entries[1]))
                attached[-1].connect = lambda client=attached[-1]: type(client).connect(client, cluster.entries[1])
            cluster.world.run_for(0.05)
        for client in detached:
            client.connect()
        cluster.verify_completion(timeout_s=200)

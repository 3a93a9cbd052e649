"""The drain of a single model's last pipeline, while clients send a new prompt before the previous one ends."""

import pytest

from tests.placement.clusters import open_cluster, start_streams, wait_for_pipelines

pytestmark = pytest.mark.extended


def count_accepting_entries(cluster):
    return sum(bool(entry.node.model_selector.rank_models(1)) for entry in cluster.entries)


def run_load(cluster, is_done, timeout_s):
    """Return the seconds after which an entry node first refused prompts, or None."""
    started_at, refused_after_s, clients = cluster.world.now, None, []
    while not is_done():
        assert cluster.world.now - started_at < timeout_s
        if count_accepting_entries(cluster) < len(cluster.entries):
            refused_after_s = refused_after_s or cluster.world.now - started_at
        if count_accepting_entries(cluster) and sum(not client.is_finished for client in clients) < 2:
            clients += start_streams(cluster, 1, max_tokens=100)
        cluster.world.run_for(0.3)
    return refused_after_s


def test_drain_ends_under_steady_load_and_fails_no_accepted_request():
    with open_cluster() as cluster:
        stage = cluster.start(1).find_holder(0, 1)
        start_streams(cluster, 1, max_tokens=100)  # A drain that finds no request ends at once.
        drain = stage.process.spawn(stage.node.prepare_drain(lambda reason: None))
        assert run_load(cluster, drain.done, timeout_s=30) > 22
        stage.drain()
        cluster.wait_until(lambda: not stage.process.is_alive, 2)
        cluster.verify_completion(timeout_s=1)
        cluster.start_stage()
        wait_for_pipelines(cluster, 1, 3)
        assert count_accepting_entries(cluster) == len(cluster.entries)


def test_restart_with_sigterm_under_steady_load_refuses_no_prompt():
    with open_cluster() as cluster:
        stage = cluster.start(1).find_holder(0, 1)
        start_streams(cluster, 1, max_tokens=100)
        stage.drain()
        assert run_load(cluster, lambda: not stage.process.is_alive, timeout_s=25) is None
        assert count_accepting_entries(cluster) == len(cluster.entries)
        cluster.start_stage()
        cluster.verify_completion()


@pytest.mark.parametrize("is_load_steady", [False, True])
def test_sigterm_makes_a_drain_incomplete_only_if_requests_remain(is_load_steady):
    with open_cluster() as cluster:
        stage = cluster.start(1).find_holder(0, 1)
        start_streams(cluster, 1, max_tokens=100)
        stage.process.spawn(stage.node.prepare_drain(lambda reason: None))
        cluster.world.run_for(0.1)
        assert stage.node.check_health() == "draining"
        stage.drain()
        if is_load_steady:
            run_load(cluster, lambda: not stage.process.is_alive, timeout_s=25)
        cluster.wait_until(lambda: not stage.process.is_alive, 5)
        assert (stage.node.incomplete_drain_reason is not None) == is_load_steady


def test_drain_ends_under_steady_load_beside_a_whole_pipeline_that_is_not_ready():
    with open_cluster() as cluster:
        cluster.start(2)
        cluster.network.cut_links(cluster.find_holder(1, 1).host, udp=False)
        wait_for_pipelines(cluster, 1, 10)
        stage = cluster.find_holder(0, 1)
        start_streams(cluster, 1, max_tokens=100)  # A drain that finds no request ends at once.
        drain = stage.process.spawn(stage.node.prepare_drain(lambda reason: None))
        assert run_load(cluster, drain.done, timeout_s=30) > 22
        cluster.verify_completion(timeout_s=1)


def start_retirement(cluster):
    """Drain stage 0 of the only pipeline until its model is closed. Its requests then run for over 5 s more."""
    stage = cluster.start(1).find_holder(0, 0)
    start_streams(cluster, 12, max_tokens=512)
    stage.process.spawn(stage.node.prepare_drain(lambda reason: None))
    cluster.wait_until(lambda: not count_accepting_entries(cluster), 23)


def test_second_drain_does_not_reopen_a_retiring_model():
    with open_cluster() as cluster:
        start_retirement(cluster)
        stage = cluster.find_holder(0, 1)
        stage.process.spawn(stage.node.prepare_drain(lambda reason: None))
        assert not cluster.world.run_until(lambda: count_accepting_entries(cluster), 2, interval_s=0)


def test_new_ready_pipeline_reopens_a_retiring_model_at_once():
    with open_cluster() as cluster:
        start_retirement(cluster)
        for stage_index in range(3):
            cluster.start_stage(stage_index, 1)
        cluster.wait_until(lambda: cluster.is_ready(2), 3)
        assert count_accepting_entries(cluster) == len(cluster.entries)

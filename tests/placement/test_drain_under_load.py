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

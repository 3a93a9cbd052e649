"""The cluster serves as before after a drain, a `forget` or a pause."""

import pytest

from stagewire.api.cache_generations import CacheGenerations
from tests.support.entry import EntryCluster, create_key_in_shard

pytestmark = [pytest.mark.extended, pytest.mark.simulations]

MAX_ACCEPTANCE_S = 9.5  # 5 s for admission, and 4 s for a silent majority.


def test_restart_of_a_drained_entry_node_does_not_undo_its_drain():
    """A StatefulSet restarts the drained container, and the scale-in then sends it SIGTERM."""
    with EntryCluster().start() as cluster:
        keys, (survivor, lost, drained) = cluster.complete_requests(3), cluster.entries
        drained.drain(is_command=True)
        cluster.wait_until(lambda: drained.has_drained)
        restarted = cluster.start_entry(drained.disk, host=drained.host)
        cluster.world.run_for(15)
        restarted.drain()
        cluster.wait_until(lambda: restarted.has_drained)
        cluster.world.run_for(10)
        lost.lose_power()
        cluster.restart_entry(lost)
        cluster.world.run_for(70)
        for key in keys:
            cluster.verify_request(survivor, key)


def test_drain_of_the_last_pipeline_waits_for_the_requests_of_stopped_entry_nodes():
    with EntryCluster().start() as cluster:
        entries, stage = cluster.entries, cluster.find_holder(0, 1)
        state = cluster.accept_request(entries[0], "key", max_tokens=300)
        assert state.outcome is None
        for entry in entries:
            entry.process.kill()
        cluster.world.run_for(30)
        stage.drain(is_command=True)
        cluster.world.run_for(30)
        restarted, *_ = [cluster.start_entry(entry.disk, host=entry.host) for entry in entries]
        cluster.world.run_for(90)
        outcome = cluster.find_request(restarted, "key").outcome
        assert outcome.status == "completed", outcome
        cluster.verify_request(restarted, "key")


def test_prompts_share_a_cache_namespace_after_a_majority_was_forgotten():
    with EntryCluster() as cluster:
        generations = {}

        def create_generations(machine):
            if exchange := getattr(machine.node, "exchange", None):
                generations[machine] = CacheGenerations(exchange, machine.node.service.log)

        def count_namespaces():
            calls = (generations[survivor].resolve_scope("a" * 32, f"request-{index}") for index in range(3))
            return len(set(map(survivor.process.run_until_complete, calls)))

        cluster.start_callbacks.append(create_generations)
        survivor, *lost_entries = cluster.start().entries
        assert count_namespaces() == 1
        for entry in lost_entries:
            entry.process.kill()
        cluster.forget_stores(survivor, lost_entries)
        for _ in lost_entries:
            cluster.start_entry()
        cluster.wait_until(lambda: cluster.is_ready(1))
        cluster.world.run_for(20)
        assert count_namespaces() == 1


def test_prompt_is_accepted_in_time_after_its_node_was_paused_twice():
    with EntryCluster().start(entry_count=5) as cluster:
        (key,), (entry, _, *others) = cluster.complete_requests(1), cluster.entries
        for _ in range(2):
            entry.process.pause()
            cluster.world.run_for(9)
            entry.process.resume()
            cluster.world.run_for(5)
        cluster.wait_until(lambda: cluster.is_ready(1))
        for other in others:
            other.process.pause()
        started_at = cluster.world.now
        cluster.accept_request(entry, create_key_in_shard(key), is_idempotent=True)
        assert cluster.world.now - started_at < MAX_ACCEPTANCE_S

"""Failover, KV copies and the prefix cache on a simulated cluster. All durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.model.interface import BLOCK_POSITIONS, SamplingParams
from stagewire.model.synthetic import SyntheticStage
from stagewire.pipeline.kv_cache.block_receiver import BlockReceiver
from stagewire.pipeline.stage_messages import StoreBlocks
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.support.pipelines import (
    count_processed_positions,
    find_longest_gap,
    get_attempt_reasons,
    intercept_bulk_frames,
    start_streams,
)

PROMPT_COUNT = 1000
MAX_TOKENS = 200


def start_long_streams(cluster, count):
    return start_streams(cluster, count, PROMPT_COUNT, MAX_TOKENS)


def count_replayed_positions(cluster):
    return count_processed_positions(cluster) - len(cluster.clients) * (PROMPT_COUNT + MAX_TOKENS - 1)


@pytest.mark.parametrize("stage_index", range(3))
@pytest.mark.parametrize(("fault", "max_gap_s"), [("kill", 0.1), ("drain", 0.1), ("pause", 0.3)])
def test_streams_continue_from_the_standby(cluster, stage_index, fault, max_gap_s):
    clients = start_long_streams(cluster.start(pipeline_count=3), 6)
    stage = cluster.find_holder(0, stage_index)
    {"kill": stage.process.kill, "drain": stage.drain, "pause": stage.process.pause}[fault]()
    cluster.verify_completion()
    assert len(get_attempt_reasons(cluster)) > 1
    assert find_longest_gap(clients) < max_gap_s
    assert count_replayed_positions(cluster) <= len(clients) * 2 * BLOCK_POSITIONS


def test_streams_of_a_dead_pipeline_spread_over_the_others(cluster):
    start_streams(cluster.start(pipeline_count=4), 36)
    cluster.find_holder(0, 1).process.kill()
    cluster.world.run_for(1)
    moved = [event for event in cluster.world.get_events("attempt_started") if event["reason"] != "new"]
    assert {event["pipeline"] for event in moved} == {1, 2, 3}


@pytest.mark.parametrize("stage_index", range(3))
def test_replacement_in_the_only_pipeline_fetches_from_its_successor(cluster, stage_index):
    clients = start_long_streams(cluster.start(), 3)
    cluster.find_holder(0, stage_index).process.kill()
    cluster.start_stage(stage_index, 0)
    cluster.verify_completion()
    assert count_replayed_positions(cluster) <= len(clients) * 2 * BLOCK_POSITIONS


def test_corrupted_copies_cost_a_replay_only(cluster, monkeypatch):
    intercept_bulk_frames(monkeypatch, StoreBlocks, lambda link, payload: bytes(payload)[::-1])
    start_long_streams(cluster.start(pipeline_count=2), 4)
    cluster.find_holder(0, 1).process.kill()
    cluster.verify_completion()
    assert count_replayed_positions(cluster) >= PROMPT_COUNT


@pytest.mark.parametrize("has_hedges", [False, pytest.param(True, marks=pytest.mark.extended)])
def test_streams_leave_a_pipeline_that_turned_slow(cluster, monkeypatch, has_hedges):
    if not has_hedges:  # A hedge may win during the first slow lap.
        monkeypatch.setattr("stagewire.entry.scheduler.recovery.decide_hedge", lambda *_: None)
    clients = start_streams(cluster.start(pipeline_count=2), 6)
    stage, deadline = cluster.find_holder(0, 1), cluster.world.now + 20
    assert stage.node.stage.worker.sequences
    cluster.network.add_conditions(LinkConditions(delay_s=0.08), stage.host)
    cluster.wait_until(lambda: not stage.node.stage.worker.sequences, 20)
    assert not any(client.is_finished for client in clients)
    cluster.verify_completion(timeout_s=deadline - cluster.world.now)
    assert get_attempt_reasons(cluster) & ({"rebalance", "silence"} if has_hedges else {"rebalance"})


def submit_prompts_with_one_slow_link(cluster, pipeline_count):
    cluster.start(pipeline_count=pipeline_count).world.run_for(1)
    hosts = cluster.find_holder(0, 1).host, cluster.find_holder(0, 2).host
    cluster.network.add_conditions(LinkConditions(bytes_per_s=10_000), *hosts, one_way=True)
    for number in range(8 * pipeline_count):
        cluster.submit_request(range(number, number + PROMPT_COUNT), SamplingParams(max_tokens=1))


def test_waiting_prompts_leave_a_pipeline_with_a_slow_link(cluster):
    submit_prompts_with_one_slow_link(cluster, pipeline_count=2)
    cluster.verify_completion(timeout_s=15)  # The slow link alone needs about a minute for its 8 prompts.
    assert "rebalance" in get_attempt_reasons(cluster)


def test_prompt_that_failed_over_to_a_slow_pipeline_moves_again(cluster):
    submit_prompts_with_one_slow_link(cluster, pipeline_count=3)
    cluster.world.run_for(0.05)
    cluster.find_holder(1, 1).process.kill()
    cluster.verify_completion(timeout_s=20)


@pytest.mark.extended
def test_streams_of_full_pipelines_move_to_one_that_joins_later(cluster):
    start_streams(cluster.start(pipeline_count=2), 48)
    for stage_index in range(3):
        cluster.start_stage(stage_index, 2)
    cluster.wait_until(lambda: cluster.world.get_events("attempt_started", pipeline=2, reason="rebalance"), 5)
    cluster.verify_completion()


def test_prefix_cache_serves_the_same_api_key_only(cluster):
    entry = cluster.start(pipeline_count=3).entries[0]
    for principal in ("first", "first", "second"):
        cluster.submit_request(
            range(96), SamplingParams(max_tokens=5, ignore_eos=True), entry=entry, principal=principal
        )
        cluster.verify_completion()
    assert [client.stream.cached_tokens for client in cluster.clients] == [0, 80, 0]


def test_request_that_breaks_the_model_fails_alone(cluster, monkeypatch):
    def embed_tokens(self, token_ids, embed_valid_tokens=SyntheticStage.embed_tokens):
        if 999_999 in token_ids:
            raise ValueError("token id 999999 is out of range")
        return embed_valid_tokens(self, token_ids)

    monkeypatch.setattr(SyntheticStage, "embed_tokens", embed_tokens)
    start_streams(cluster.start(), 3)
    client = cluster.submit_request([999_999])
    cluster.wait_until(lambda: client.is_finished)
    assert client.stream.error_code == "generation_failed"
    cluster.clients.remove(client)
    cluster.verify_completion()
    assert len(cluster.world.get_events("epoch_started")) == 3


@pytest.mark.extended
def test_entry_node_behind_its_client_adopts_a_peers_tokens_when_a_partition_heals(cluster):
    first, second, third = cluster.start(pipeline_count=2).entries
    client = cluster.submit_request(sampling=SamplingParams(max_tokens=4000, ignore_eos=True), entry=first)
    cluster.wait_until(lambda: client.stream.texts)
    isolation = cluster.network.cut_links(second.host)
    cluster.wait_until(lambda: len(client.stream.texts) >= 2000)
    cluster.network.cut_links(second.host, [first.host, third.host])
    cluster.network.remove_rule(isolation)
    client.connect(second)
    cluster.world.run_for(6)
    cluster.network.heal()
    cluster.verify_completion(timeout_s=120)
    assert find_longest_gap([client]) < 15  # Regenerating 2,000 tokens takes 32 s.


@pytest.mark.parametrize("method", ["_store_range", "_store_rows"])
def test_memory_error_while_storing_a_copy_drops_only_that_copy(monkeypatch, method):
    def raise_memory_error(*arguments):
        calls.append(arguments)
        raise MemoryError

    calls, config = [], replace(SMALL_CONFIG, compute=ComputeConfig(delay_ms=10, prefill_delay_ms=10))
    monkeypatch.setattr(BlockReceiver, method, raise_memory_error)
    with SimulatedCluster(config=config).start(pipeline_count=2) as cluster:
        start_streams(cluster, 4, max_tokens=60)
        assert calls and get_attempt_reasons(cluster) == {"new"}
        cluster.find_holder(0, 1).process.kill()
        cluster.verify_completion()

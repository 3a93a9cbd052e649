"""Priority classes in the simulator. All durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, StageConfig
from stagewire.model.interface import BLOCK_POSITIONS, SamplingParams
from stagewire.pipeline.kv_cache.budget import BLOCK_OVERHEAD_BYTES
from stagewire.pipeline.messages import PROMISED_WAIT_S
from stagewire.pipeline.priority import Priority
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from tests.support.closed_loop import Load, run_loads
from tests.support.pipelines import find_longest_gap, get_attempt_reasons, list_first_token_waits

CONFIG = replace(SMALL_CONFIG, compute=ComputeConfig(delay_ms=20, prefill_delay_ms=1))
IDLE_TOKEN_TIME_S = 0.06  # Three stages.
STREAM_LIMIT = 9


@pytest.mark.parametrize(
    ("low", "high"),
    [
        (Priority.BATCH, Priority.DEFAULT),
        pytest.param(Priority.DEFAULT, Priority.INTERACTIVE, marks=pytest.mark.extended),
    ],
)
def test_flood_fills_an_idle_pipeline_and_yields_it_at_once(low, high):
    with SimulatedCluster(config=CONFIG).start() as cluster:
        flood, users = Load(cluster, low, 12), Load(cluster, high, 2, max_tokens=30)
        run_loads(cluster, 2, flood)
        assert run_loads(cluster, 2, flood)[0] > 47 and flood.refused_count
        assert sum(run_loads(cluster, 6, flood, users)) > 45
        assert users.refused_count == 0 and users.get_token_time() < 1.5 * IDLE_TOKEN_TIME_S
        assert max(list_first_token_waits(users.accepted[:-2])) < 0.3
        cluster.verify_completion()


def test_every_class_keeps_its_share_of_a_saturated_pipeline():
    with SimulatedCluster(config=CONFIG).start() as cluster:
        loads = []
        for priority in Priority:
            loads.append(Load(cluster, priority, STREAM_LIMIT - 1, max_tokens=120))
            run_loads(cluster, 1, loads[-1])
        assert [len(load.accepted) for load in loads] == [STREAM_LIMIT - 1] * 3
        batch, default, interactive = run_loads(cluster, 10, *loads)
        assert 3.5 < batch < 6 and 9 < default < 15 and interactive > 30
        assert find_longest_gap(loads[0].accepted) < 3


@pytest.mark.extended
def test_batch_prompts_delay_neither_prompts_nor_tokens_of_a_higher_class():
    with SimulatedCluster(config=CONFIG).start() as cluster:
        flood = Load(cluster, Priority.BATCH, 8, prompt_count=500, max_tokens=2)
        users = Load(cluster, Priority.DEFAULT, 4, prompt_count=20, max_tokens=40)
        run_loads(cluster, 3, flood)
        run_loads(cluster, 15, flood, users)
        cluster.verify_completion()
        assert users.refused_count == 0 and users.get_token_time() < 1.25 * 4 * 0.02
        assert max(list_first_token_waits(users.accepted)) < 1
        assert max(list_first_token_waits(flood.accepted)) < 15


def create_kv_bound_cluster(pipeline_count):
    """A pipeline has KV blocks for four requests of 100 + 100 tokens."""
    model = replace(CONFIG.model, max_context_tokens=200, max_output_tokens=100)
    budget_mib = 53 * (BLOCK_POSITIONS * model.kv_bytes_per_token + BLOCK_OVERHEAD_BYTES) / 2**20
    config = replace(CONFIG, model=model, stage=StageConfig(kv_budget_mib=budget_mib))
    return SimulatedCluster(config=config).start(pipeline_count)


def test_batch_leaves_half_of_the_kv_blocks_and_no_stream_loses_its_own():
    with create_kv_bound_cluster(1) as cluster:
        flood, users = Load(cluster, Priority.BATCH, 3, 100), Load(cluster, Priority.DEFAULT, 2, 100)
        run_loads(cluster, 2, flood)
        assert flood.refused_count and len(flood.accepted) == 2
        run_loads(cluster, 3, flood, users)
        assert users.refused_count == 0
        users.count = 4
        run_loads(cluster, 12, users)
        assert users.refused_count and all(client.is_finished for client in flood.accepted[:2])
        cluster.verify_completion()
        assert get_attempt_reasons(cluster) == {"new"} and find_longest_gap(cluster.clients) < 1


@pytest.mark.extended
def test_interrupted_stream_takes_the_kv_blocks_of_a_batch_stream():
    with create_kv_bound_cluster(2) as cluster:
        flood, users = Load(cluster, Priority.BATCH, 4, 100), Load(cluster, Priority.DEFAULT, 4, 100)
        run_loads(cluster, 1.5, flood)
        run_loads(cluster, 1.5, users)
        assert len(flood.accepted) == len(users.accepted) == 4
        cluster.find_holder(0, 1).process.kill()
        cluster.verify_completion()
        assert find_longest_gap(users.accepted) < 1 and find_longest_gap(flood.accepted) < PROMISED_WAIT_S / 2


def test_class_survives_the_loss_of_its_pipeline_and_of_its_entry_node():
    with SimulatedCluster(config=CONFIG).start(pipeline_count=2) as cluster:
        flood, users = Load(cluster, Priority.BATCH, 16, max_tokens=70), Load(cluster, Priority.DEFAULT, 2)
        run_loads(cluster, 2, flood)
        cluster.find_holder(0, 1).process.kill()
        cluster.entries[0].process.kill()
        cluster.world.run_for(2)
        assert {stream.priority for entry in cluster.entries for stream in entry.node.dispatcher.streams} == {
            Priority.BATCH
        }
        run_loads(cluster, 4, users)
        assert users.refused_count == 0 and users.get_token_time() < 1.25 * IDLE_TOKEN_TIME_S
        cluster.verify_completion()
        assert find_longest_gap(flood.accepted) < 3


def test_request_is_of_the_lowest_class_only_while_it_has_no_client():
    with SimulatedCluster(config=CONFIG).start() as cluster:
        left, users = Load(cluster, Priority.INTERACTIVE, 1, max_tokens=300), Load(cluster, Priority.DEFAULT, 6)
        run_loads(cluster, 1, left, users)
        (client,) = left.accepted
        client.disconnect()
        run_loads(cluster, 1, users)
        token_count = len(client.stream.texts)
        assert run_loads(cluster, 4, users)[0] > 43
        client.connect()
        cluster.world.run_for(0.5)
        assert token_count + 20 < len(client.stream.texts) < token_count + 40
        assert run_loads(cluster, 2, left, users)[0] > 0.7 / IDLE_TOKEN_TIME_S


@pytest.mark.extended
def test_batch_streams_get_turns_in_time_while_a_higher_class_takes_turns_too():
    model = replace(CONFIG.model, max_context_tokens=700, max_output_tokens=400)
    budget_mib = 6 * 44 * (BLOCK_POSITIONS * model.kv_bytes_per_token + BLOCK_OVERHEAD_BYTES) / 2**20
    config = replace(CONFIG, model=model, stage=StageConfig(kv_budget_mib=budget_mib))
    with SimulatedCluster(config=config).start(2) as cluster:
        flood, users = Load(cluster, Priority.BATCH, 6, 300, 400), Load(cluster, Priority.INTERACTIVE, 6, 300, 400)
        run_loads(cluster, 4, flood)
        run_loads(cluster, 4, users)
        assert len(flood.accepted) == len(users.accepted) == 6
        cluster.find_holder(0, 1).process.kill()
        cluster.verify_completion(400)
        assert find_longest_gap(cluster.clients) < 15


def test_batch_is_refused_for_a_while_after_a_higher_class():
    with SimulatedCluster(config=CONFIG).start() as cluster:
        entry, sampling = cluster.entries[0], SamplingParams(max_tokens=5, ignore_eos=True)
        users = [cluster.submit_request(None, sampling, entry=entry) for _ in range(2 * STREAM_LIMIT)]
        cluster.verify_completion()
        batch = cluster.submit_request(None, sampling, entry=entry, priority=Priority.BATCH)
        cluster.wait_until(lambda: batch.is_accepted or batch.error_codes)
        assert any(client.error_codes for client in users) and batch.error_codes == ["overloaded"]
        cluster.verify_completion(11)


def test_default_prompt_is_refused_after_a_shorter_interactive_one_found_the_queue_full():
    def submit_prompt(token_count, priority=Priority.DEFAULT):
        prompt_ids, entry = [len(cluster.clients)] * token_count, cluster.entries[0]
        client = cluster.submit_request(prompt_ids, SamplingParams(max_tokens=1), entry=entry, priority=priority)
        cluster.wait_until(lambda: client.is_accepted or client.error_codes)
        if not client.is_accepted:
            client.disconnect()
        return client

    with SimulatedCluster(config=replace(CONFIG, compute=ComputeConfig(prefill_delay_ms=10))).start() as cluster:
        users = [submit_prompt(400, Priority.INTERACTIVE) for _ in range(5)]
        assert users[0].is_accepted and not users[-1].is_accepted
        cluster.world.run_for(8)
        assert not submit_prompt(400).is_accepted and submit_prompt(40).is_accepted
        cluster.world.run_for(3)
        assert submit_prompt(400).is_accepted


def test_batch_requests_wait_for_the_prefix_that_they_share():
    with SimulatedCluster(config=CONFIG).start() as cluster:
        for number in range(4):
            prompt_ids, sampling = [*range(6000), *[number] * 40], SamplingParams(max_tokens=2)
            cluster.submit_request(prompt_ids, sampling, entry=cluster.entries[0], priority=Priority.BATCH)
            cluster.world.run_for(0.3)
        cluster.verify_completion()
        assert not any(client.error_codes for client in cluster.clients)
        assert all(client.stream.cached_tokens > 5900 for client in cluster.clients[1:])

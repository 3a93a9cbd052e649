"""Streams of a lower class beside the prompts of a higher one, when a pass has a fixed cost. Durations are virtual."""

import itertools

import pytest

from stagewire.config import ComputeConfig, Config, ModelConfig
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S
from stagewire.pipeline.priority import Priority
from tests.support.simulated_load import assert_no_failure, create_cluster, start_closed_loop, submit_prompt

CONFIG = Config(
    model=ModelConfig(stage_count=2, activation_bytes=256),
    compute=ComputeConfig(delay_ms=0.3, prefill_delay_ms=1, batch_delay_ms=40),
)
DURATION_S = 20


def measure_streams(cluster, clients, started_at):
    """Return the tokens of `clients` since `started_at`, and their longest gap."""
    series = [[*client.stream.token_times, cluster.world.now] for client in clients]
    gaps = [end - start for times in series for start, end in itertools.pairwise(times) if end > started_at]
    return len(gaps) - len(clients), max(gaps)


def run_workload(batch_count, default_count):
    """Return the measurements of the default streams and of the batch streams, and the finished prompts."""
    with create_cluster(config=CONFIG).start() as cluster:
        groups = []
        for count, priority in ((batch_count, Priority.BATCH), (default_count, Priority.DEFAULT)):
            groups.append([])
            for index in range(count):
                groups[-1].append(submit_prompt(cluster, 4, 1000, priority=priority, user=f"{priority}-{index}"))
                cluster.world.run_for(0.02)
        cluster.world.run_for(2)
        started_at, stream_count = cluster.world.now, len(cluster.clients)
        assert all(client.stream.texts for client in cluster.clients)
        start_closed_loop(cluster, lambda: submit_prompt(cluster, 1000, 1), 2, 0.1)
        cluster.world.run_for(DURATION_S)
        assert_no_failure(cluster)
        batch, default = (measure_streams(cluster, group, started_at) if group else (0, 0) for group in groups)
        return default, batch, sum(bool(client.stream.texts) for client in cluster.clients[stream_count:])


@pytest.mark.extended
@pytest.mark.parametrize("default_count", [4, 0])
def test_batch_streams_take_only_their_minimum_share_beside_default_prompts(default_count):
    (solo_token_count, solo_gap_s), _, solo_prompt_count = run_workload(0, default_count)
    (token_count, gap_s), (_, batch_gap_s), prompt_count = run_workload(200, default_count)
    assert token_count >= 0.8 * solo_token_count and gap_s <= 2 * solo_gap_s
    assert prompt_count >= 0.8 * solo_prompt_count
    assert batch_gap_s < MAX_QUEUE_TIME_S

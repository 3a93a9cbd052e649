"""More streams than the KV budget holds take turns. Durations are virtual."""

import pytest

from stagewire.config import ComputeConfig, Config, ModelConfig, StageConfig
from stagewire.pipeline.messages import MAX_TOKEN_WAIT_S
from tests.support.simulated_load import assert_no_failure, count_attempts, create_cluster, list_gaps, submit_prompt

CONFIG = Config(
    model=ModelConfig(stage_count=2, activation_bytes=256, kv_bytes_per_token=1024, max_context_tokens=1024),
    compute=ComputeConfig(delay_ms=8, prefill_delay_ms=2),
    stage=StageConfig(kv_budget_mib=8.6, kv_disk_mib=0),
)


@pytest.mark.extended
def test_streams_of_a_lost_full_pipeline_take_turns_within_the_planned_wait():
    with create_cluster(config=CONFIG).start(2) as cluster:
        clients = []
        for _ in range(28):
            clients.append(submit_prompt(cluster, 300, 300))
            cluster.world.run_for(0.6)
        cluster.wait_until(lambda: all(client.stream.texts for client in clients))
        lost_at = cluster.world.now
        cluster.find_holder(0, 1).process.kill()
        cluster.world.run_for(2 * MAX_TOKEN_WAIT_S)
        longest_gap_s = max(list_gaps(cluster, lost_at, cluster.world.now))
        assert_no_failure(cluster)
        assert count_attempts(cluster)["preempted"]
        assert longest_gap_s < MAX_TOKEN_WAIT_S

"""Routing prices the waits of the prompts that a new one would overtake. Durations are virtual."""

from stagewire.config import ComputeConfig, Config, ModelConfig
from tests.support.simulated_load import create_cluster, submit_prompt

CONFIG = Config(model=ModelConfig(stage_count=2, activation_bytes=1024), compute=ComputeConfig(prefill_delay_ms=1))


def test_prompt_joins_more_streams_instead_of_overtaking_a_long_prompt():
    with create_cluster(config=CONFIG) as cluster:
        cluster.start(pipeline_count=2)
        entry = cluster.entries[0]
        long_client = submit_prompt(cluster, 8000, 1, entry=entry, user="long")
        cluster.world.run_for(0.5)
        for index in range(8):
            submit_prompt(cluster, 300, 400, entry=entry, user=str(index))
            cluster.world.run_for(0.8)
        assert not long_client.is_finished
        pipelines = [event["pipeline"] for event in cluster.world.get_events("attempt_started")]
        assert pipelines[1:] == [1 - pipelines[0]] * 8

"""Prompts that need over 30 s of any pipeline's links. All durations are virtual."""

from msgspec.structs import replace

from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster

CONFIG = replace(SMALL_CONFIG, model=replace(SMALL_CONFIG.model, stage_count=2, activation_bytes=65536))


def test_prompts_that_are_late_in_any_case_fill_a_quarter_of_the_pipelines():
    with SimulatedCluster(config=CONFIG) as cluster:
        for pipeline, rate in enumerate((150, 125, 120, 120, 120)):
            cluster.limit_link_rate(rate, f"stage-{2 * pipeline}")
        cluster.start(pipeline_count=5).world.run_for(2)
        for number in range(3):
            cluster.submit_request(range(number, number + 6000), SamplingParams(max_tokens=1), user=str(number))
            cluster.world.run_for(1.5)
        assert [client.is_accepted for client in cluster.clients] == [True, True, False]
        assert not any(client.error_codes for client in cluster.clients[:2])

"""A healthy pipeline whose outputs are many seconds apart, as with a large model on CPUs."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.support.pipelines import count_processed_positions, get_attempt_reasons, list_first_token_waits


@pytest.mark.parametrize("prefill_delay_ms", [100, 400])
def test_slow_prefill_is_neither_hedged_nor_refused(prefill_delay_ms):
    config = replace(SMALL_CONFIG, compute=ComputeConfig(prefill_delay_ms=prefill_delay_ms))
    with SimulatedCluster(config=config).start(pipeline_count=2) as cluster:
        for number in range(2):
            cluster.submit_request(range(number, number + 200), SamplingParams(max_tokens=5, ignore_eos=True))
        cluster.verify_completion(timeout_s=200)
        assert get_attempt_reasons(cluster) == {"new"}


def test_hedge_of_a_long_prompt_ends_once_its_pipeline_advances_again():
    prompt_count, config = 2000, replace(SMALL_CONFIG, compute=ComputeConfig(prefill_delay_ms=5))
    with SimulatedCluster(config=config).start(pipeline_count=2) as cluster:
        cluster.submit_request(range(prompt_count), SamplingParams(max_tokens=5, ignore_eos=True))
        cluster.world.run_for(1)
        stage = cluster.find_holder(cluster.world.get_events("attempt_started")[0]["pipeline"], 0)
        stage.process.pause()
        cluster.wait_until(lambda: "silence" in get_attempt_reasons(cluster))
        stage.process.resume()
        cluster.verify_completion()
        assert count_processed_positions(cluster) < 1.25 * prompt_count


def test_prompt_is_not_computed_again_after_a_pause_of_half_a_second():
    config = replace(SMALL_CONFIG, compute=ComputeConfig(prefill_delay_ms=1))
    with SimulatedCluster(config=config).start(pipeline_count=2) as cluster:
        cluster.submit_request(range(2000), SamplingParams(max_tokens=1))
        cluster.world.run_for(1)
        stage = cluster.find_holder(cluster.world.get_events("attempt_started")[0]["pipeline"], 1)
        stage.process.pause()
        cluster.world.run_for(0.5)
        stage.process.resume()
        cluster.verify_completion()
        assert get_attempt_reasons(cluster) == {"new"}


def test_hedge_of_a_long_prompt_does_not_wait_long_for_the_silent_stage():
    config = replace(SMALL_CONFIG, compute=ComputeConfig(prefill_delay_ms=5))
    with SimulatedCluster(config=config).start(pipeline_count=2) as cluster:
        client = cluster.submit_request(range(3000), SamplingParams(max_tokens=1))  # Its prefill takes 15 s.
        cluster.world.run_for(1)
        stage = cluster.find_holder(cluster.world.get_events("attempt_started")[0]["pipeline"], 1)
        target = cluster.find_holder(1 - cluster.world.get_events("attempt_started")[0]["pipeline"], 1)
        cluster.network.add_conditions(LinkConditions(delay_s=100), stage.host, target.host)
        stage.set_hung(True)
        cluster.verify_completion()
        assert max(list_first_token_waits([client])) < 22

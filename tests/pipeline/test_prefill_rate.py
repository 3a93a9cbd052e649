"""The achieved prefill rate, when a chunk takes longer than the interval between heartbeats. Durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster

POSITION_TIME_S = 0.001


def test_prompt_is_admitted_while_the_first_chunk_of_a_backlog_is_unfinished():
    def sample_until_finished():
        times_s.append(view.position_time_s)
        if len(cluster.clients) == 1 and view.status.cost.achieved_position_s:
            cluster.submit_request(range(1, 4000), SamplingParams(1), entry=entry)
        return client.is_finished

    compute = ComputeConfig(prefill_delay_ms=1000 * POSITION_TIME_S, batch_delay_ms=30)
    config = replace(SMALL_CONFIG, model=replace(SMALL_CONFIG.model, stage_count=1), compute=compute)
    with SimulatedCluster(config=config).start() as cluster:
        entry, times_s = cluster.entries[0], []
        (view,) = entry.node.dispatcher.views.values()
        client = cluster.submit_request(range(2000), SamplingParams(1), entry=entry)
        cluster.wait_until(sample_until_finished)
        cluster.verify_completion()
        assert [item.error_codes for item in cluster.clients] == [[], []]
        assert max(times_s) < 4 * POSITION_TIME_S


@pytest.mark.extended
def test_first_round_trip_of_a_backlog_does_not_count_towards_its_rate():
    compute = ComputeConfig(prefill_delay_ms=1000 * POSITION_TIME_S, batch_delay_ms=100)
    config = replace(SMALL_CONFIG, model=replace(SMALL_CONFIG.model, stage_count=8), compute=compute)
    with SimulatedCluster(config=config).start() as cluster:
        batcher, times_s = cluster.find_holder(0, 0).node.stage.head.table.batcher, []
        cluster.submit_request(range(4097), SamplingParams(1))
        cluster.wait_until(lambda: batcher.finished_count and len(batcher.in_flight) == 1)
        client = cluster.submit_request(range(1, 8000), SamplingParams(1))
        cluster.wait_until(lambda: times_s.append(batcher.cost.achieved_position_s) or client.is_finished)
        assert POSITION_TIME_S < max(times_s) < 4 * POSITION_TIME_S

"""The achieved prefill rate, when a chunk takes longer than the interval between heartbeats. Durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster

POSITION_TIME_S = 0.001


@pytest.mark.xfail(strict=True, reason="a prompt gets a false 429 while the first chunk of a backlog is unfinished")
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
        (view,) = entry.node.dispatcher.router.views.values()
        client = cluster.submit_request(range(2000), SamplingParams(1), entry=entry)
        cluster.wait_until(sample_until_finished)
        cluster.verify_completion()
        assert [item.error_codes for item in cluster.clients] == [[], []]
        assert max(times_s) < 4 * POSITION_TIME_S

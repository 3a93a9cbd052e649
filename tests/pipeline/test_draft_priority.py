"""Drafts beside streams of a lower class. Durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.pipeline.priority import Priority
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.support.simulated_load import submit_prompt


def count_new_tokens(cluster, client):
    cluster.world.run_for(5)
    initial_count = len(client.stream.texts)
    cluster.world.run_for(20)
    return len(client.stream.texts) - initial_count


@pytest.mark.extended
def test_batch_streams_leave_an_interactive_stream_its_drafts():
    model = replace(SMALL_CONFIG.model, stage_count=4, draft_acceptance=0.8)
    with SimulatedCluster(config=replace(SMALL_CONFIG, model=model, compute=ComputeConfig(delay_ms=5))) as cluster:
        cluster.network.add_conditions(LinkConditions(delay_s=0.1))
        client = submit_prompt(cluster.start(), 20, 1000, priority=Priority.INTERACTIVE)
        alone_count = count_new_tokens(cluster, client)
        for _ in range(60):
            submit_prompt(cluster, 5, 1000, priority=Priority.BATCH)
            cluster.world.run_for(0.1)
        shared_count = count_new_tokens(cluster, client)
        assert shared_count and not client.is_finished
        assert shared_count > 2 / 3 * alone_count

"""`cached_tokens` counts only the positions that other requests computed."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.entry.scheduler.stream import AttemptReason
from stagewire.model.interface import BLOCK_POSITIONS, SamplingParams
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster

CONFIG = replace(SMALL_CONFIG, compute=ComputeConfig(delay_ms=5, prefill_delay_ms=1))
SAMPLING = SamplingParams(max_tokens=20, ignore_eos=True)
SHARED_COUNT = 4 * BLOCK_POSITIONS


@pytest.mark.parametrize("pipeline_count", [1, 2])
def test_attempt_that_counts_as_new_omits_the_blocks_of_an_earlier_one(pipeline_count):
    """A second driver starts such an attempt if it knows of no progress. With two pipelines, it finds the copies."""
    with SimulatedCluster(config=CONFIG).start(pipeline_count) as cluster:
        cluster.submit_request(range(SHARED_COUNT + 1), SAMPLING, user="user")
        cluster.verify_completion()
        entry = cluster.entries[0]
        client = cluster.submit_request(range(400), SAMPLING, entry=entry, user="user")
        cluster.world.run_for(0.25)
        (stream,) = entry.node.dispatcher.streams
        target = next(iter(stream.list_alternatives()), None)
        entry.process.run(entry.node.dispatcher._table.replace_attempts, [stream.attempt], AttemptReason.NEW, target)
        attempt = stream.attempt
        cluster.verify_completion()
        assert attempt.start_position > SHARED_COUNT == client.stream.cached_tokens

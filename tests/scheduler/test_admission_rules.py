"""Every rule of admission applies again after a wait. Durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, EntryConfig
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster

MODEL = replace(SMALL_CONFIG.model, stage_count=8)
PROMPT_COUNT = 720  # The second such prompt must wait briefly for the queue.


@pytest.mark.parametrize(("stream_limit", "expected_codes"), [(3, []), (2, ["overloaded"])])
def test_prompt_that_waited_for_the_queue_does_not_exceed_the_stream_limit(stream_limit, expected_codes):
    entry_config = EntryConfig(max_streams_per_pipeline=stream_limit)
    config = replace(SMALL_CONFIG, model=MODEL, compute=ComputeConfig(20, 10), entry=entry_config)
    with SimulatedCluster(config=config).start() as cluster:
        entry, other_entry, _ = cluster.entries
        cluster.submit_request([1] * PROMPT_COUNT, entry=entry)
        cluster.world.run_for(0.5)
        client = cluster.submit_request([2] * PROMPT_COUNT, entry=entry)
        cluster.world.run_for(0.05)
        assert not client.is_accepted and not client.error_codes
        cluster.submit_request([3], entry=other_entry)
        cluster.wait_until(lambda: client.is_accepted or client.error_codes, 5)
        assert client.error_codes == expected_codes

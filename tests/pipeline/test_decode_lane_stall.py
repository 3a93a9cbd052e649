"""The connection of a ring's tokens stalls, while those of its prompts work. Durations are virtual."""

import itertools

from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.messages import DECODE_LANE
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster


def test_progress_of_a_prompt_does_not_delay_the_hedge_of_a_stream(monkeypatch):
    def drop_tokens(node_id, lane, header, payload):
        if lane != DECODE_LANE:
            send_frame(node_id, lane, header, payload)

    config = replace(SMALL_CONFIG, compute=ComputeConfig(prefill_delay_ms=1))
    with SimulatedCluster(config=config).start() as cluster:
        system, entry = cluster.find_holder(0, 1).node.system, cluster.entries[0]
        client = cluster.submit_request(sampling=SamplingParams(200, ignore_eos=True), entry=entry)
        cluster.submit_request(range(3000), SamplingParams(1), entry=entry)
        for stage_index in range(config.model.stage_count):
            cluster.world.run_for(0.01)
            cluster.start_stage(stage_index, 1)
        cluster.wait_until(lambda: cluster.is_ready(2))
        assert not cluster.clients[1].stream.token_times
        send_frame = system.send_frame
        monkeypatch.setattr(system, "send_frame", drop_tokens)
        cluster.verify_completion()
        assert max(later - earlier for earlier, later in itertools.pairwise(client.stream.token_times)) < 0.5

"""Prefill over several connections, on a simulated cluster. All durations are virtual."""

import pytest

from stagewire.config import Config, ModelConfig
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.execution.worker import Worker
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.support.pipelines import count_processed_positions

ACTIVATION_BYTES = 4096
SAMPLING = SamplingParams(max_tokens=3, ignore_eos=True)
# Each connection carries 100 positions/s.
DISTANT_LINK = LinkConditions(delay_s=0.1, jitter_s=0.1, loss_rate=0.01, bytes_per_s=100 * ACTIVATION_BYTES)


def test_prompt_and_its_cached_continuation_cross_a_distant_stage_on_several_connections():
    config = Config(model=ModelConfig(stage_count=3, activation_bytes=ACTIVATION_BYTES, kv_bytes_per_token=16))
    with SimulatedCluster(config=config) as cluster:
        cluster.start(pipeline_count=1)
        cluster.network.add_conditions(DISTANT_LINK, cluster.find_holder(0, 1).host)
        cluster.world.run_for(5)
        for prompt_count in (4000, 8000):
            started_at = cluster.world.now
            client = cluster.submit_request(range(prompt_count), SAMPLING)
            cluster.wait_until(lambda client=client: client.is_finished)
            assert cluster.world.now - started_at < 12
        cluster.verify_completion()
        assert count_processed_positions(cluster) < 8100
        assert cluster.world.get_events("activation_rejected") == []


@pytest.mark.parametrize("min_position", [16, 1000], ids=["prefill", "decode"])
def test_skipped_position_ends_the_attempt(cluster, monkeypatch, min_position):
    worker = cluster.start(pipeline_count=1).find_holder(0, 1).node.stage.worker
    accept_batch, shifts = Worker.accept_batch, [1]

    def shift_position(self, sender, batch, payload):
        if self is worker and shifts and batch.segments[0][1] >= min_position:
            attempt_id, position, *others = batch.segments[0]
            batch.segments[0] = attempt_id, position + shifts.pop(), *others
        accept_batch(self, sender, batch, payload)

    monkeypatch.setattr(Worker, "accept_batch", shift_position)
    cluster.submit_request(range(1000), SAMPLING)
    cluster.verify_completion()
    assert cluster.world.get_events("activation_rejected")[0]["reason"] == "gap"
    assert len(cluster.world.get_events("attempt_started")) == 2


def test_statistics_tell_device_time_from_a_link_that_limits_the_prefill():
    config = Config(model=ModelConfig(stage_count=3, activation_bytes=ACTIVATION_BYTES, kv_bytes_per_token=16))
    with SimulatedCluster(config=config) as cluster:
        cluster.start(pipeline_count=1)
        stages = [cluster.find_holder(0, index) for index in range(3)]
        slow_link = LinkConditions(payload_bytes_per_s=1000 * ACTIVATION_BYTES)
        cluster.network.add_conditions(slow_link, stages[1].host, one_way=True)
        cluster.world.run_for(5)
        client = cluster.submit_request(range(4000), SamplingParams(max_tokens=21, ignore_eos=True))
        cluster.wait_until(lambda: client.is_finished)
        statistics = [stage.node.get_statistics() for stage in stages]
        for values in statistics:
            assert values["decode_seconds_total"] == pytest.approx(20 * config.compute.delay_ms / 1000, rel=0.1)
            assert values["prefill_seconds_total"] == pytest.approx(4 * config.compute.prefill_delay_ms, rel=0.1)
        assert [values["link_backlog_seconds_total"] for values in statistics[1:]] == [pytest.approx(4, abs=1), 0]

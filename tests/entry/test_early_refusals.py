"""`stage_unavailable` never ends a stream that has just advanced. Times are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SMALL_CONFIG
from tests.support.entry import EntryCluster

pytestmark = [pytest.mark.extended, pytest.mark.simulations]


def test_client_from_a_partition_continues_however_few_tokens_it_gained():
    model = replace(SMALL_CONFIG.model, stage_count=2)
    config = replace(SMALL_CONFIG, model=model, compute=ComputeConfig(prefill_delay_ms=40))
    with EntryCluster(config=config, stall_timeout_s=10).start() as cluster:
        lost_entry, *others = cluster.entries
        client = cluster.submit_request(range(600), SamplingParams(max_tokens=400, ignore_eos=True), entry=lost_entry)
        cluster.world.run_for(2)
        other_hosts = [other.host for other in others]
        cluster.network.partition(other_hosts, [machine.host for machine in (lost_entry, *cluster.stages)])
        cluster.world.run_until(lambda: len(client.stream.texts) > 2, 60)
        assert client.stream.texts and cluster.world.get_events("request_finished", status="failed")
        client.disconnect()
        lost_entry.process.kill()
        client.connect(others[0])
        cluster.world.run_for(2)
        cluster.network.heal()
        cluster.wait_until(lambda: client.is_finished)
        assert len(client.stream.texts) == 400


def test_replay_on_a_healthy_pipeline_is_not_refused():
    model = replace(SMALL_CONFIG.model, stage_count=2)
    config = replace(SMALL_CONFIG, model=model, compute=ComputeConfig(prefill_delay_ms=35))
    with EntryCluster(config=config).start() as cluster:
        client = cluster.submit_request(range(600), SamplingParams(max_tokens=1))  # Its prefill takes 21 s.
        for uptime_s, outage_s in [(3, 34), (15, 1)]:
            assert not cluster.world.run_until(lambda: client.is_finished, uptime_s)
            for stage in (stages := cluster.stages):
                stage.process.kill()
            cluster.world.run_for(outage_s)
            for stage in stages:
                cluster.start_stage(stage.stage_index, stage.pipeline, host=stage.host)
        cluster.world.run_until(lambda: client.is_finished, 60)
        assert client.stream.error_code is None and len(client.stream.texts) == 1

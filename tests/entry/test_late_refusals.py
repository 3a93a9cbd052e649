"""`stage_unavailable` arrives on time after a resume, and while stages restart. Times are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SMALL_CONFIG
from tests.support.entry import EntryCluster
from tests.support.known_bugs import KnownBugError, expect_symptom

pytestmark = [pytest.mark.extended, pytest.mark.simulations]

TOLERANCE_S = 2


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a client that is ahead of a failure restarts its request")
def test_resume_of_a_refused_request_gets_the_refusal_at_once():
    with EntryCluster(stall_timeout_s=10).start() as cluster:
        lost_entry, *others = cluster.entries
        client = cluster.submit_request(sampling=SamplingParams(max_tokens=4000, ignore_eos=True), entry=lost_entry)
        cluster.wait_until(lambda: len(client.stream.texts) > 10)
        cluster.network.partition([lost_entry.host], [other.host for other in others])
        cluster.world.run_for(0.2)  # The client receives tokens that the other entry nodes lack.
        client.disconnect()
        for machine in (lost_entry, *cluster.stages):
            machine.process.kill()
        cluster.world.run_for(20)
        assert cluster.find_request(others[0], client.request_id).status == "failed"
        resumed_at = cluster.world.now
        client.connect(others[0])
        cluster.wait_until(lambda: client.is_finished)
        assert client.stream.error_code == "stage_unavailable"
        with expect_symptom():
            assert client.stream.ended_at - resumed_at <= TOLERANCE_S


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="the stall timer counts a lost attempt only at the next one"
)
def test_prompt_is_refused_on_time_while_its_stages_restart_repeatedly():
    model = replace(SMALL_CONFIG.model, stage_count=2)
    config = replace(SMALL_CONFIG, model=model, compute=ComputeConfig(prefill_delay_ms=20))
    with EntryCluster(config=config).start() as cluster:
        client = cluster.submit_request(range(600), SamplingParams(max_tokens=1))  # Its prefill takes 12 s.
        loss_times = []
        while len(loss_times) < 12 and not cluster.world.run_until(lambda: client.is_finished, 8):
            loss_times.append(cluster.world.now)
            for stage in (stages := cluster.stages):
                stage.process.kill()
            cluster.world.run_for(1)
            for stage in stages:
                cluster.start_stage(stage.stage_index, stage.pipeline, host=stage.host)
        assert client.stream.error_code == "stage_unavailable"
        with expect_symptom():
            assert client.stream.ended_at - loss_times[0] <= cluster.config.entry.stall_timeout_s + TOLERANCE_S


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a client that is ahead of a failure restarts its request")
@pytest.mark.parametrize("lead_s", [3, 8])
def test_client_that_is_seconds_ahead_of_a_refusal_gets_it_that_much_later(lead_s):
    with EntryCluster(stall_timeout_s=10).start() as cluster:
        lost_entry, *others = cluster.entries
        client = cluster.submit_request(sampling=SamplingParams(max_tokens=4000, ignore_eos=True), entry=lost_entry)
        cluster.wait_until(lambda: len(client.stream.texts) > 10)
        cluster.isolate_machines(*others)
        cluster.world.run_for(lead_s)
        client.disconnect()
        for machine in (lost_entry, *cluster.stages):
            machine.process.kill()
        cluster.network.heal()
        cluster.wait_until(lambda: cluster.world.get_events("request_finished", status="failed"))
        failed_at = cluster.world.now  # The time without a driver has delayed it.
        client.connect(others[0])
        cluster.wait_until(lambda: client.is_finished)
        assert client.stream.error_code == "stage_unavailable"
        assert client.stream.token_times[-1] + 10 <= client.stream.ended_at
        with expect_symptom():
            assert client.stream.ended_at <= failed_at + lead_s + 1

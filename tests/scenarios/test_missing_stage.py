"""One pipeline of real processes loses a stage during the first prefills, or in mid-stream."""

import time

import pytest

from stagewire.config import Config
from stagewire.testing.scenario import open_scenario
from stagewire.testing.workloads import WorkloadSpec
from tests.support.scenarios import print_measurement, verify_scenario, wait_for_tokens

pytestmark = [pytest.mark.extended, pytest.mark.missing_stage, pytest.mark.parametrize("phase", ["prefill", "decode"])]


def run_outage(directory, phase, replacement_delay_s):
    """Return the streams that were in flight at the kill, the time of the kill, and that of the replacement."""
    workload = WorkloadSpec(name="chat", output_tokens=512 if phase == "decode" else None)
    with (
        open_scenario(directory, Config(), pipeline_count=1) as scenario,
        scenario.run_load(workload, warmup_s=0) as load,
    ):
        if phase == "decode":
            wait_for_tokens(scenario.cluster, load, 3000)
        else:
            time.sleep(5)
        stage = scenario.cluster.find_stage(0, 3)
        killed_at = time.time()
        fault = scenario.injector.kill_node(stage)
        time.sleep(replacement_delay_s)
        replaced_at = time.time()
        fault.heal()
        time.sleep(12)
    history, _ = verify_scenario(scenario, error_codes=["stage_unavailable"])
    streams = [stream for stream in history.accepted_streams if stream.accepted_at < killed_at < stream.ended_at - 1]
    assert len(streams) >= 10
    return streams, killed_at, replaced_at


def test_streams_resume_within_5_seconds_of_a_replacement_that_joins_40_seconds_late(tmp_path, phase):
    streams, _, replaced_at = run_outage(tmp_path, phase, 40)
    assert {stream.outcome for stream in streams} == {"completed"}
    resumed_at = max(min(arrival for arrival in stream.token_times if arrival > replaced_at) for stream in streams)
    print_measurement(f"{len(streams)} streams resumed {resumed_at - replaced_at:.2f} s after the replacement started")
    assert resumed_at - replaced_at < 5


def test_streams_end_with_stage_unavailable_after_60_seconds(tmp_path, phase):
    streams, killed_at, _ = run_outage(tmp_path, phase, 64)
    assert {stream.error_code for stream in streams} == {"stage_unavailable"}
    delays = sorted(stream.ended_at - killed_at for stream in streams)
    print_measurement(f"{len(streams)} streams ended after {delays[0]:.2f} to {delays[-1]:.2f} s")
    assert 60 <= delays[0] <= delays[-1] <= 62

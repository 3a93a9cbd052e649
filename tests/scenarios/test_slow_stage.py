"""A spare replaces a slow or stuttering stage process of the only pipeline."""

import time

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig, Config
from stagewire.launcher.event_logs import select_events
from stagewire.testing.scenario import open_scenario
from stagewire.testing.workloads import WorkloadSpec
from tests.support.scenarios import print_measurement, verify_scenario, wait_for_tokens

pytestmark = pytest.mark.extended

WORKLOAD = WorkloadSpec(prompt_tokens=64, output_tokens=64, stream_count=4)
SLOW_CONFIG = replace(Config(), compute=ComputeConfig(delay_ms=100.0, prefill_delay_ms=1.0))


@pytest.mark.parametrize("fault", ["slow", "stuttering"])
def test_spare_serves_within_15_s(tmp_path, fault):
    def get_node_config(spec):
        return SLOW_CONFIG if fault == "slow" and spec.stage_index == 3 else Config()

    with (
        open_scenario(tmp_path, Config(), pipeline_count=1, spare_count=1, get_node_config=get_node_config) as scenario,
        scenario.run_load(WORKLOAD, warmup_s=0) as load,
    ):
        cluster = scenario.cluster
        stage, started_at = cluster.find_stage(0, 3), time.monotonic()
        scenario.injector.record_fault("pause", [stage])
        while not select_events(stage.read_events(), "name_released"):
            assert time.monotonic() - started_at < 15
            if fault == "stuttering":
                stage.pause()
            time.sleep(0.4)
            stage.resume()
            time.sleep(0.1)
        cluster.wait_until(lambda: stage not in cluster.get_ready_pipelines().get(0, [stage]), "the spare", 15)
        elapsed_s = time.monotonic() - started_at
        assert elapsed_s < 15
        wait_for_tokens(cluster, load)
        problems = cluster.fetch_json(cluster.entries[0], "/v1/cluster")["problems"]
        assert [problem["severity"] for problem in problems if "slow node" in problem["message"]] == ["notice"]
    _, events = verify_scenario(scenario)
    assert [event["member_id"] for event in select_events(events, "member_slow")] == [stage.node_id]
    print_measurement(f"the spare served after {elapsed_s:.1f} s")

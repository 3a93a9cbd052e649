"""A process with a stale view, a stale address or a stale wiring processes nothing."""

import dataclasses
import time

import pytest

from stagewire.config import Config
from stagewire.launcher.event_logs import select_events
from stagewire.testing.scenario import open_scenario
from stagewire.testing.workloads import WorkloadSpec
from tests.support.scenarios import (
    fetch_metric,
    print_measurement,
    requires_network,
    verify_scenario,
    wait_for_event,
    wait_for_tokens,
)

pytestmark = pytest.mark.extended

WORKLOAD = WorkloadSpec(output_tokens=128)


def get_last_processing_time(node):
    reports = select_events(node.read_events(), "epoch_progress", "epoch_ended")
    return max((report["last_processed_at"] or 0 for report in reports), default=0)


@requires_network
@pytest.mark.parametrize("joiner_index", [0, 3])
def test_late_joiner_with_a_view_10_seconds_old_is_not_wired_to_its_retired_successor(tmp_path, joiner_index):
    with (
        open_scenario(tmp_path, Config(), has_network=True, has_metrics=True, pipeline_count=1) as scenario,
        scenario.run_load(WORKLOAD, warmup_s=0) as load,
    ):
        cluster, injector = scenario.cluster, scenario.injector
        wait_for_tokens(cluster, load)
        drained, retired = cluster.find_stage(0, joiner_index), cluster.find_stage(0, joiner_index + 1)
        vacancy = injector.drain_node(drained).record
        drained.process.wait(30)
        pause = injector.pause_node(retired)
        spec = cluster.create_stage_spec(joiner_index, 0)
        heal_partition = injector.network.partition_hosts([retired.spec.host, spec.host])
        successor = cluster.start_node(cluster.create_stage_spec(joiner_index + 1, 0))
        wait_for_event(cluster, successor, "name_claimed")
        time.sleep(10)

        # The joiner's only source is the retired stage, in whose view that stage still holds its name.
        joiner = cluster.start_node(spec, seeds=[retired.spec.address])
        wait_for_event(cluster, joiner, "node_started")
        pause.heal()
        wait_for_event(cluster, joiner, "name_claimed")
        assert select_events(retired.read_events(), "claim_lost") == []
        assert fetch_metric(joiner, "membership_live_members") == len(cluster.entries + cluster.stages) - 1
        heal_partition()
        vacancy.ended_at = time.time()
        wiring = wait_for_event(cluster, joiner, "epoch_started")
        assert wait_for_event(cluster, retired, "claim_lost")["holder_id"] == successor.node_id
        wait_for_tokens(cluster, load)
    verify_scenario(scenario, exercised=["resume"])
    assert wiring["members"][joiner_index + 1] == successor.node_id
    assert joiner_index != 0 or select_events(joiner.read_events(), "epoch_aborted")[0]["time"] < wiring["time"]
    assert get_last_processing_time(retired) < successor.started_at
    print_measurement(f"wired {wiring['time'] - vacancy.ended_at:.2f} s after the joiner reached the cluster")


@requires_network
@pytest.mark.parametrize("new_stage_index", [3, 5], ids=["same_name", "other_name"])
def test_new_process_at_a_retired_address_rejects_the_traffic_of_the_old_process(tmp_path, new_stage_index):
    with (
        open_scenario(tmp_path, Config(), has_network=True, pipeline_count=1) as scenario,
        scenario.run_load(WORKLOAD, warmup_s=0) as load,
    ):
        cluster = scenario.cluster
        wait_for_tokens(cluster, load)
        retired = cluster.find_stage(0, 3)
        reconnect_host = scenario.injector.network.isolate_host(retired.spec.host)
        fault = scenario.injector.kill_node(retired)
        new_node = cluster.start_node(dataclasses.replace(retired.spec, stage_index=new_stage_index))
        wait_for_event(cluster, new_node, "node_started")
        reconnect_host()  # Until now, no peer has seen a reset from the old process.
        if new_stage_index != 3:
            cluster.start_node(cluster.create_stage_spec(3, 0))
        fault.record.ended_at = time.time()
        wait_for_tokens(cluster, load, 1000)
    verify_scenario(scenario, exercised=["resume"])
    rejections = select_events(new_node.read_events(), "connection_rejected", "datagram_rejected")
    assert {event["reason"] for event in rejections} == {"wrong_recipient"}
    wirings = select_events(new_node.read_events(), "epoch_started")
    assert all(retired.node_id not in wiring["members"] for wiring in wirings)
    assert bool(get_last_processing_time(new_node)) == (new_stage_index == 3)
    print_measurement(f"{sum(event['count'] for event in rejections)} connections and datagrams rejected")


@pytest.mark.parametrize("stage_index", [0, 3, 7])
def test_stage_that_wakes_after_its_replacement_was_wired_processes_nothing(tmp_path, stage_index):
    with (
        open_scenario(tmp_path, Config(), pipeline_count=1) as scenario,
        scenario.run_load(WORKLOAD, warmup_s=0) as load,
    ):
        cluster = scenario.cluster
        wait_for_tokens(cluster, load)
        retired = cluster.find_stage(0, stage_index)
        pause = scenario.injector.pause_node(retired)
        replacement = cluster.start_node(cluster.create_stage_spec(stage_index, 0))
        wiring = wait_for_event(cluster, replacement, "epoch_started")
        pause.heal()
        claim_loss = wait_for_event(cluster, retired, "claim_lost")
        wait_for_tokens(cluster, load)
        assert cluster.find_stage(0, stage_index) is replacement
    verify_scenario(scenario, exercised=["resume"])
    assert get_last_processing_time(retired) < wiring["time"]
    assert select_events(replacement.read_events(), "epoch_started") == [wiring]
    rejections = select_events(retired.read_events(), "activation_rejected")
    assert all(event["epoch"] < wiring["epoch"] for event in rejections)
    assert rejections or stage_index == 0  # Stage 0 receives token ids, not activations.
    assert all(event["reason"] == "stale_epoch" for event in rejections)
    print_measurement(
        f"replaced after {wiring['time'] - pause.record.time:.2f} s, "
        f"claim lost {claim_loss['time'] - pause.record.ended_at:.2f} s after SIGCONT, "
        f"{sum(event['count'] for event in rejections)} activations rejected"
    )

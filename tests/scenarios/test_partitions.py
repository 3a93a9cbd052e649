"""A split cluster becomes one again by itself, and a blocked link neither hangs nor loses a request."""

import time

import pytest

from stagewire.config import Config
from stagewire.launcher.event_logs import select_events
from stagewire.testing.checks import MAX_STALL_S, RESUME_DEADLINE_S
from stagewire.testing.scenario import open_scenario
from stagewire.testing.workloads import WorkloadSpec
from tests.support.scenarios import (
    fetch_metric,
    get_longest_wait,
    print_measurement,
    requires_network,
    verify_scenario,
    wait_for_tokens,
)

pytestmark = pytest.mark.extended

WORKLOAD = WorkloadSpec(output_tokens=128, stream_count=8)


def wait_for_live_count(cluster, nodes):
    """Wait until each of `nodes` sees exactly `len(nodes)` live members."""
    cluster.wait_until(
        lambda: all(node.node_id and fetch_metric(node, "membership_live_members") == len(nodes) for node in nodes),
        f"a membership of {len(nodes)} nodes",
        RESUME_DEADLINE_S,
    )


def wait_for_one_cluster(cluster):
    started_at = time.monotonic()
    wait_for_live_count(cluster, cluster.entries + cluster.stages)
    merged_s = time.monotonic() - started_at
    cluster.wait_until_ready(timeout_s=RESUME_DEADLINE_S - merged_s)
    print_measurement(f"one membership after {merged_s:.2f} s, ready after {time.monotonic() - started_at:.2f} s")


def get_seed_nodes(cluster):
    arguments = cluster.nodes[0].process.args
    addresses = arguments[arguments.index("--seeds") + 1].split(",")
    return [node for node in cluster.nodes if node.spec.address in addresses]


@requires_network
@pytest.mark.long_partitions
@pytest.mark.timeout(600)
@pytest.mark.parametrize("placement", ["pinned", "free"])
def test_cluster_merges_after_a_5_minute_split(tmp_path, placement):
    with (
        open_scenario(
            tmp_path, Config(), has_network=True, has_metrics=True, pipeline_count=3, entry_count=4, placement=placement
        ) as scenario,
        scenario.run_load(WORKLOAD, warmup_s=0) as load,
    ):
        cluster = scenario.cluster
        wait_for_tokens(cluster, load)
        first, second, _ = cluster.get_ready_pipelines().values()
        # Free stages form a pipeline from the two halves on each side. Pinned stages leave one side with none.
        fault = scenario.injector.partition_nodes(cluster.entries[:2] + first[:4] + second[4:])
        time.sleep(300)
        fault.heal()
        wait_for_one_cluster(cluster)
        wait_for_tokens(cluster, load, 2000)
    error_codes = ["stage_unavailable"] if placement == "pinned" else []
    history, events = verify_scenario(scenario, error_codes=error_codes)
    # A group's majority on the side without a pipeline refuses what the other side completes provisionally.
    unstored = [stream for stream in history.streams if stream.outcome == "completed" and stream.stored_text is None]
    expected = {(True, "failed")} if placement == "pinned" else set()
    assert {(stream.is_provisional, stream.final_status) for stream in unstored} <= expected
    deaths = [event for event in select_events(events, "member_dead") if event["time"] < history.ends[0].time]
    assert fault.record.time < deaths[0]["time"] <= deaths[-1]["time"] < fault.record.ended_at
    print_measurement(f"{len(history.accepted_streams)} requests, longest wait {get_longest_wait(history):.2f} s")
    assert get_longest_wait(history) <= (62 if placement == "pinned" else RESUME_DEADLINE_S)


def test_seeds_that_restart_together_and_know_only_each_other_rejoin_the_cluster(tmp_path):
    with (
        open_scenario(tmp_path, Config(), has_metrics=True) as scenario,
        scenario.run_load(WORKLOAD, warmup_s=0) as load,
    ):
        cluster = scenario.cluster
        wait_for_tokens(cluster, load)
        seeds = get_seed_nodes(cluster)
        fault = scenario.injector.record_fault("restart", seeds)
        for seed in seeds:
            seed.kill()
        wait_for_live_count(cluster, cluster.stages)
        for seed in seeds:
            cluster.start_node(seed.spec, seeds=[node.spec.address for node in seeds])
        fault.ended_at = time.time()
        wait_for_one_cluster(cluster)
        wait_for_tokens(cluster, load)
    verify_scenario(scenario, exercised=["resume"])


@requires_network
def test_split_heals_after_every_seed_has_moved_to_a_new_address(tmp_path):
    with open_scenario(tmp_path, Config(), has_network=True, has_metrics=True) as scenario:
        cluster = scenario.cluster
        side = cluster.get_ready_pipelines()[1]
        contact = cluster.find_stage(0, 7)
        for seed in get_seed_nodes(cluster):
            seed.kill()
            is_entry = seed.spec.data_directory is not None
            spec = cluster.create_entry_spec() if is_entry else cluster.create_stage_spec(seed.spec.stage_index, 0)
            cluster.start_node(spec, seeds=[contact.spec.address])
        wait_for_one_cluster(cluster)
        with scenario.run_load(WORKLOAD, warmup_s=0) as load:
            wait_for_tokens(cluster, load)
            fault = scenario.injector.partition_nodes(side)  # No node has a running seed on the other side.
            wait_for_live_count(cluster, side)
            wait_for_live_count(cluster, [node for node in cluster.entries + cluster.stages if node not in side])
            fault.heal()
            wait_for_one_cluster(cluster)
            wait_for_tokens(cluster, load)
    verify_scenario(scenario)


def run_blocked_link(directory, stage_indexes, duration_s, **cluster_options):
    """Drop TCP between two stages of the busiest pipeline for `duration_s`, and return the finished scenario."""
    with (
        open_scenario(directory, Config(), has_network=True, **cluster_options) as scenario,
        scenario.run_load(WORKLOAD, warmup_s=0) as load,
    ):
        cluster = scenario.cluster
        wait_for_tokens(cluster, load)
        view = cluster.wait_until(lambda: cluster.fetch_json(cluster.entries[0], "/v1/cluster"), "the cluster view")
        pipeline = max(view["pipelines"], key=lambda summary: summary["sequence_count"])["pipeline"]
        fault = scenario.injector.block_tcp(*(cluster.find_stage(pipeline, index) for index in stage_indexes))
        time.sleep(duration_s)
        fault.heal()
        cluster.wait_until_ready(timeout_s=RESUME_DEADLINE_S)
        print_measurement(f"ready {time.time() - fault.record.ended_at:.2f} s after the link returned")
        wait_for_tokens(cluster, load)
        assert select_events(cluster.read_events(), "member_dead") == []
    return scenario


@requires_network
@pytest.mark.parametrize(
    ("stage_indexes", "pipeline_count", "spare_count"),
    [((3, 4), 2, 0), ((3, 4), 1, 1), ((0, 1), 1, 1), ((7, 0), 1, 1), ((0, 4), 1, 1)],
    ids=[
        "second_pipeline",
        "spare_for_middle_link",
        "spare_for_first_link",
        "spare_for_return_link",
        "spare_for_control_link",
    ],
)
def test_streams_continue_around_a_blocked_link(tmp_path, stage_indexes, pipeline_count, spare_count):
    scenario = run_blocked_link(
        tmp_path, stage_indexes, MAX_STALL_S + 5, pipeline_count=pipeline_count, spare_count=spare_count
    )
    history, _ = verify_scenario(scenario, exercised=["resume"])
    print_measurement(f"longest wait {get_longest_wait(history):.2f} s")
    assert get_longest_wait(history) < MAX_STALL_S


@requires_network
def test_blocked_link_with_no_alternative_refuses_after_60_seconds_and_resumes_later_requests(tmp_path):
    scenario = run_blocked_link(tmp_path, (3, 4), 70, pipeline_count=1)
    history, _ = verify_scenario(scenario, exercised=["refusal", "resume"], error_codes=["stage_unavailable"])
    print_measurement(f"longest wait {get_longest_wait(history):.2f} s")
    assert get_longest_wait(history) <= 62

"""No accepted request is lost with an entry node or its disk, and none is accepted without a second copy."""

import contextlib
import errno
import os
import time
from functools import partial

import pytest

from stagewire.config import Config
from stagewire.launcher.event_logs import select_events
from stagewire.testing.scenario import open_scenario
from stagewire.testing.workloads import WorkloadSpec
from tests.support.filesystems import mount_tmpfs, requires_mount
from tests.support.scenarios import (
    collect_detached_stream,
    get_longest_wait,
    open_request,
    print_measurement,
    requires_network,
    verify_scenario,
    wait_for_tokens,
)

pytestmark = pytest.mark.extended

WORKLOAD = WorkloadSpec(output_tokens=64, stream_count=8)


def fill_disk(filler_path):
    with filler_path.open("ab", buffering=0) as file, pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        for _ in range(33):
            file.write(bytes(2**20))


def keep_disk_full(entry):
    """Return whether a write has failed. A store could continue in the space that a checkpoint has freed."""
    fill_disk(entry.spec.data_directory / "filler")
    return select_events(entry.read_events(), "request_log_write_failed")


def assert_requests_are_refused(cluster, entry, duration_s):
    """Send requests to `entry` for `duration_s`, and return the longest time to a refusal."""
    deadline, delays = time.monotonic() + duration_s, []
    while time.monotonic() < deadline:
        with open_request(cluster, entry, f"refused {len(delays)}") as record:
            assert record.http_status == 503
        delays.append(record.ended_at - record.sent_at)
        time.sleep(0.2)
    assert cluster.fetch_json(entry, "/health") is None
    return max(delays)


@pytest.mark.parametrize("fault_name", ["kill_node", pytest.param("lose_node_silently", marks=requires_network)])
def test_request_completes_with_no_client_when_its_acceptor_dies_after_the_200(tmp_path, fault_name):
    records = []
    with (
        open_scenario(tmp_path, Config(), has_network=fault_name != "kill_node", pipeline_count=1) as scenario,
        scenario.run_load(WORKLOAD, warmup_s=0),
    ):
        cluster = scenario.cluster
        for entry in cluster.entries:
            with open_request(cluster, entry, f"orphan {len(records)}") as record:
                fault = getattr(scenario.injector, fault_name)(entry)
            assert record.accepted_at, (record.http_status, record.error_message)
            collect_detached_stream(cluster, record)
            records.append(record)
            fault.heal()
            cluster.wait_until_ready(timeout_s=30)
    _, events = verify_scenario(scenario, detached_streams=records)
    takeover_times = {item["request_id"]: item["time"] for item in select_events(events[::-1], "request_taken_over")}
    delays = [round(takeover_times[record.request_id] - record.accepted_at, 2) for record in records]
    print_measurement(f"taken over {delays} s after the 200")


@pytest.mark.parametrize("entry_count", [2, 3])
@pytest.mark.parametrize("fault_name", ["kill_node", "drain_node"])
def test_replacing_every_entry_node_in_turn_with_an_empty_disk_loses_nothing(tmp_path, fault_name, entry_count):
    with (
        open_scenario(tmp_path, Config(), pipeline_count=1, entry_count=entry_count) as scenario,
        scenario.run_load(WORKLOAD, warmup_s=0) as load,
    ):
        cluster = scenario.cluster
        wait_for_tokens(cluster, load, 1200)
        for entry in cluster.entries:
            getattr(scenario.injector, fault_name)(entry).heal()
            cluster.wait_until_ready(timeout_s=30)
        wait_for_tokens(cluster, load)
    history, _ = verify_scenario(scenario, exercised=["resume"])
    streams = history.accepted_streams
    assert any(stream.ended_at < history.faults[0].time for stream in streams)
    assert all(stream.stored_text is not None for stream in streams)
    print_measurement(f"{len(streams)} requests retained, longest wait {get_longest_wait(history):.2f} s")


@requires_mount
@pytest.mark.parametrize("full_count", [1, 3])
def test_full_disks_lose_nothing_and_recover_when_space_is_freed(tmp_path, full_count):
    directories = [tmp_path / f"entry-{index}" for index in range(full_count)]
    with contextlib.ExitStack() as stack:
        for directory in directories:
            stack.enter_context(mount_tmpfs(directory))
        scenario = stack.enter_context(open_scenario(tmp_path, Config(), pipeline_count=1))
        load = stack.enter_context(scenario.run_load(WORKLOAD, warmup_s=0))
        cluster = scenario.cluster
        entries = [entry for entry in cluster.entries if entry.spec.data_directory in directories]
        wait_for_tokens(cluster, load, 700)
        fault = scenario.injector.record_fault("full-disk", entries)
        for directory in directories:
            fill_disk(directory / "filler")
        for entry in entries:
            cluster.wait_until(partial(keep_disk_full, entry), f"a failed write on {entry.log_path.stem}", timeout_s=30)
        if full_count == 1:
            wait_for_tokens(cluster, load, 1500)  # More than the open streams can produce.
        else:
            assert_requests_are_refused(cluster, entries[0], 10)
        for directory in directories:
            (directory / "filler").unlink()
        fault.ended_at = time.time()
        cluster.wait_until_ready(timeout_s=30)
        wait_for_tokens(cluster, load, 700)

        # After a restart of every entry node, the final lookups can be answered only from the disks.
        for restart in [scenario.injector.restart_node(entry) for entry in cluster.entries]:
            restart.heal()
        cluster.wait_until_ready(timeout_s=30)
    history, _ = verify_scenario(scenario)
    streams = history.accepted_streams
    assert all(stream.stored_text is not None for stream in streams)
    print_measurement(f"{len(streams)} requests retained, longest wait {get_longest_wait(history):.2f} s")


@pytest.mark.parametrize("cause", [pytest.param("partition", marks=requires_network), "peers_killed"])
def test_entry_node_with_no_reachable_peer_accepts_nothing(tmp_path, cause):
    with (
        open_scenario(tmp_path, Config(), has_network=cause == "partition", pipeline_count=1) as scenario,
        scenario.run_load(WORKLOAD, warmup_s=0) as load,
    ):
        cluster, injector = scenario.cluster, scenario.injector
        wait_for_tokens(cluster, load, 700)
        entry, *peers = cluster.entries
        faults = [injector.partition_nodes([entry])] if cause == "partition" else [*map(injector.restart_node, peers)]
        refusal_s = assert_requests_are_refused(cluster, entry, 30)  # Longer than the longest suspicion.
        for fault in faults:
            fault.heal()
        cluster.wait_until_ready(timeout_s=30)
        with open_request(cluster, entry, "accepted again") as record:
            assert record.accepted_at, (record.http_status, record.error_message)
        collect_detached_stream(cluster, record)
    history, _ = verify_scenario(scenario, detached_streams=[record])
    print_measurement(
        f"slowest refusal {refusal_s:.2f} s, longest wait {get_longest_wait(history):.2f} s, "
        f"accepted again after {record.accepted_at - faults[-1].record.ended_at:.2f} s"
    )

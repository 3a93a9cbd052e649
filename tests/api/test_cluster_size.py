"""Restarts do not make the cluster view forget crashed nodes, and a faulty store is a problem."""

from types import SimpleNamespace

import pytest

from stagewire.api.cluster_view.capacity import PEAK_RETENTION_S, ExpectedCount, Peak
from stagewire.api.cluster_view.size_file import SIZE_FILE_NAME, SavedSize, SizeFile
from tests.api.test_cluster_view import ObservedCluster, start_cluster
from tests.support.transport import wait_until


class PersistentCluster(ObservedCluster):
    def __init__(self):
        super().__init__()
        self._sizes = {}  # By disk.

    def create_size_file(self, machine):
        sizes, disk = self._sizes, machine.disk
        return SimpleNamespace(load_size=lambda: sizes.get(disk), save_size=lambda size: sizes.update({disk: size}))

    def drain_machine(self, machine):
        self.wait_until(machine.process.spawn(machine.node.drain()).done)
        self.world.run_for(2)
        machine.process.kill()

    def list_expected_counts(self):
        return [self.get_view(index).totals.expected_pipelines for index in range(len(self.entries))]


@pytest.fixture
def cluster():
    with PersistentCluster() as cluster:
        yield cluster


@pytest.mark.parametrize("is_same_host", [True, False])
def test_restart_of_a_healthy_node_hides_no_crash(cluster, is_same_host):
    start_cluster(cluster, 2, entry_count=4, placement="pinned")
    for machine in [cluster.entries[3], *(cluster.find_holder(1, index) for index in range(3))]:
        machine.process.kill()
    cluster.wait_for_problem("Missing entirely: 1 of 2 pipelines")
    cluster.wait_for_problem("Missing: 1 of 4 entry nodes")
    cluster.drain_machine(stage := cluster.find_holder(0, 1))
    cluster.start_stage(1, 0, host=stage.process.host if is_same_host else None)
    cluster.drain_machine(entry := cluster.entries[1])
    cluster.start_entry(entry.disk, host=entry.process.host if is_same_host else None)
    cluster.world.run_for(6)
    assert cluster.list_expected_counts() == [2, 2, 2]
    for index in range(3):
        assert "Missing: 1 of 4 entry nodes" in str(cluster.get_view(index).problems)


def test_replacement_of_a_crashed_node_is_not_the_return_of_a_drained_one():
    expected = ExpectedCount(nodes_per_unit=1)
    expected.record_count(5, 5, now=0)
    expected.record_drain("drained", live_node_count=3, now=1)
    expected.record_join("crashed", now=2, is_crashed_address=True)
    assert expected.count == 4


def test_expected_size_outlasts_a_restart_of_all_entry_nodes(cluster):
    start_cluster(cluster, 2, entry_count=4)
    entries = cluster.entries
    for machine in [*(cluster.find_holder(1, index) for index in range(3)), *entries]:
        machine.process.kill()
    for entry in entries[:3]:
        cluster.start_entry(entry.disk, host=entry.process.host)
    cluster.world.run_for(15)
    assert cluster.list_expected_counts() == [2, 2, 2]
    assert "Missing: 1 of 4 entry nodes" in str(cluster.get_view().problems)


def test_saved_size_does_not_revert_a_drain_that_the_other_nodes_saw(cluster):
    start_cluster(cluster, 2)
    (entry := cluster.entries[2]).process.kill()
    for stage in [cluster.find_holder(1, index) for index in range(3)]:
        cluster.drain_machine(stage)
    cluster.start_entry(entry.disk, host=entry.process.host)
    cluster.world.run_for(6)
    assert cluster.list_expected_counts() == [1, 1, 1]


async def test_size_file_is_private_and_expires(tmp_path):
    (path := tmp_path / SIZE_FILE_NAME).write_bytes(b"")  # As after a power loss.
    size_file, size = SizeFile(tmp_path), SavedSize(100.0, {"stage": Peak(3, 10.0)})
    assert size_file.load_size() is None
    size_file.save_size(size)
    await wait_until(lambda: size_file.load_size() == size)
    assert path.stat().st_mode & 0o777 == 0o600
    assert size.get_current_peaks(105.0) == {"stage": Peak(3, 15.0)}
    assert size.get_current_peaks(100.0 + PEAK_RETENTION_S) == {}


@pytest.mark.parametrize(
    ("statistics", "text"),
    [
        ({"request_log_writable": 0}, "unable to write"),
        ({"request_log_has_backlog": 1}, "copying"),
        ({"request_log_damaged_files": 1}, "damaged"),
    ],
)
def test_store_problem_of_another_entry_node_degrades_the_cluster(cluster, statistics, text):
    start_cluster(cluster, 1)
    node = cluster.entries[2].node
    get_statistics = node.service.get_statistics
    node.service.get_statistics = lambda: get_statistics() | statistics
    assert node.membership.local_record.address in cluster.wait_for_problem(text).message
    assert {cluster.get_view(index).health for index in (0, 2)} == {"degraded"}


@pytest.mark.parametrize("has_same_addresses", [False, pytest.param(True, marks=pytest.mark.extended)])
def test_group_without_a_majority_is_reported_until_its_stores_are_forgotten(cluster, has_same_addresses):
    start_cluster(cluster, 1)
    survivor, *lost_entries = cluster.entries
    client = cluster.submit_request()
    cluster.verify_completion()
    for entry in lost_entries:
        entry.process.kill()
        cluster.start_entry(host=entry.host if has_same_addresses else None)
    cluster.world.run_for(20)
    addresses = sorted(entry.process.address for entry in lost_entries)
    problem = cluster.wait_for_problem("no majority")
    assert all(address in problem.message for address in addresses) and "only" in problem.remedy
    assert f"stagewire forget {' '.join(addresses)} --seeds" in problem.command
    assert {cluster.get_view(index).health for index in range(3)} == {"degraded"}
    metrics = {metric.name: metric for metric in survivor.process.run(cluster.reporters[survivor.node].collect)}
    assert sorted(sample.labels["address"] for sample in metrics["stagewire_missing_store_groups"].samples) == addresses
    reply = survivor.process.run_until_complete(survivor.node.forget_stores(addresses))
    assert (sorted(reply.group_counts), reply.errors, reply.missing_addresses) == (addresses, [], [])
    cluster.wait_until(lambda: all(cluster.get_view(index).health == "healthy" for index in range(3)))
    call = survivor.node.service.find_request(client.request_id, client.record.principal)
    assert survivor.process.run_until_complete(call).texts == client.stream.texts


def test_group_that_waits_for_a_failing_disk_is_reported_without_a_forget_command(cluster):
    start_cluster(cluster, 1)
    _, failing, rebooted = cluster.entries
    cluster.submit_request()
    cluster.verify_completion()
    failing.disk.failing_fsync_count = 10**9
    rebooted.lose_power()
    cluster.start_entry(rebooted.disk, host=rebooted.host)
    problem = cluster.wait_for_problem("does not answer or write in time")
    assert (failing.host in problem.remedy, problem.command) == (True, None)


def test_rebooted_last_store_is_reported_without_a_forget_command(cluster):
    start_cluster(cluster, 1)
    last, *others = cluster.entries
    cluster.submit_request()
    cluster.verify_completion()
    for entry in others:
        entry.drain()
        cluster.wait_until(lambda entry=entry: entry.has_drained)
    last.lose_power()
    cluster.start_entry(last.disk, host=last.host)
    cluster.world.run_for(5)
    problem = cluster.wait_for_problem("of the request log get 503")
    assert ("only store has rebooted" in problem.message, problem.remedy) == (True, "Start a second entry node.")
    assert not problem.command


def test_waiting_drain_of_an_entry_node_is_reported_with_its_remedy(cluster):
    start_cluster(cluster, 1)
    cluster.entries[0].node.service.drain_delay_reason = "it stores only tombstones; restart the others"
    assert "restart the others" in cluster.wait_for_problem("only tombstones").remedy


@pytest.mark.parametrize("delay_s", [0.3, 0.5, 0.7, 0.9])
def test_entry_node_that_is_drained_just_after_its_replacement_started_is_not_missing(cluster, delay_s):
    start_cluster(cluster, 1)
    cluster.world.run_for(0.5)
    cluster.start_entry()
    cluster.world.run_for(delay_s)
    cluster.drain_machine(cluster.entries[0])
    cluster.world.run_for(6)
    assert [cluster.get_view(index).problems for index in range(3)] == [[]] * 3


def declare_size(entry, pipeline_count, entry_count=None):
    entry.node.size_setting.declare_size(pipeline_count, entry_count, entry.node.environment.clock.get_unix_time())


def test_a_declared_size_makes_scaling_in_no_fault_and_outlasts_a_restart(cluster):
    start_cluster(cluster, 3, entry_count=4)
    declare_size(cluster.entries[1], 1, 3)
    cluster.world.run_for(2)
    assert cluster.list_expected_counts() == [3] * 4
    lost_stages = [cluster.find_holder(2, index) for index in range(3)] + [cluster.find_holder(1, 0)]
    for machine in [*lost_stages, cluster.entries[3]]:
        machine.process.kill()
    cluster.world.run_for(30)
    assert cluster.get_view().health == "healthy" and "1 vacant stage" in cluster.get_view().problems[0].message
    for entry in (entries := cluster.entries):
        entry.process.kill()
    for entry in entries:
        cluster.start_entry(entry.disk, host=entry.host)
    cluster.world.run_for(25)
    assert cluster.list_expected_counts() == [1] * 3
    declare_size(cluster.entries[2], 4)
    assert "stagewire resize" in cluster.wait_for_problem("Missing entirely: 2 of 4 pipelines").remedy
    declare_size(cluster.entries[0], None)
    cluster.world.run_for(3)
    assert cluster.list_expected_counts() == [2] * 3  # With the vacant one.

"""Each scenario passes on the product, and fails the expected check once one safety mechanism is removed."""

import copy
from contextlib import suppress

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.pipeline.execution.worker import Worker
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.compute_checks import ComputeChecker
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.run import run_seed
from stagewire.testing.simulation.shape import FIRST_STORE_SEED, choose_shape
from tests.support import mutations
from tests.support.drafts import CheckedCluster, create_draft_config
from tests.support.entry import EntryCluster


def wait_for_rewiring(cluster, timeout_s):
    start_count = len(cluster.world.get_events("epoch_started"))
    return cluster.world.run_until(lambda: len(cluster.world.get_events("epoch_started")) > start_count, timeout_s)


def resume_replaced_stage(cluster, monkeypatch):
    stage = cluster.find_holder(0, 1)
    stage.process.pause()
    cluster.start_stage(1, 0)
    assert wait_for_rewiring(cluster, timeout_s=40)
    stage.process.resume()


def replace_stage_within_its_lease(cluster, monkeypatch):
    stage = cluster.find_holder(0, 1)
    stage.process.pause()
    cluster.world.run_for(0.1)
    stage.process.endpoint.release_address(silent=True)
    cluster.start_stage(1, 0, host=stage.host)
    wait_for_rewiring(cluster, timeout_s=4)
    stage.process.resume()


def duplicate_activations(cluster, monkeypatch):
    """The transport never duplicates a frame, so the fault is injected above it."""
    worker, accept_batch = cluster.find_holder(0, 1).node.stage.worker, Worker.accept_batch

    def accept_twice(self, sender, batch, payload):
        if self is worker:
            accept_batch(self, sender, copy.copy(batch), memoryview(bytearray(payload or b"")))
        accept_batch(self, sender, batch, payload)

    monkeypatch.setattr(Worker, "accept_batch", accept_twice)


def kill_serving_entry(cluster, monkeypatch):
    cluster.clients[0].entry.process.kill()


def find_violated_invariants(inject_fault, monkeypatch):
    violations = []
    with SimulatedCluster() as cluster:
        checker = ComputeChecker(cluster, violations)
        cluster.start()
        for _ in range(6):
            checker.add_reference_states(cluster.submit_request())
        cluster.wait_until(lambda: all(len(client.stream.texts) > 10 for client in cluster.clients))
        inject_fault(cluster, monkeypatch)
        cluster.world.run_until(lambda: violations or all(client.is_finished for client in cluster.clients), 60)
        return {violation.partition(":")[0] for violation in violations or cluster.find_stream_violations()}


@pytest.mark.parametrize(
    ("mutate", "inject_fault", "invariant"),
    [
        (mutations.remove_epoch_fence, resume_replaced_stage, "I4"),
        (mutations.remove_lease_wait, replace_stage_within_its_lease, "I4"),
        (mutations.remove_position_check, duplicate_activations, "I5"),
        (mutations.remove_resume_index, kill_serving_entry, "I8"),
    ],
)
def test_scenario_detects_the_removal(monkeypatch, mutate, inject_fault, invariant):
    assert find_violated_invariants(inject_fault, monkeypatch) == set()
    mutate(monkeypatch)
    assert find_violated_invariants(inject_fault, monkeypatch) == {invariant}


@pytest.mark.parametrize(
    ("mutate", "invariant"), [(mutations.remove_rewind, "I5"), (mutations.remove_commit_wait, "I6")]
)
def test_stream_with_drafts_detects_the_removal(monkeypatch, mutate, invariant):
    mutate(monkeypatch)
    with CheckedCluster(create_draft_config(0.9, row_ms=0.01)).start() as cluster:
        cluster.submit_request()
        cluster.wait_until(lambda: cluster.violations)
        assert cluster.violations[0].startswith(invariant)


@pytest.mark.extended
@pytest.mark.parametrize(
    ("mutate", "expected_text"),
    [
        (mutations.remove_second_copy, "accepted with 1 fsynced copies"),
        (mutations.remove_second_fsync, "accepted with 1 fsynced copies"),
        (mutations.remove_resume_index, "received token 0, expected"),
    ],
)
def test_random_seeds_detect_the_removal(monkeypatch, mutate, expected_text):
    mutate(monkeypatch)
    assert any(expected_text in violation for seed in range(300) for violation in run_seed(seed).violations)


@pytest.mark.extended
@pytest.mark.parametrize("mutate", [mutations.remove_epoch_fence, mutations.remove_lease_wait])
def test_seeds_that_reuse_addresses_detect_the_removal(monkeypatch, mutate):
    mutate(monkeypatch)
    seeds = [seed for seed in range(1000) if "address_reuse" in choose_shape(seed).fault_weights]
    assert any("superseded" in violation for seed in seeds for violation in run_seed(seed).violations)


@pytest.mark.extended
def test_store_seeds_detect_quorums_that_do_not_intersect(monkeypatch):
    mutations.remove_intersection(monkeypatch)
    seeds = [seed for seed in range(FIRST_STORE_SEED, FIRST_STORE_SEED + 1000) if is_split_shape(choose_shape(seed))]
    assert any("and later" in violation for seed in seeds for violation in run_seed(seed).violations)


def is_split_shape(shape):
    return shape.entry_count == 5 and "entry_partition" in shape.fault_weights


def is_deleted_request_served_from_a_backup():
    """The restored store and the one that missed the delete would be a majority."""
    with EntryCluster().start() as cluster:
        (request_id,), (restored, informed, absent) = cluster.complete_requests(1), cluster.entries
        cluster.world.run_for(1)
        backup = restored.disk.create_snapshot()
        absent.process.kill()
        cluster.delete_request(restored, request_id)
        informed.process.kill()
        entries = cluster.restart_entry(restored, backup), cluster.restart_entry(absent)
        cluster.world.run_for(5)
        with suppress(UnavailableError):
            return cluster.find_request(entries[0], request_id).status == "completed"
        return False


def is_request_accepted_at_one_of_two_sites():
    with EntryCluster() as cluster:
        entry, _, remote = (cluster.start_entry(site=site) for site in ("east", "east", "west"))
        cluster.network.add_conditions(LinkConditions(delay_s=0.1), remote.host)
        cluster.start(entry_count=0).accept_request(entry, "request")
        return not cluster.count_copies([remote])


@pytest.mark.parametrize(
    ("mutate", "is_violated"),
    [
        (mutations.remove_marker, is_deleted_request_served_from_a_backup),
        (mutations.remove_second_site, is_request_accepted_at_one_of_two_sites),
    ],
)
def test_request_log_needs_the_rule(monkeypatch, mutate, is_violated):
    assert not is_violated()
    mutate(monkeypatch)
    assert is_violated()

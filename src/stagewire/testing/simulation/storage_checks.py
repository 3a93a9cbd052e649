"""Checks what the entry nodes have stored: on their disks, and through lookups."""

from collections import Counter
from collections.abc import Iterable

from stagewire.entry.errors import RequestNotFoundError
from stagewire.entry.request_log.copies import QUORUM_SIZE, REPLICA_COUNT, TOMBSTONE_PRECEDENCE
from stagewire.entry.requests.request_state import RequestState
from stagewire.model.reference import ReferenceOutput
from stagewire.testing.simulation.client import Response, SimulatedClient
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.disk import SimulatedDisk
from stagewire.testing.simulation.machine import EntryMachine


def count_durable_copies(disks: Iterable[SimulatedDisk]) -> Counter[str]:
    """Return, for each request id, the number of `disks` on which its content would survive a power loss."""
    return Counter(
        request_id for request_id, precedence in _read_durable_copies(disks) if precedence != TOMBSTONE_PRECEDENCE
    )


def read_highest_precedences(disks: Iterable[SimulatedDisk]) -> dict[str, int]:
    """Return, for each request id, the precedence of the highest outcome that `disks` have fsynced."""
    return dict(sorted(_read_durable_copies(disks)))


def _read_durable_copies(disks: Iterable[SimulatedDisk]) -> list[tuple[str, int]]:
    return [
        row
        for disk in dict.fromkeys(disks)
        if disk.query_durable_rows("SELECT 1 FROM sqlite_master WHERE name = 'requests'")
        for row in disk.query_durable_rows("SELECT request_id, precedence FROM requests")
    ]


def find_unrepaired_requests(cluster: SimulatedCluster) -> list[str]:
    """A request needs three copies at two sites, as far as there are that many, and a deleted one needs none."""
    stored_ids = {entry: count_durable_copies([entry.disk]) for entry in cluster.entries}
    site_count, messages = min(len({entry.site for entry in stored_ids}), 2), []
    for client in cluster.clients:
        sites = [entry.site for entry, request_ids in stored_ids.items() if client.record.request_id in request_ids]
        is_repaired = len(sites) >= min(len(stored_ids), REPLICA_COUNT) and len(set(sites)) >= site_count
        if sites and client.reported_status == "deleted":
            messages.append(f"I7: {client.record.request_id} was deleted, and has {len(sites)} fsynced copies")
        elif not is_repaired and (sites or not client.is_delete_requested):
            messages.append(f"I7: {client.record.request_id} was not repaired, and has fsynced copies at {sites}")
    return messages


def find_status_changes(cluster: SimulatedCluster) -> list[str]:
    """A reported outcome or delete is final, unless two stores can decide while two others are unreachable."""
    if len({machine.disk for machine in cluster.machines if isinstance(machine, EntryMachine)}) >= 2 * QUORUM_SIZE:
        return []
    return [
        f"I7: {client.record.request_id} {change}" for client in cluster.clients for change in client.status_changes
    ]


def find_contradictions(cluster: SimulatedCluster) -> list[str]:
    return [
        f"I7: {client.record.request_id} {message}"
        for client in cluster.clients
        for message in client.reports.contradictions
    ]


def find_lookup_violations(cluster: SimulatedCluster) -> list[str]:
    """Look up every request on every entry node. Call it once the cluster is idle and has no faults."""
    messages = []
    lookups = {client: {entry.host: client.look_up(entry) for entry in cluster.entries} for client in cluster.clients}
    cluster.wait_until(lambda: all(task.done() for tasks in lookups.values() for task in tasks.values()))
    for client, tasks in lookups.items():
        expected = cluster.reference.generate(client.record.prompt_ids, client.record.sampling)
        for host, task in tasks.items():
            if description := _describe_wrong_response(client, task.result(), expected):
                messages.append(f"I7: at the end, {host} reports {client.record.request_id} {description}")
    return messages


def _describe_wrong_response(client: SimulatedClient, response: Response, expected: ReferenceOutput) -> str | None:
    if not isinstance(response, RequestState):
        is_expected = client.is_delete_requested and isinstance(response, RequestNotFoundError)
        return None if is_expected else f"with the error {response.code}"
    # An outcome that a client has seen may be replaced only by a higher one.
    expected_statuses = ["completed"]
    if client.stream.outcome != "completed":
        expected_statuses += ["cancelled"] * client.is_cancel_requested
        expected_statuses += ["failed"] * (not client.is_cancel_acknowledged)
    if response.status not in expected_statuses:
        return f"as {response.status}, expected one of {expected_statuses}"
    token_count = len(expected.texts if response.status == "completed" else response.texts)
    return None if response.texts == expected.texts[:token_count] else "with text that differs from the reference"

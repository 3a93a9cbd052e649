"""Checks what the entry nodes have stored: on their disks, and through lookups."""

from collections import Counter
from collections.abc import Iterable

from stagewire.entry.request_log.copies import TOMBSTONE_PRECEDENCE
from stagewire.entry.requests.request_state import RequestState
from stagewire.model.reference import ReferenceOutput
from stagewire.testing.simulation.client import Response, SimulatedClient
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.disk import SimulatedDisk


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
        return f"with the error {response.code}"
    # An outcome that a client has seen may be replaced only by a higher one.
    expected_statuses = ["completed"]
    if client.stream.outcome != "completed":
        expected_statuses += ["cancelled"] * client.is_cancel_requested
        expected_statuses += ["failed"] * (not client.is_cancel_acknowledged)
    if response.status not in expected_statuses:
        return f"as {response.status}, expected one of {expected_statuses}"
    token_count = len(expected.texts if response.status == "completed" else response.texts)
    return None if response.texts == expected.texts[:token_count] else "with text that differs from the reference"

"""Checks what the entry nodes have stored: on their disks, and through lookups."""

from collections import Counter
from collections.abc import Collection, Iterable
from typing import NamedTuple

from stagewire.entry.request_log.ids import format_request_id, parse_request_id
from stagewire.entry.request_log.registers import RowState
from stagewire.entry.request_log.tables import get_group_id
from stagewire.entry.requests.request_state import RequestState
from stagewire.model.reference import ReferenceOutput
from stagewire.testing.simulation.client import Response, SimulatedClient
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.disk import SimulatedDisk
from stagewire.testing.simulation.machine import EntryMachine


class DurableRow(NamedTuple):
    request_id: str
    state: int
    body: bytes


def read_durable_rows(disk: SimulatedDisk) -> list[DurableRow]:
    """Return the requests and tombstones that would survive a power loss."""
    if not disk.query_durable_rows("SELECT 1 FROM sqlite_master WHERE name = 'registers'"):
        return []
    query = f"SELECT key, group_id, state, body FROM registers WHERE state != {RowState.ABSENT}"
    rows = disk.query_durable_rows(query)
    return [DurableRow(format_request_id(key, get_group_id(segment_id)), *rest) for key, segment_id, *rest in rows]


def count_durable_copies(disks: Iterable[SimulatedDisk]) -> Counter[str]:
    """Return, for each request id, the number of `disks` on which its content would survive a power loss."""
    return Counter(
        request_id
        for disk in dict.fromkeys(disks)
        for request_id in dict.fromkeys(
            row.request_id for row in read_durable_rows(disk) if row.state != RowState.ERASED
        )
    )


def get_group_size(store_count: int) -> int:
    return 5 if store_count >= 5 else min(store_count, 3)


def can_lose_stores(cluster: SimulatedCluster, lost_entries: Collection[EntryMachine]) -> bool:
    """Return whether every earlier loss is repaired, and each majority of each group has a store that remains."""
    if not all(entry.is_started and not entry.is_draining for entry in cluster.entries):
        return False
    contexts = [entry.node.service.log.context for entry in cluster.entries]
    members = {(context.store.store_id, context.store.incarnation): context for context in contexts}
    lost_ids = {entry.node.service.store_id for entry in lost_entries}
    for view in {view for context in contexts for view in context.views.active_views.values()}:
        if len(view.members) < min(len(contexts), 3):  # It was created before the nodes knew each other.
            return False
        if sum(member.store_id in lost_ids for member in view.members) >= view.majority:
            return False
        for context in contexts:
            if (state := context.rows.groups.get(view.group_id)) is None or state.view != view or state.is_sealed:
                return False
        for member in view.members:
            holder = members.get((member.store_id, member.incarnation))
            if holder is None or not holder.rows.groups[view.group_id].is_installed:
                return False
    return True


def find_unrepaired_requests(cluster: SimulatedCluster) -> list[str]:
    """A request needs a copy on each member of its group, at two sites if there are two. A deleted one needs none."""
    stored_ids = {entry: count_durable_copies([entry.disk]) for entry in cluster.entries}
    site_count, messages = len({entry.site for entry in stored_ids}), []
    # With three sites, five members may give one site a majority.
    expected_count = get_group_size(min(len(stored_ids), 3 if site_count > 2 else 5))
    for client in cluster.clients:
        sites = [entry.site for entry, request_ids in stored_ids.items() if client.request_id in request_ids]
        is_repaired = len(sites) >= expected_count and len(set(sites)) >= min(site_count, 2)
        if sites and client.reports.deletion:
            messages.append(f"I7: {client.request_id} was deleted, and has {len(sites)} fsynced copies")
        elif not is_repaired and (sites or not client.may_be_erased):
            messages.append(f"I7: {client.request_id} was not repaired, and has fsynced copies at {sites}")
    return messages


def find_surviving_duplicates(cluster: SimulatedCluster) -> list[str]:
    """A key may have run once in each group of its shard. Its delete must finally reach all of those runs."""
    deleted = (client for client in cluster.clients if client.reports.deletion and client.is_delete_requested)
    deleted_keys = {client.record.request_id for client in deleted}
    return [
        f"I7: {request_id} has {count} fsynced copies, although a request with its key was deleted"
        for request_id, count in count_durable_copies(entry.disk for entry in cluster.entries).items()
        if parse_request_id(request_id)[0] in deleted_keys
    ]


def find_unexpired_requests(cluster: SimulatedCluster) -> list[str]:
    """Call it once every request has had an outcome for longer than `retention_s`."""
    copy_counts = count_durable_copies(entry.disk for entry in cluster.entries)
    return [
        f"I7: {request_id} has {count} fsynced copies after its expiry" for request_id, count in copy_counts.items()
    ]


def find_contradictions(cluster: SimulatedCluster) -> list[str]:
    return [
        f"I7: {client.request_id} {message}" for client in cluster.clients for message in client.reports.contradictions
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
                messages.append(f"I7: at the end, {host} reports {client.request_id} {description}")
    return messages


def _describe_wrong_response(client: SimulatedClient, response: Response, expected: ReferenceOutput) -> str | None:
    """`find_contradictions` compares the status with the end of the stream, and with earlier reads."""
    if not isinstance(response, RequestState):
        return None if client.is_expected_absence(response) else f"with the error {response.code}: {response.message}"
    expected_statuses = ["completed", "failed"]
    expected_statuses += ["cancelled"] * (client.is_cancel_requested or client.is_delete_requested)
    if response.status not in expected_statuses:
        return f"as {response.status}, expected one of {expected_statuses}"
    token_count = len(expected.texts if response.status == "completed" else response.texts)
    return None if response.texts == expected.texts[:token_count] else "with text that differs from the reference"

"""Decide which streams a fault touched, from where each stream ran and never from the size of its gaps."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple
from urllib.parse import urlsplit

from stagewire.launcher.event_logs import Event
from stagewire.testing.history import FaultRecord, History, StreamRecord


class Dependency(NamedTuple):
    """During this interval a stream relied on these nodes."""

    started_at: float
    ended_at: float
    node_labels: frozenset[str]  # Node ids, or the spellings of an entry node's URL.


class FaultAttribution:
    """Uses a request's `attempt_started` events, or without any, the pipelines that its lookups returned."""

    def __init__(self, history: History, events: Sequence[Event]) -> None:
        self._first_seen: dict[str, tuple[float, str]] = {}  # The time and the address, by node id.
        self._epoch_members: dict[tuple[int, int], list[str]] = {}
        self._attempts: dict[str, list[Event]] = defaultdict(list)
        self._sampled_members: dict[int, list[tuple[float, frozenset[str]]]] = defaultdict(list)
        for event in events:
            if event["event"] == "node_started":
                self._first_seen[event["node_id"]] = event["time"], event["address"]
            elif event["event"] == "epoch_started":
                self._epoch_members[event["pipeline"], event["epoch"]] = event["members"]
            elif event["event"] in ("attempt_started", "hedge_abandoned"):  # Each names where the stream now runs.
                self._attempts[event["request_id"]].append(event)
        for sample in history.cluster_samples:
            for node_id, address in sample.addresses.items():
                self._first_seen.setdefault(node_id, (sample.time, address))
            for view in sample.pipelines:
                if view.ready:
                    self._sampled_members[view.pipeline].append((sample.time, frozenset(filter(None, view.stages))))
        self._dependencies = [(stream, self._find_dependencies(stream)) for stream in history.accepted_streams]

    def resolve_node_ids(self, fault: FaultRecord) -> set[str]:
        """Return the ids of the nodes that `fault` names. An address means the last process started there."""
        node_ids = {node for node in fault.nodes if node in self._first_seen}
        by_address = {
            address: node_id
            for node_id, (seen_at, address) in sorted(self._first_seen.items(), key=lambda item: item[1])
            if seen_at <= fault.time and (address in fault.nodes or address.rpartition(":")[0] in fault.nodes)
        }
        return node_ids.union(by_address.values())

    def find_touched_streams(self, fault: FaultRecord) -> list[tuple[StreamRecord, float]]:
        """Return each stream that relied on a faulty node during `fault`, and the time from which it did."""
        labels = self.resolve_node_ids(fault).union(fault.nodes)
        ended_at = math.inf if fault.ended_at is None else fault.ended_at
        touched = []
        for stream, dependencies in self._dependencies:
            times = [
                max(dependency.started_at, fault.time)
                for dependency in dependencies
                if dependency.started_at <= ended_at
                and fault.time < dependency.ended_at
                and not labels.isdisjoint(dependency.node_labels)
            ]
            if times:
                touched.append((stream, min(times)))
        return touched

    def _find_dependencies(self, stream: StreamRecord) -> list[Dependency]:
        if attempts := self._attempts.get(stream.request_id or ""):
            placements = [(attempt["time"], self._get_attempt_nodes(attempt)) for attempt in attempts]
        else:
            placements = [(time, self._get_sampled_members(pipeline, time)) for time, pipeline in stream.pipelines]
        end_times = [*(time for time, _ in placements[1:]), stream.ended_at]
        dependencies = [
            Dependency(started_at, min(ended_at, stream.ended_at), node_ids)
            for (started_at, node_ids), ended_at in zip(placements, end_times, strict=False)
        ]
        for connection in stream.connections:
            parts = urlsplit(connection.url)
            labels = frozenset({connection.url, parts.netloc, parts.hostname or ""})
            dependencies.append(Dependency(connection.opened_at, connection.lost_at or stream.ended_at, labels))
        return dependencies

    def _get_attempt_nodes(self, attempt: Event) -> frozenset[str]:
        return frozenset([attempt["node_id"], *self._epoch_members.get((attempt["pipeline"], attempt["epoch"]), ())])

    def _get_sampled_members(self, pipeline: int, time: float) -> frozenset[str]:
        earlier = [members for sampled_at, members in self._sampled_members[pipeline] if sampled_at <= time]
        return earlier[-1] if earlier else frozenset()

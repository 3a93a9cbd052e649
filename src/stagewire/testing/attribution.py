"""Decide which streams a fault touched, from where each stream ran and never from the size of its gaps."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple
from urllib.parse import urlsplit

from stagewire.launcher.event_logs import Event
from stagewire.testing.history import FaultRecord, History, StreamRecord

Wiring = tuple[int, int]  # A pipeline and an epoch.


class Dependency(NamedTuple):
    """During this interval a stream relied on these nodes."""

    started_at: float
    ended_at: float
    node_labels: frozenset[str]  # Node ids, or the spellings of an entry node's URL.
    wiring: Wiring | None = None


class Touch(NamedTuple):
    time: float  # From which the stream relied on a faulty node.
    ended_at: float  # Until which it did.
    fault: FaultRecord
    is_rewiring: bool = False  # The stream's own wiring was intact, but the repair of `fault` replaced it.


def list_url_labels(url: str) -> frozenset[str]:
    """Return the names by which a fault record can refer to the entry node at `url`."""
    parts = urlsplit(url)
    return frozenset({url, parts.netloc, parts.hostname or ""})


class FaultAttribution:
    """Uses a request's `attempt_started` events, or without any, the pipelines that its lookups returned."""

    def __init__(self, history: History, events: Sequence[Event]) -> None:
        self._first_seen: dict[str, tuple[float, str]] = {}  # The time and the address, by node id.
        self._faults = history.faults
        self._epoch_members: dict[Wiring, list[str]] = {}
        self._wired_at: dict[Wiring, float] = {}
        self._replaced_at: dict[Wiring, float] = {}  # When one of its members started another epoch.
        wirings: dict[str, Wiring] = {}  # The latest, by node id.
        self._attempts: dict[str, list[Event]] = defaultdict(list)
        self._sampled_members: dict[int, list[tuple[float, frozenset[str]]]] = defaultdict(list)
        for event in events:
            if event["event"] == "node_started":
                self._first_seen[event["node_id"]] = event["time"], event["address"]
            elif event["event"] == "epoch_started":
                wiring = event["pipeline"], event["epoch"]
                self._epoch_members[wiring] = event["members"]
                self._wired_at.setdefault(wiring, event["time"])
                if (previous := wirings.get(event["node_id"], wiring)) != wiring:
                    self._replaced_at.setdefault(previous, event["time"])
                wirings[event["node_id"]] = wiring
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

    def find_touched_streams(self, fault: FaultRecord) -> list[tuple[StreamRecord, Touch]]:
        """Return each stream that relied on a faulty node during `fault`."""
        labels = self.resolve_node_ids(fault).union(fault.nodes)
        ended_at = math.inf if fault.ended_at is None else fault.ended_at
        touched = []
        for stream, dependencies in self._dependencies:
            faulty = [
                dependency
                for dependency in dependencies
                if dependency.started_at <= ended_at
                and fault.time < dependency.ended_at
                and not labels.isdisjoint(dependency.node_labels)
            ]
            if faulty:
                touched_at = max(fault.time, min(dependency.started_at for dependency in faulty))
                left_at = min(ended_at, max(dependency.ended_at for dependency in faulty))
                touched.append((stream, Touch(touched_at, left_at, fault)))
        return touched

    def find_touches(self) -> list[tuple[StreamRecord, list[Touch]]]:
        """Return each touched stream with its touches in time order."""
        touches: dict[int, list[Touch]] = defaultdict(list)
        for fault in self._faults:
            for stream, touch in self.find_touched_streams(fault):
                touches[id(stream)].append(touch)
        rewirings = self._find_unforced_rewirings()
        for stream, dependencies in self._dependencies:
            for dependency in dependencies:
                rewiring = rewirings.get(dependency.wiring) if dependency.wiring else None
                if rewiring and rewiring.time < dependency.ended_at:
                    touched_at = max(rewiring.time, dependency.started_at)
                    touches[id(stream)].append(rewiring._replace(time=touched_at, ended_at=dependency.ended_at))
        return [
            (stream, sorted(touches[id(stream)], key=lambda touch: touch.time))
            for stream, _ in self._dependencies
            if id(stream) in touches
        ]

    def _find_unforced_rewirings(self) -> dict[Wiring, Touch]:
        """Find wirings that were replaced although no member had a fault, as when a joiner displaces a spare.

        Each is charged to the fault that last began or ended before it.
        """
        victims = [(fault, self.resolve_node_ids(fault)) for fault in self._faults]
        changes = [
            Touch(time, time, fault, True) for fault in self._faults for time in (fault.time, fault.ended_at) if time
        ]
        rewirings = {}
        for wiring, replaced_at in self._replaced_at.items():
            is_forced = any(
                self._wired_at[wiring] < fault.time < replaced_at and node_ids.intersection(self._epoch_members[wiring])
                for fault, node_ids in victims
            )
            if not is_forced and (earlier := [change for change in changes if change.time < replaced_at]):
                rewirings[wiring] = max(earlier, key=lambda change: change.time)
        return rewirings

    def _find_dependencies(self, stream: StreamRecord) -> list[Dependency]:
        if attempts := self._attempts.get(stream.request_id or ""):
            placements: list[tuple[float, frozenset[str], Wiring | None]] = [
                (attempt["time"], self._get_attempt_nodes(attempt), (attempt["pipeline"], attempt["epoch"]))
                for attempt in attempts
            ]
        else:
            placements = [
                (time, self._get_sampled_members(pipeline, time), None) for time, pipeline in stream.pipelines
            ]
        end_times = [*(time for time, _, _ in placements[1:]), stream.ended_at]
        dependencies = [
            Dependency(started_at, min(ended_at, stream.ended_at), node_ids, wiring)
            for (started_at, node_ids, wiring), ended_at in zip(placements, end_times, strict=False)
        ]
        for connection in stream.connections:
            labels = list_url_labels(connection.url)
            dependencies.append(Dependency(connection.opened_at, connection.lost_at or stream.ended_at, labels))
        return dependencies

    def _get_attempt_nodes(self, attempt: Event) -> frozenset[str]:
        return frozenset([attempt["node_id"], *self._epoch_members.get((attempt["pipeline"], attempt["epoch"]), ())])

    def _get_sampled_members(self, pipeline: int, time: float) -> frozenset[str]:
        earlier = [members for sampled_at, members in self._sampled_members[pipeline] if sampled_at <= time]
        return earlier[-1] if earlier else frozenset()

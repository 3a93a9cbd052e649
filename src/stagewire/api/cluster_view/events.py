"""The recent events, in words. Events that concern many streams are summed into one line."""

from collections import deque
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Any

import msgspec

from stagewire.api.cluster_view.phrases import format_count
from stagewire.membership import Membership
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.pipeline.names import parse_stage_name
from stagewire.transport.interface import NodeId

MAX_RECENT_EVENTS = 100
MAX_REQUEST_EVENTS = 30  # For each entry node, which sends all of them in each report.
GROUPING_WINDOW_S = 10.0

_STATUS_CHANGES = {
    MemberStatus.ALIVE: "answers again",
    MemberStatus.SUSPECT: "does not answer",
    MemberStatus.DEAD: "was declared dead",
    MemberStatus.LEFT: "left the cluster",
}
_FAILOVER_CAUSES = {
    "takeover": "after another entry node took over",
    "drain": "because a stage is draining",
    "rebalance": "to balance the load",
    "preempted": "to free KV cache",
    "attempt_failed": "after a failed attempt",
    "expired": "after a failed attempt",
}
_DEFAULT_FAILOVER_CAUSE = "because the pipeline was interrupted"


class Event(msgspec.Struct):
    time: float
    message: str


class RequestEvent(msgspec.Struct, frozen=True, array_like=True):
    """`count` requests or streams, as `noun` says, to which `predicate` applied from `time` on."""

    time: float
    count: int
    noun: str
    predicate: str

    def describe_event(self) -> Event:
        return Event(self.time, f"{format_count(self.count, self.noun)} {self.predicate}")


def describe_failover(failover: Mapping[str, Any]) -> RequestEvent:
    source = failover["from_pipeline"]
    cause = _FAILOVER_CAUSES.get(failover["reason"], _DEFAULT_FAILOVER_CAUSE)
    movement = "restarted on" if failover["to_pipeline"] == source else "moved from"
    return RequestEvent(failover["time"], 1, "stream", f"{movement} pipeline {source} {cause}")


def group_events(events: Iterable[RequestEvent]) -> list[RequestEvent]:
    """Sum the events with one predicate that start within `GROUPING_WINDOW_S` of the first. Oldest first."""
    groups: list[RequestEvent] = []
    latest_indexes: dict[str, int] = {}
    for event in sorted(events, key=lambda event: event.time):
        index = latest_indexes.get(event.predicate)
        if index is not None and event.time - groups[index].time < GROUPING_WINDOW_S:
            groups[index] = msgspec.structs.replace(groups[index], count=groups[index].count + event.count)
        else:
            latest_indexes[event.predicate] = len(groups)
            groups.append(event)
    return groups


def _merge_events(events: Collection[Event], other_events: Iterable[Event]) -> list[Event]:
    """Return the newest events, oldest first. Two nodes record one change at slightly different times."""
    times: dict[str, list[float]] = {}
    for event in events:
        times.setdefault(event.message, []).append(event.time)
    new_events = (
        event
        for event in other_events
        if not any(abs(event.time - time) < GROUPING_WINDOW_S for time in times.get(event.message, ()))
    )
    return sorted([*events, *new_events], key=lambda event: event.time)[-MAX_RECENT_EVENTS:]


class MemberEventLog:
    """Records changes of member status, takeovers of names, and rewirings."""

    def __init__(self, membership: Membership, count_spares: Callable[[], int]) -> None:
        self.events: deque[Event] = deque(maxlen=MAX_RECENT_EVENTS)
        self._clock = membership.environment.clock
        self._count_spares = count_spares
        self._holder_ids: dict[str, NodeId] = {}  # The latest holder of each name, also while the name is vacant.
        self._held_names: dict[NodeId, str] = {}  # The latest name of each member, also after its release.
        self._peer_events: list[Event] = []  # Other entry nodes had recorded them when this one met them.
        for record in membership.get_members():
            if record.claims:
                self._held_names[record.node_id] = record.claims[0].name
            self._holder_ids |= {claim.name: record.node_id for claim in record.claims if record.is_live}
        membership.subscribe(self._handle_member_change)

    def list_events(self) -> list[Event]:
        return _merge_events(self.events, self._peer_events)

    def add_peer_events(self, events: Iterable[Event]) -> None:
        self._peer_events = _merge_events(self._peer_events, events)

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if old is not None and new is None:
            self._held_names.pop(old.node_id, None)
        if new is not None and new.is_live:
            self._record_takeovers(old, new)
        if old is None or new is None:
            return
        if new.status != old.status:
            subject = new.claims[0].name if new.claims else f"The {new.role} node"
            self._record_event(f"{subject} at {new.address} {_STATUS_CHANGES[new.status]}")
        if new.status != MemberStatus.ALIVE or new.claims == old.claims:
            return
        old_epochs = {claim.name: claim.epoch for claim in old.claims}
        for claim in new.claims:
            name = parse_stage_name(claim.name)
            if name is not None and name.stage == 0 and claim.epoch > old_epochs.get(claim.name, claim.epoch):
                self._record_event(f"Pipeline {name.pipeline} was wired")

    def _record_takeovers(self, old: MemberRecord | None, new: MemberRecord) -> None:
        old_names = {claim.name for claim in old.claims} if old else set()
        for name in (claim.name for claim in new.claims if claim.name not in old_names):
            if (previous_name := self._held_names.get(new.node_id, name)) != name:
                vacancy = f". {previous_name} is vacant" if self._holder_ids.get(previous_name) == new.node_id else ""
                self._record_event(f"The stage node at {new.address} moved from {previous_name} to {name}{vacancy}")
            elif self._holder_ids.get(name, new.node_id) != new.node_id:
                count = self._count_spares()
                remainder = f"Spares left: {count}" if count else "It was the last spare"
                self._record_event(f"The spare at {new.address} took over {name}. {remainder}")
            self._holder_ids[name], self._held_names[new.node_id] = new.node_id, name

    def _record_event(self, message: str) -> None:
        self.events.append(Event(self._clock.get_unix_time(), message))

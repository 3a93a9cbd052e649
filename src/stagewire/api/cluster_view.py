"""This node's view of the cluster, and the recent changes of that view."""

from collections import deque

import msgspec

from stagewire.api.context import ApiContext
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.pipeline.names import parse_stage_name

MAX_RECENT_EVENTS = 100


class ClusterReporter:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._events: deque[dict[str, object]] = deque(maxlen=MAX_RECENT_EVENTS)
        context.membership.subscribe(self._handle_member_change)

    def describe_cluster(self) -> dict[str, object]:
        context = self._context
        return {
            "node_id": context.membership.environment.node_id,
            "model": context.backend.model_id,
            "stage_count": context.config.model.stage_count,
            "members": [_describe_member(member) for member in context.membership.get_members()],
            "pipelines": [msgspec.structs.asdict(summary) for summary in context.dispatcher.describe_pipelines()],
        }

    def list_recent_events(self) -> list[dict[str, object]]:
        """Return changes of member status, rewirings and failovers, in no particular order."""
        failovers = [{"event": "failover", **failover} for failover in self._context.dispatcher.recent_failovers]
        return [*self._events, *failovers]

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if old is None or new is None:
            return
        if new.status != old.status:
            self._record_event("member", **_describe_member(new))
        if new.status != MemberStatus.ALIVE or new.claims == old.claims:
            return
        old_epochs = {claim.name: claim.epoch for claim in old.claims}
        for claim in new.claims:
            name = parse_stage_name(claim.name)
            if name is not None and name.stage == 0 and claim.epoch > old_epochs.get(claim.name, 0):
                self._record_event("rewiring", pipeline=name.pipeline, epoch=claim.epoch)

    def _record_event(self, event: str, **fields: object) -> None:
        unix_time = self._context.membership.environment.clock.get_unix_time()
        self._events.append({"event": event, "time": unix_time, **fields})


def _describe_member(member: MemberRecord) -> dict[str, object]:
    return {
        "node_id": member.node_id,
        "address": member.address,
        "role": member.role,
        "site": member.site,
        "status": member.status.name.lower(),
        "incarnation": member.incarnation,
        "name": member.claims[0].name if member.claims else None,
    }

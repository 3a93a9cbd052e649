"""Decides how long a draining stage node keeps serving, when its streams have no other pipeline to move to."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Collection

from stagewire.actor import Actor, ActorAddress, CallError
from stagewire.pipeline.names import StageName
from stagewire.placement.advertisement import Advertisement
from stagewire.placement.messages import (
    CLAIMANT_ACTOR_ID,
    MODEL_SELECTOR_ACTOR_ID,
    PLANNER_ACTOR_ID,
    CurrentRecord,
    ListReadyPipelines,
    ReadyPipelines,
    RequestCount,
    RetireModel,
)
from stagewire.placement.peers import PeerDirectory
from stagewire.transport.interface import NodeId

DRAIN_TIMEOUT_S = 22.0  # After SIGTERM, which stops a node within 25 s.
POLL_INTERVAL_S = 0.1
PLANNING_TIMEOUT_S = 1.0  # For the planner to choose a successor among the spares.
CALL_TIMEOUT_S = 3.0  # Covers a connection handshake over a 400 ms link.
GOSSIP_TIME_S = 5.0  # In which a record reaches every member, and that member's record returns.
# A request whose model was chosen before the first `RetireModel` is counted only once it is parsed and accepted.
QUIET_PERIOD_S = 1.0
TAKEOVER_TIMEOUT_S = 10.0  # In which other or restarted entry nodes count the requests of one that has stopped.


class DrainGate:
    """The node advertises its drain before it reads the records of the nodes that will serve in its place.

    So of two nodes that drain together, at least one sees that the other is leaving.
    """

    def __init__(self, actor: Actor, peers: PeerDirectory, fingerprint: str) -> None:
        self.awaits_stopped_entries = True  # Until SIGTERM, which often follows the stop of the entry nodes.
        self._actor = actor
        self._peers = peers
        self._fingerprint = fingerprint
        self._is_dispensable = False
        self._started_at = math.inf
        self._unreachable_ids: set[NodeId] = set()  # Successors to which the pipeline's members cannot connect.
        self._request_seen_at: float | None = None
        self._busy_entry_ids: set[NodeId] = set()  # Their last reply counted a request.
        self._seen_entry_ids: set[NodeId] = set()
        self._takeover_started_at: float | None = None
        self._needs_entry_reply = False  # `TAKEOVER_TIMEOUT_S` restarts while no entry node replies.

    async def wait_for_assignment(
        self, get_advertisement: Callable[[], Advertisement | None], report_delay: Callable[[str], None]
    ) -> None:
        """Keep a spare available until the stopped entry nodes have returned, because only they assign names.

        `get_advertisement` returns None once the node holds a name.
        """
        peers, clock, deadline = self._peers, self._actor.system.environment.clock, -math.inf
        while self.awaits_stopped_entries and (spare := get_advertisement()) and spare.is_working:
            is_unserved = peers.may_have_requests and not peers.list_entries()
            if peers.has_whole_pipeline() or (not is_unserved and clock.now() >= deadline):
                return
            if is_unserved or spare.intended_name:
                self._takeover_started_at, deadline = clock.now(), clock.now() + TAKEOVER_TIMEOUT_S
            reason = "restart an entry node, or stop this node with SIGTERM" if is_unserved else "they are starting"
            report_delay(f"its model has no whole pipeline, and entry nodes may hold requests for it; {reason}")
            await asyncio.sleep(POLL_INTERVAL_S)

    async def wait_until_dispensable(
        self, get_served_name: Callable[[], StageName | None], report_delay: Callable[[str], None]
    ) -> None:
        while not self._is_dispensable and (name := get_served_name()) and (reason := await self._find_reason(name)):
            report_delay(f"no spare serves {name}, which belongs to the last pipeline of its model, and {reason}")
            await asyncio.sleep(POLL_INTERVAL_S)
        self._is_dispensable = True

    async def _find_reason(self, name: StageName) -> str | None:
        peers, clock = self._peers, self._actor.system.environment.clock
        self._started_at = min(self._started_at, clock.now())
        if await self._confirm_successor(name) or await self._confirm_other_pipeline(name):
            return None
        entries = peers.list_entries()
        is_planning = clock.now() - self._started_at < PLANNING_TIMEOUT_S and peers.has_spare(name)
        if entries and (is_planning or peers.list_successors(name).keys() - self._unreachable_ids):
            return "its successor has not loaded yet"
        # A model stays open for `DRAIN_TIMEOUT_S` if it is the cluster's only one, or has another pipeline that is
        # whole but not ready, so that a restart with SIGTERM refuses no prompt.
        has_two_models = any(entry.previous_model_digest for entry in entries.values())
        is_overdue = clock.now() - self._started_at > DRAIN_TIMEOUT_S
        is_retiring = is_overdue or (has_two_models and not peers.list_other_pipelines(name))
        request = RetireModel(self._fingerprint, duration_s=2 * CALL_TIMEOUT_S if is_retiring else 0)
        replies = await asyncio.gather(*(self._count_requests(entry_id, request) for entry_id in entries))
        counts = [reply.count for reply in replies]
        now, request_count = clock.now(), sum(1 if count < 0 else count for count in counts)
        if request_count or (has_two_models and self._request_seen_at is None):
            self._request_seen_at = now
        if silent_addresses := _list_silent_addresses(replies):
            self._takeover_started_at = now
        if is_unserved := not entries and peers.may_have_requests and self.awaits_stopped_entries:
            self._needs_entry_reply = True
        if self._track_takeover(dict(zip(entries, counts, strict=True)), now) and not request_count:
            if is_unserved:
                return "the stopped entry nodes may hold requests for it; restart one, or start a spare"
            if silent_addresses:
                return (
                    f"the entry nodes at {', '.join(silent_addresses)} may hold requests for it; "
                    "restart them, start a spare, or run `stagewire forget` if they are gone for good"
                )
            return "waits for the requests of an entry node that has stopped"
        if self._request_seen_at is None or now - self._request_seen_at >= QUIET_PERIOD_S:
            return None
        return f"waits for {request_count} of that model's requests"

    def _track_takeover(self, request_counts: dict[NodeId, int], now: float) -> bool:
        """Return whether an entry node has stopped with requests that `request_counts` may not include yet."""
        has_reply = any(count >= 0 for count in request_counts.values())
        if self._busy_entry_ids - request_counts.keys() or (self._needs_entry_reply and not has_reply):
            self._takeover_started_at, self._needs_entry_reply = now, True
        elif self._takeover_started_at is not None and now - self._takeover_started_at >= TAKEOVER_TIMEOUT_S:
            self._takeover_started_at, self._needs_entry_reply = None, False
        self._seen_entry_ids.update(request_counts)
        # Each request has two holders. So if only one entry node is missing, the others count its unfinished requests.
        if has_reply and not any(request_counts.values()) and len(self._seen_entry_ids - request_counts.keys()) <= 1:
            self._needs_entry_reply = False
        self._busy_entry_ids = {
            entry_id
            for entry_id, count in request_counts.items()
            if count > 0 or (count < 0 and entry_id in self._busy_entry_ids)
        }
        return self._takeover_started_at is not None

    async def _confirm_successor(self, name: StageName) -> bool:
        for node_id in self._peers.list_loaded_successors(name):
            is_informed = await self._refresh_record(node_id, self._peers.find_neighbor(name))
            if is_informed and node_id in self._peers.list_loaded_successors(name):
                return True
        return False

    async def _confirm_other_pipeline(self, name: StageName) -> bool:
        pipelines = self._peers.list_other_pipelines(name)
        if not pipelines or (pipeline := await self._choose_ready_pipeline(pipelines)) is None:
            return False
        answers = await asyncio.gather(*map(self._refresh_record, pipelines[pipeline]))
        return all(answers) and self._peers.list_other_pipelines(name).get(pipeline) == pipelines[pipeline]

    async def _choose_ready_pipeline(self, pipelines: Collection[int]) -> int | None:
        """Return one of `pipelines` that some entry node can use."""

        async def list_ready(entry_id: NodeId) -> list[int]:
            with contextlib.suppress(CallError):
                address = ActorAddress(entry_id, PLANNER_ACTOR_ID)
                reply = await self._actor.call(address, ListReadyPipelines(), ReadyPipelines, CALL_TIMEOUT_S)
                return [pipeline for pipeline in reply.pipelines if pipeline in pipelines]
            return []

        tasks = [self._actor.spawn_task(list_ready(entry_id)) for entry_id in self._peers.list_entries()]
        while pending := [task for task in tasks if not task.done()]:
            await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            if ready := [pipeline for task in tasks if task.done() for pipeline in task.result()]:
                return self._actor.system.environment.random.choice(ready)
        return None

    async def _refresh_record(self, node_id: NodeId, relay_id: NodeId | None = None) -> bool:
        """Exchange records with the stage node, and return whether that, or else gossip, has informed both.

        `relay_id` repeats a failed call. If that fails too, the node could not serve beside it, and does not count.
        """
        membership = self._actor.system.membership
        reply = await self._call_claimant(node_id, CurrentRecord(membership.local_record), CALL_TIMEOUT_S)
        if reply is None and relay_id is not None:
            reply = await self._call_claimant(
                relay_id, CurrentRecord(membership.local_record, node_id), 2 * CALL_TIMEOUT_S
            )
        if reply is not None and reply.is_relay_failed:
            self._unreachable_ids.add(node_id)
            return False
        if reply is None or reply.record.node_id != node_id:  # An older release does not relay.
            return membership.environment.clock.now() - self._started_at >= GOSSIP_TIME_S
        membership.merge_records([reply.record])
        return True

    async def _call_claimant(self, node_id: NodeId, request: CurrentRecord, timeout_s: float) -> CurrentRecord | None:
        try:
            return await self._actor.call(ActorAddress(node_id, CLAIMANT_ACTOR_ID), request, CurrentRecord, timeout_s)
        except CallError:
            return None

    async def _count_requests(self, entry_id: NodeId, request: RetireModel) -> RequestCount:
        """The count is -1 if the entry node answers no direct and no relayed call."""
        reply = await self._call_entry(entry_id, request)
        if reply.count < 0 and (
            relay_ids := [node_id for node_id in self._peers.list_entries() if node_id != entry_id]
        ):
            relay_id = self._actor.system.environment.random.choice(relay_ids)
            reply = await self._call_entry(relay_id, RetireModel(request.fingerprint, request.duration_s, entry_id))
        return reply

    async def _call_entry(self, entry_id: NodeId, request: RetireModel) -> RequestCount:
        address = ActorAddress(entry_id, MODEL_SELECTOR_ACTOR_ID)
        try:
            return await self._actor.call(address, request, RequestCount, CALL_TIMEOUT_S)
        except CallError:
            return RequestCount(-1)


def _list_silent_addresses(replies: Collection[RequestCount]) -> list[str]:
    """Return the addresses that every reply names, because one entry node may only be cut off from the others."""
    address_sets = [set(reply.silent_addresses) for reply in replies if reply.count >= 0]
    return sorted(set.intersection(*address_sets)) if address_sets else []

"""Decides how long a draining stage node keeps serving, when its streams have no other pipeline to move to."""

import asyncio
from collections.abc import Callable

from stagewire.actor import Actor, ActorAddress, CallError
from stagewire.pipeline.names import StageName
from stagewire.placement.messages import MODEL_SELECTOR_ACTOR_ID, RequestCount, RetireModel
from stagewire.placement.peers import PeerDirectory
from stagewire.transport.interface import NodeId

POLL_INTERVAL_S = 0.1
PLANNING_TIMEOUT_S = 1.0  # For the planner to choose a successor among the spares.
CALL_TIMEOUT_S = 3.0  # Covers a connection handshake over a 400 ms link.
# A request whose model was chosen before the first `RetireModel` is counted only once it is parsed and accepted.
QUIET_PERIOD_S = 1.0


class DrainGate:
    def __init__(self, actor: Actor, peers: PeerDirectory, fingerprint: str, has_streams: Callable[[], bool]) -> None:
        self._actor = actor
        self._peers = peers
        self._fingerprint = fingerprint
        self._has_streams = has_streams
        self._started_at: float | None = None
        self._request_seen_at: float | None = None

    async def wait_until_dispensable(
        self, get_served_name: Callable[[], StageName | None], report_delay: Callable[[str], None]
    ) -> None:
        while (name := get_served_name()) and (reason := await self._find_reason(name)):
            report_delay(f"{name} belongs to the last pipeline of its model, and {reason}")
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _find_reason(self, name: StageName) -> str | None:
        peers, clock = self._peers, self._actor.system.environment.clock
        if peers.has_other_pipeline(name) or peers.list_loaded_successors(name):
            return None
        if self._started_at is None:
            self._started_at = clock.now()
        entry_ids = peers.list_entries_with_two_models()
        is_planning = clock.now() - self._started_at < PLANNING_TIMEOUT_S and peers.has_spare(name)
        if (is_planning or peers.list_successors(name)) and (entry_ids or self._has_streams()):
            return "its successor has not loaded yet"
        if not entry_ids:
            return None
        request_count = sum(await asyncio.gather(*map(self._retire_model, entry_ids)))
        now = clock.now()
        if request_count or self._request_seen_at is None:
            self._request_seen_at = now
        if now - self._request_seen_at >= QUIET_PERIOD_S:
            return None
        return f"waits for {request_count} of that model's requests"

    async def _retire_model(self, entry_id: NodeId) -> int:
        """Return the entry node's requests for this model. A live node that does not answer is assumed to have one."""
        address = ActorAddress(entry_id, MODEL_SELECTOR_ACTOR_ID)
        request = RetireModel(self._fingerprint, duration_s=2 * CALL_TIMEOUT_S)
        try:
            return (await self._actor.call(address, request, RequestCount, CALL_TIMEOUT_S)).count
        except CallError:
            return 1

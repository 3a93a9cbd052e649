"""Verifies the link from an entry node to a first stage. Statuses arrive on another connection, and prove nothing."""

import asyncio
from collections.abc import Callable
from typing import Literal

from stagewire.actor import Actor, ActorAddress, CallError
from stagewire.entry.scheduler.settings import LINK_CHECK_TIMEOUT_S, LINK_RETRY_INTERVAL_S
from stagewire.placement.messages import PROBER_ACTOR_ID, ProbeFrame
from stagewire.transport.interface import FULL_PACKET_PADDING, NodeId


class HeadLink:
    """The link counts as usable until a message is lost, and again once it has carried full packets both ways."""

    def __init__(self) -> None:
        self._state: Literal["unverified", "verified", "lost", "blocked"] = "unverified"
        self._check: asyncio.Task[None] | None = None

    @property
    def is_usable(self) -> bool:
        return self._state in ("unverified", "verified")

    @property
    def is_blocked(self) -> bool:
        """Whether the first stage answered a membership probe after the link had failed its check."""
        return self._state == "blocked"

    def record_loss(self) -> None:
        if self.is_usable:
            self._state = "lost"

    def start_check(self, actor: Actor, node_id: NodeId, handle_recovery: Callable[[], None]) -> None:
        """Do nothing if the link is verified, or if a check is running."""
        if self._state != "verified" and (self._check is None or self._check.done()):
            self._check = actor.spawn_task(self._check_link(actor, node_id, handle_recovery))

    async def _check_link(self, actor: Actor, node_id: NodeId, handle_recovery: Callable[[], None]) -> None:
        membership, prober = actor.system.membership, ActorAddress(node_id, PROBER_ACTOR_ID)

        def record_answer() -> None:
            if self._state == "lost" and (record := membership.get_member(node_id)) and not record.stall_s:
                self._state = "blocked"

        try:
            await actor.call(prober, ProbeFrame(FULL_PACKET_PADDING), ProbeFrame, LINK_CHECK_TIMEOUT_S)
            was_usable, self._state = self.is_usable, "verified"
            if not was_usable:
                handle_recovery()
        except CallError:
            membership.probe_member(node_id, record_answer)
            await asyncio.sleep(LINK_RETRY_INTERVAL_S)

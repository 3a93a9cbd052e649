"""Finds the idle nodes that answer pings but accept no connection, so that they are not tried one after another."""

import asyncio
from collections.abc import Iterable
from functools import partial

from stagewire.actor import Actor
from stagewire.placement.layout import Candidate
from stagewire.placement.view import ClusterView
from stagewire.transport.interface import NodeId

PORT_CHECK_TIMEOUT_S = 1.4  # Covers one retransmission over a 400 ms link.


class SpareChecker:
    """A kernel answers a port check however busy its process is, so saturated CPUs start no sweep (S8)."""

    def __init__(self, actor: Actor, view: ClusterView) -> None:
        self._actor = actor
        self._view = view
        self._task: asyncio.Task[None] | None = None

    def handle_failed_suggestion(self, node_id: NodeId) -> None:
        if (self._task is None or self._task.done()) and (node := self._view.candidates.get(node_id)):
            self._task = self._actor.spawn_task(self._check_spares(node))

    async def _check_spares(self, failed_node: Candidate) -> None:
        if await self._find_silent_nodes([failed_node]):
            spares = (node for node in self._view.candidates.values() if not node.held_name and node.is_available)
            for node_id in await self._find_silent_nodes(spares):
                self._view.mark_unresponsive(node_id)

    async def _find_silent_nodes(self, nodes: Iterable[Candidate]) -> list[NodeId]:
        router, records = self._actor.system.membership.router, self._view.list_records(nodes)
        answers: dict[NodeId, bool] = {}
        checks = [router.check_port(each, partial(answers.__setitem__, each.node_id)) for each in records]
        try:
            await asyncio.sleep(PORT_CHECK_TIMEOUT_S)
        finally:
            for check in checks:
                check.cancel()
        return [record.node_id for record in records if record.node_id not in answers]

"""Finds the member to replace in a pipeline whose nodes are alive but pass no data, by probes from other nodes."""

import asyncio
from collections.abc import Callable, Collection, Sequence

from stagewire.actor import Actor
from stagewire.pipeline.summary import PipelineSummary
from stagewire.placement.link_prober import probe_link
from stagewire.placement.view import ClusterView
from stagewire.transport.interface import NodeId

BLOCKED_LINK_TIMEOUT_S = 8.0  # A link that passes a probe is treated as blocked only after this long.
UNREADY_TIMEOUT_S = 3.0  # Then the members of a whole pipeline that reports no blocked link are tested.
WITNESS_COUNT = 2

Link = tuple[NodeId, NodeId]  # The sender and the receiver.


class BlockedLinkMonitor:
    """Calls `replace_member(node_ids)` with the ends that may be at fault, the likelier one first."""

    def __init__(self, actor: Actor, view: ClusterView, replace_member: Callable[[list[NodeId]], None]) -> None:
        self._actor = actor
        self._environment = actor.system.environment
        self._view = view
        self._replace_member = replace_member
        self._blocked_since: dict[Link, float] = {}
        self._tested_links: set[Link] = set()  # Those with a test in progress.
        self._unready_since: dict[tuple[NodeId, ...], float] = {}  # By a pipeline's members.
        self._tested_pipelines: set[tuple[NodeId, ...]] = set()

    def review_pipelines(self, summaries: Sequence[PipelineSummary]) -> None:
        now, unready = self._environment.clock.now(), [summary for summary in summaries if not summary.ready]
        links = (summary.blocked_link for summary in unready if summary.blocked_link)
        self._blocked_since = {link: self._blocked_since.get(link, now) for link in links}
        for link in self._blocked_since:
            if link not in self._tested_links and self._is_blocked(link):
                self._tested_links.add(link)
                self._actor.spawn_task(self._test_link(link))
        # A first stage whose connections are broken cannot report a link.
        pipelines = (
            tuple(filter(None, summary.stages))
            for summary in unready
            if summary.state in ("wiring", "unresponsive") and self._are_active_holders(summary.stages)
        )
        self._unready_since = {members: self._unready_since.get(members, now) for members in pipelines}
        for members, since in self._unready_since.items():
            if now - since >= UNREADY_TIMEOUT_S and members not in self._tested_pipelines:
                self._tested_pipelines.add(members)
                self._actor.spawn_task(self._test_members(members))

    def _are_active_holders(self, node_ids: Sequence[NodeId | None]) -> bool:
        """Return False if a node is suspected, has failed or is being replaced, which explains an unready pipeline."""
        nodes = (self._view.candidates.get(node_id or "") for node_id in node_ids)
        return all(node and node.is_available and node.held_name for node in nodes)

    def _is_blocked(self, link: Link) -> bool:
        return link in self._blocked_since and self._are_active_holders(link)

    async def _test_members(self, members: tuple[NodeId, ...]) -> None:
        results = await asyncio.gather(*map(self._is_unreachable, members))
        self._tested_pipelines.remove(members)
        if members in self._unready_since:
            self._unready_since[members] = self._environment.clock.now()
            for node_id, is_unreachable in zip(members, results, strict=True):
                if is_unreachable and self._are_active_holders([node_id]):
                    self._environment.log.write_event("stage_unreachable", member_id=node_id)
                    self._view.record_link_fault(node_id)
                    self._replace_member([node_id])

    async def _is_unreachable(self, node_id: NodeId) -> bool:
        """Each witness tries twice, because the first probe over a long link may time out during the handshake."""
        witness_ids = self._choose_witnesses([node_id], WITNESS_COUNT)
        for _ in range(2):
            probes = (probe_link(self._actor, other, node_id, is_rate_needed=False) for other in witness_ids)
            results = [result.is_reachable for result in await asyncio.gather(*probes) if result]
            if any(results) or not results:
                return False
        return True

    async def _test_link(self, link: Link) -> None:
        sender_id, receiver_id = link
        paths = [link]
        for witness_id in self._choose_witnesses(link, 1):
            paths += [(sender_id, witness_id), (witness_id, receiver_id)]
        results = await asyncio.gather(*(probe_link(self._actor, *path, is_rate_needed=False) for path in paths))
        self._tested_links.remove(link)
        if not self._is_blocked(link):
            return
        passes_probe, *witness_results = (bool(result and result.is_reachable) for result in results)
        now, count_faults = self._environment.clock.now(), self._view.link_faults.count_faults
        # After a wrong guess, the end that remains is part of a second blocked link.
        has_earlier_fault = any(map(count_faults, link))
        if passes_probe and now - self._blocked_since[link] < BLOCKED_LINK_TIMEOUT_S / (1 + 3 * has_earlier_fault):
            return
        self._blocked_since[link] = now
        failed_ids = [node_id for node_id, passed in zip(link, witness_results, strict=False) if not passed]
        suspect_ids = failed_ids or list(link)
        self._environment.log.write_event(
            "link_blocked", sender_id=sender_id, receiver_id=receiver_id, suspect_ids=suspect_ids
        )
        suspect_ids = sorted(suspect_ids, key=count_faults)[::-1]  # The receiver wins a tie.
        for node_id in suspect_ids:
            self._view.record_link_fault(node_id)
        self._replace_member(suspect_ids)

    def _choose_witnesses(self, excluded_ids: Collection[NodeId], count: int) -> list[NodeId]:
        nodes = self._view.candidates.values()
        node_ids = [node.node_id for node in nodes if node.is_available and not node.is_unreliable]
        node_ids = [node_id for node_id in node_ids if node_id not in excluded_ids]
        return self._environment.random.sample(node_ids, min(count, len(node_ids)))

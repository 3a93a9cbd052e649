"""Decides which end of a blocked link to replace, by testing both ends against a third node."""

import asyncio
from collections.abc import Callable, Iterable

from stagewire.actor import Actor
from stagewire.placement.link_prober import probe_link
from stagewire.placement.view import ClusterView
from stagewire.transport.interface import NodeId

BLOCKED_LINK_TIMEOUT_S = 8.0  # A link that passes a probe is treated as blocked only after this long.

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

    def update_links(self, links: Iterable[Link]) -> None:
        """Set the links that are reported as blocked."""
        now = self._environment.clock.now()
        self._blocked_since = {link: self._blocked_since.get(link, now) for link in links}
        for link in self._blocked_since:
            if link not in self._tested_links and self._is_blocked(link):
                self._tested_links.add(link)
                self._actor.spawn_task(self._test_link(link))

    def _is_blocked(self, link: Link) -> bool:
        """Return False if an end is suspected, has failed or is being replaced, which explains the report."""
        nodes = map(self._view.candidates.get, link)
        return link in self._blocked_since and all(node and node.is_available and node.held_name for node in nodes)

    async def _test_link(self, link: Link) -> None:
        sender_id, receiver_id = link
        witness_id = self._choose_witness(link)
        paths = [link, (sender_id, witness_id), (witness_id, receiver_id)] if witness_id else [link]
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

    def _choose_witness(self, link: Link) -> NodeId | None:
        nodes = self._view.candidates.values()
        node_ids = [node.node_id for node in nodes if node.is_available and not node.is_unreliable]
        node_ids = [node_id for node_id in node_ids if node_id not in link]
        return self._environment.random.choice(node_ids) if node_ids else None

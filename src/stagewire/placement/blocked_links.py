"""Finds the member to replace in a pipeline whose nodes are alive but pass no data.

The first stage's report is only one piece of evidence: it may name a neighbouring link, and a first stage whose own
connections are broken reports nothing.
"""

import asyncio
import contextlib
import itertools
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass

from stagewire.actor import Actor
from stagewire.pipeline.names import ENTRY_ROLE
from stagewire.pipeline.summary import PipelineSummary
from stagewire.placement.link_prober import PROBE_TIMEOUT_S, probe_link
from stagewire.placement.view import ClusterView
from stagewire.transport.interface import NodeId

UNREADY_TIMEOUT_S = 1.5  # Then the links of a whole pipeline are probed, even if it reports none as blocked.
MAX_TEST_INTERVAL_S = 16.0
REPORT_TIMEOUT_S = 8.0  # Then a reported link counts as blocked, even if every probe passes.
REPEATED_REPORT_TIMEOUT_S = 2.0  # If one end was part of an earlier blocked link.
HEAD_WITNESS_COUNT = 3

Link = tuple[NodeId, NodeId]  # The sender and the receiver.
Members = tuple[NodeId, ...]


@dataclass(slots=True)
class _Outage:
    started_at: float
    tested_at: float
    reported_link: Link | None = None
    reported_at: float = 0.0


class BlockedLinkMonitor:
    """Calls `replace_member(node_ids)` with the nodes that may be at fault, the likeliest first."""

    def __init__(self, actor: Actor, view: ClusterView, replace_member: Callable[[list[NodeId]], None]) -> None:
        self._actor = actor
        self._environment = actor.system.environment
        self._view = view
        self._replace_member = replace_member
        self._outages: dict[Members, _Outage] = {}
        self._tested_pipelines: set[Members] = set()  # Those with a test in progress.

    def review_pipelines(self, summaries: Sequence[PipelineSummary], max_test_count: int, delay_s: float) -> None:
        """An outage is tested only once it has lasted `delay_s`, in which the preceding planners can repair it."""
        now, old_outages, self._outages = self._environment.clock.now(), self._outages, {}
        for summary in summaries:
            if summary.state not in ("wiring", "unresponsive", "blocked") or not self._are_active(summary.stages):
                continue
            members = tuple(filter(None, summary.stages))
            outage = self._outages[members] = old_outages.get(members) or _Outage(now, now)
            if summary.blocked_link != outage.reported_link:
                outage.reported_link, outage.reported_at = summary.blocked_link, now
        # A probe opens connections, and busy CPUs make many pipelines unready at once. So few are tested at a time, and
        # the wait before an unreported outage's next test doubles.
        for members, outage in sorted(self._outages.items(), key=lambda item: item[1].tested_at):
            wait_s = min(max(UNREADY_TIMEOUT_S, outage.tested_at - outage.started_at), MAX_TEST_INTERVAL_S)
            is_due = now - outage.started_at >= delay_s and (outage.reported_link or now - outage.tested_at >= wait_s)
            if is_due and members not in self._tested_pipelines and len(self._tested_pipelines) < max_test_count:
                outage.tested_at = now
                self._tested_pipelines.add(members)
                self._actor.spawn_task(self._test_pipeline(members, outage), lambda _: self._tested_pipelines.clear())

    def _are_active(self, node_ids: Iterable[NodeId | None]) -> bool:
        """Return False if a node is suspected, starved of CPU, failed or leaving, which explains an outage."""
        for node_id in node_ids:
            node = self._view.candidates.get(node_id or "")
            record = self._actor.system.membership.get_member(node_id or "")
            if not (node and node.is_available and node.held_name and record) or record.stall_s > 0:
                return False
        return True

    async def _test_pipeline(self, members: Members, outage: _Outage) -> None:
        """A link needs two failed probes, or one and a report: over a long link, the first may time out connecting."""
        links = [*itertools.pairwise(members), *((member, members[0]) for member in members[1:])]
        head_check = self._actor.spawn_task(self._find_blocked_entry_links(members[0]))
        failed_links, failed_ids = await self._probe_links(links, outage.reported_link or ())
        if failed_links and outage.reported_link not in failed_links:
            failed_links, failed_ids = await self._probe_links(failed_links, _count_ends(failed_links))
        if not failed_links:
            failed_links = await head_check
            failed_ids = {members[0]} if failed_links else failed_ids
        head_check.cancel()
        are_ends_alive = await self._ping_members(_count_ends(failed_links).keys() & members)
        self._tested_pipelines.discard(members)
        if self._outages.get(members) is not outage or not are_ends_alive or not self._are_active(members):
            return
        if not failed_links and outage.reported_link and self._is_report_overdue(outage):
            failed_links = [outage.reported_link]
        if not failed_links:
            return
        del self._outages[members]
        link_counts, count_faults = _count_ends(failed_links), self._view.link_faults.count_faults
        suspect_ids = [node_id for node_id in link_counts if node_id in failed_ids] or list(link_counts)
        # After a wrong guess, the end that remains has been part of more blocked links. The receiver wins a tie.
        suspect_ids = sorted(suspect_ids, key=lambda node_id: link_counts[node_id] + count_faults(node_id))[::-1]
        self._environment.log.write_event("link_blocked", links=failed_links, suspect_ids=suspect_ids)
        for node_id in suspect_ids:
            self._view.record_link_fault(node_id)
        self._replace_member(suspect_ids)

    async def _find_blocked_entry_links(self, head_id: NodeId) -> list[Link]:
        """Return the links from the entry nodes to `head_id` if none works, while this node reaches another stage."""
        membership, local_id = self._actor.system.membership, self._environment.node_id
        if await self._has_working_link([(local_id, head_id)]):
            return []
        records = (record for record in membership.get_members() if record.role == ENTRY_ROLE and record.is_live)
        links = [(record.node_id, head_id) for record in records]
        witness_ids = self._list_witnesses([head_id])
        witness_ids = self._environment.random.sample(witness_ids, min(len(witness_ids), HEAD_WITNESS_COUNT))
        is_reachable, has_witness = await asyncio.gather(
            self._has_working_link(links), self._has_working_link([(local_id, node_id) for node_id in witness_ids])
        )
        return links if has_witness and not is_reachable and not membership.local_record.stall_s else []

    async def _ping_members(self, node_ids: set[NodeId]) -> bool:
        """Return whether each answers. The links of a node that has just died fail before anyone suspects it."""
        answers = {node_id: asyncio.Event() for node_id in sorted(node_ids)}
        for node_id, answer in answers.items():
            self._actor.system.membership.probe_member(node_id, answer.set)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                for answer in answers.values():
                    await answer.wait()
        return all(answer.is_set() for answer in answers.values())

    async def _has_working_link(self, links: Iterable[Link]) -> bool:
        results = await asyncio.gather(*(probe_link(self._actor, *link, is_rate_needed=False) for link in links))
        return any(result and result.is_reachable for result in results)

    def _list_witnesses(self, tested_ids: Sequence[NodeId]) -> list[NodeId]:
        nodes = [
            node for node in self._view.candidates.values() if node.is_available and node.node_id not in tested_ids
        ]
        return [node.node_id for node in [node for node in nodes if not node.is_unreliable] or nodes]

    def _is_report_overdue(self, outage: _Outage) -> bool:
        is_repeated = any(map(self._view.link_faults.count_faults, outage.reported_link or ()))
        timeout_s = REPEATED_REPORT_TIMEOUT_S if is_repeated else REPORT_TIMEOUT_S
        return self._environment.clock.now() - outage.reported_at >= timeout_s

    async def _probe_links(self, links: list[Link], node_ids: Iterable[NodeId]) -> tuple[list[Link], set[NodeId]]:
        """Return the `links` that fail, and the `node_ids` that also fail to exchange data with a third node."""
        tested_ids = list(node_ids)
        nodes = self._view.candidates
        witness_ids = [node_id for node_id in self._list_witnesses(tested_ids) if not nodes[node_id].is_unreliable]
        witness_links = []
        for node_id in tested_ids if witness_ids else ():
            witness_id = self._environment.random.choice(witness_ids)
            witness_links += [(node_id, witness_id), (witness_id, node_id)]
        paths = list(dict.fromkeys(links + witness_links))
        results = await asyncio.gather(*(probe_link(self._actor, *path, is_rate_needed=False) for path in paths))
        # A sender that does not answer proves nothing, because the fault may be this node's.
        failed_paths = {path for path, result in zip(paths, results, strict=True) if result and not result.is_reachable}
        failed_ids = {node_id for path in witness_links if path in failed_paths for node_id in path}
        return [link for link in links if link in failed_paths], failed_ids.intersection(tested_ids)


def _count_ends(links: Iterable[Link]) -> Counter[NodeId]:
    return Counter(node_id for link in links for node_id in link)

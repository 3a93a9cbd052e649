"""The actor on each entry node that decides when to plan. The one with the lowest node id leads."""

import asyncio
from collections.abc import Callable, Sequence

from stagewire.actor import Actor, ActorAddress, ActorSystem
from stagewire.config import Config
from stagewire.membership.records import MemberRecord
from stagewire.pipeline.summary import PipelineSummary
from stagewire.placement.advertisement import Advertisement, compute_model_digest, publish_advertisement
from stagewire.placement.latency import DISTANT_ROUND_TRIP_S
from stagewire.placement.layout import Precedence
from stagewire.placement.messages import PLANNER_ACTOR_ID
from stagewire.placement.plan import Plan, plan_placement
from stagewire.placement.suggestions import SuggestionTracker
from stagewire.placement.view import ClusterView
from stagewire.registry import Registry
from stagewire.transport.interface import NodeId

MIN_PLAN_INTERVAL_S = 0.02  # Coalesces a burst of changes. The first change after a quiet period is planned at once.
STARTUP_DELAY_S = 0.5  # Lets entry nodes that start together learn of each other, so that only one leads.
REVIEW_INTERVAL_S = 1.0
REBALANCE_INTERVAL_S = 3.0
BLOCKED_LINK_TIMEOUT_S = 8.0
REVIVAL_QUIET_PERIOD_S = 2.0  # When a partition heals, members revive one at a time and whole pipelines look broken.
BACKUP_DELAY_S = 5.0  # Times the rank. A backup acts on a plan that the leader, perhaps cut off, has left undone.

Link = tuple[NodeId, NodeId]


class Planner(Actor):
    def __init__(
        self,
        system: ActorSystem,
        registry: Registry,
        config: Config,
        *,
        fingerprint: str,
        describe_pipelines: Callable[[], list[PipelineSummary]],
    ) -> None:
        super().__init__(system, PLANNER_ACTOR_ID)
        model_digest = compute_model_digest(fingerprint)
        self._clock = system.environment.clock
        self._registry = registry
        self._stage_count = config.model.stage_count
        self._describe_pipelines = describe_pipelines
        self._view = ClusterView(self, registry, config, model_digest, self._schedule_update)
        self._suggestions = SuggestionTracker(self, self._view, self._stage_count)
        self._limits = self._view.get_limits()
        self._plan: Plan = {}  # Computed and not yet submitted.
        self._plan_count = 0
        self._suspended_until = float("-inf")
        self._is_update_scheduled = False
        self._updated_at = self._plan_changed_at = self._rebalanced_at = self._clock.now()
        self._balanced_slow_pipelines: list[int] | None = None  # None if the view changed since the last rebalancing.
        self._blocked_since: dict[Link, float] = {}
        publish_advertisement(system.membership, Advertisement(model_digest))

    def start(self) -> None:
        self.spawn_task(self._start_after_sync())

    def get_statistics(self) -> dict[str, float]:
        return {
            "planner_is_leader": float(self._view.rank == 0),
            "planner_plans_total": self._plan_count,
            "planner_suggestions_total": self._suggestions.sent_count,
        }

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        self._suggestions.fail_move(address.node_id)

    async def _start_after_sync(self) -> None:
        membership = self.system.membership
        await membership.wait_until_synced()
        await asyncio.sleep(STARTUP_DELAY_S)
        for record in membership.get_members():
            self._handle_member_change(None, record)
        for name in self._registry.get_names():
            self._view.handle_name_change(name)
        membership.subscribe(self._handle_member_change)
        self._registry.subscribe(self._view.handle_name_change)
        self.call_every(REVIEW_INTERVAL_S, self._review_pipelines)

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if old and new and new.is_live and not old.is_live:
            self._suspended_until = self._clock.now() + REVIVAL_QUIET_PERIOD_S
        self._view.handle_member_change(old, new)
        if record := new or old:
            self._suggestions.handle_member_change(record.node_id)

    def _schedule_update(self) -> None:
        if not self._is_update_scheduled:
            self._is_update_scheduled = True
            self.call_later(max(0, self._updated_at + MIN_PLAN_INTERVAL_S - self._clock.now()), self._run_update)

    def _run_update(self) -> None:
        self._is_update_scheduled = False
        if self._clock.now() >= self._suspended_until:
            self._update_plan()

    def _update_plan(self) -> None:
        view, now = self._view, self._clock.now()
        has_changed, limits = view.refresh_candidates(), view.get_limits()
        if has_changed or limits != self._limits:
            self._limits, self._updated_at, self._balanced_slow_pipelines = limits, now, None
            self._plan_count += 1
            plan = plan_placement(view.candidates.values(), self._stage_count, limits)
            if not plan.items() & self._plan.items():
                self._plan_changed_at = now
            self._plan = plan
        # A backup never submits releases alone: the leader may be loading a spare for a name that is still held.
        is_overdue = any(self._plan.values()) and now - self._plan_changed_at >= view.rank * BACKUP_DELAY_S
        if view.rank == 0 or is_overdue:
            self._submit_plan(self._plan, "vacancy")

    def _submit_plan(self, plan: Plan, reason: str) -> None:
        if plan:
            self._plan = {}
            self.system.environment.log.write_event("placement_planned", reason=reason, move_count=len(plan))
            self._suggestions.submit_plan(plan, self._view.candidates)
            self._view.refresh_candidates()

    def _review_pipelines(self) -> None:
        if self._clock.now() < self._suspended_until:
            return
        self._view.expire_hold_downs()
        self._update_plan()
        if self._view.rank > 0:
            self._blocked_since = {}
            return
        summaries = self._describe_pipelines()
        self._replace_blocked_members(summaries)
        if self._clock.now() - self._rebalanced_at >= REBALANCE_INTERVAL_S and not self._suggestions.pending_count:
            self._rebalanced_at = self._clock.now()
            self._rebalance_pipelines(summaries)
            self._view.latency.update_baselines()

    def _replace_blocked_members(self, summaries: Sequence[PipelineSummary]) -> None:
        view, now = self._view, self._clock.now()
        links = [summary.blocked_link for summary in summaries if summary.blocked_link and not summary.ready]
        self._blocked_since = {link: self._blocked_since.get(link, now) for link in links}
        expired_links = []
        for link in links:
            if now - self._blocked_since[link] >= BLOCKED_LINK_TIMEOUT_S and all(map(self._is_active_holder, link)):
                self._blocked_since[link] = now
                # The likelier cause is the end that was part of more blocked links, and then the receiver.
                expired_links.append(sorted(link, key=view.link_faults.count_faults)[::-1])
                for node_id in link:
                    view.record_link_fault(node_id)
        if expired_links:
            self._update_plan()
            plan = plan_placement(
                view.candidates.values(), self._stage_count, self._limits, blocked_links=expired_links
            )
            self._submit_plan(plan, "blocked_link")

    def _is_active_holder(self, node_id: NodeId) -> bool:
        node = self._view.candidates.get(node_id)
        return node is not None and node.is_available and node.precedence is Precedence.HOLDER

    def _rebalance_pipelines(self, summaries: Sequence[PipelineSummary]) -> None:
        slow_pipelines = [
            summary.pipeline
            for summary in summaries
            if summary.ring_time_s >= DISTANT_ROUND_TRIP_S
            and all(node_id and self._view.latency.is_confirmed(node_id) for node_id in summary.stages)
        ]
        if slow_pipelines != self._balanced_slow_pipelines:
            self._balanced_slow_pipelines = slow_pipelines
            candidates = self._view.candidates.values()
            plan = plan_placement(
                candidates, self._stage_count, self._limits, slow_pipelines=slow_pipelines, may_rebalance=True
            )
            self._submit_plan(plan, "locality")

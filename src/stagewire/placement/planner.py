"""The actor on each entry node that decides when to plan. The one with the lowest node id leads.

The next is its backup. In case both fail unnoticed, the others plan while a pipeline is missing, but only once in the
delay after which they would act.
"""

import asyncio
from collections.abc import Callable, Sequence
from typing import Any

from msgspec.structs import replace

from stagewire.actor import Actor, ActorAddress, ActorSystem
from stagewire.config import Config
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.pipeline.summary import PipelineSummary
from stagewire.placement.advertisement import Advertisement, compute_model_digest, publish_advertisement
from stagewire.placement.blocked_links import BlockedLinkMonitor
from stagewire.placement.latency import DISTANT_ROUND_TRIP_S
from stagewire.placement.link_prober import LinkProber
from stagewire.placement.messages import (
    CLAIMANT_ACTOR_ID,
    PLANNER_ACTOR_ID,
    ListReadyPipelines,
    ReadyPipelines,
    SpeedVerdict,
)
from stagewire.placement.outliers import OutlierDetector
from stagewire.placement.plan import Plan, plan_models, plan_preloads
from stagewire.placement.quiet_period import QuietPeriod
from stagewire.placement.suggestions import SuggestionTracker
from stagewire.placement.view import ClusterView
from stagewire.registry import Registry
from stagewire.transport.interface import NodeId, Timer

MIN_PLAN_INTERVAL_S = 0.02  # Coalesces a burst of changes. The first change after a quiet period is planned at once.
STARTUP_DELAY_S = 0.5  # Lets entry nodes that start together learn of each other, so that only one leads.
REVIEW_INTERVAL_S = 1.0
INTERRUPTED_FRACTION = 0.1  # Of the pipelines, while any has streams: how many one planned change takes out of service.
# The deaths of a mass loss are declared one at a time. Until they stop, no survivor changes its stage index.
DEATH_QUIET_PERIOD_S = 0.5
REVIVAL_QUIET_PERIOD_S = 2.0  # When a partition heals, members revive one at a time and whole pipelines look broken.
MAX_QUIET_PERIOD_S = 6.0  # Members that keep dying or reviving defer a plan for no longer.
LATE_REPLAY_S = 1.0  # A longer wait than a planned move causes. It shows that streams still recover from a fault.
RECOVERY_QUIET_PERIOD_S = 5.0  # Lets the streams spread, and the speeds that were measured beside the replays age.
MAX_RECOVERY_PERIOD_S = 30.0
MAX_SUBSTITUTION_DELAY_S = 10.0  # For which other moves defer a substitution, which completes a pipeline.
BACKUP_DELAY_S = 5.0  # Times the rank. A backup acts on a plan that the leader, perhaps cut off, has left undone.


class Planner(Actor):
    message_types = (ListReadyPipelines,)

    def __init__(
        self,
        system: ActorSystem,
        registry: Registry,
        config: Config,
        *,
        fingerprints: Sequence[str],
        describe_pipelines: Callable[[], list[PipelineSummary]],
        count_ready_pipelines: Callable[[], int],
    ) -> None:
        super().__init__(system, PLANNER_ACTOR_ID)
        self._clock = system.environment.clock
        self._registry = registry
        self._stage_count = config.model.stage_count
        self._describe_pipelines = describe_pipelines
        self._count_ready_pipelines = count_ready_pipelines
        self._view = ClusterView(self, registry, config, self._schedule_update)
        self._suggestions = SuggestionTracker(self, self._view, self._stage_count)
        self._blocked_links = BlockedLinkMonitor(self, self._view, self._replace_member)
        self._prober = LinkProber(system, config.model.activation_bytes)
        self._outliers = OutlierDetector(self._view.latency.get_round_trip_s, self._view.link_faults)
        self._limits = self._view.get_limits()
        self._model_digests: list[str] = []
        self._plan: Plan = {}  # Computed and not yet submitted.
        self._plan_count = 0
        self._is_view_complete = self._is_isolated = False
        self._revivals = QuietPeriod(self._clock, REVIVAL_QUIET_PERIOD_S, MAX_QUIET_PERIOD_S)
        self._deaths = QuietPeriod(self._clock, DEATH_QUIET_PERIOD_S, MAX_QUIET_PERIOD_S)
        self._recovery = QuietPeriod(self._clock, RECOVERY_QUIET_PERIOD_S, MAX_RECOVERY_PERIOD_S)
        self._is_update_scheduled = self._is_plan_stale = False
        self._death_timer: Timer | None = None
        self._updated_at = self._plan_changed_at = self._connected_at = self._reviewed_at = self._clock.now()
        self._substitution_due_since: float | None = None
        self._searched_plan_count = 0  # `_plan_count` at the last search that found no substitution.
        self._balanced_slow_pipelines: list[int] | None = None  # None if the view changed since the last rebalancing.
        self._was_changing = False  # At the last review.
        digest, *other_digests = map(compute_model_digest, fingerprints)
        self._advertisement = Advertisement(
            digest, previous_model_digest=next(iter(other_digests), None), stage_count=self._stage_count
        )
        publish_advertisement(system.membership, self._advertisement)

    def start(self) -> None:
        self.spawn_critical_task(self._start_after_sync())

    def get_statistics(self) -> dict[str, float]:
        return {
            "planner_is_leader": float(self._view.rank == 0),
            "planner_plans_total": self._plan_count,
            "planner_suggestions_total": self._suggestions.sent_count,
            "planner_link_probes_total": self._view.links.probe_count,
        }

    async def handle_call(self, sender: ActorAddress, message: ListReadyPipelines) -> ReadyPipelines:
        return ReadyPipelines([summary.pipeline for summary in self._describe_pipelines() if summary.ready])

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        self._suggestions.fail_move(address.node_id)

    async def _start_after_sync(self) -> None:
        membership = self.system.membership
        await membership.wait_until_synced()
        await asyncio.sleep(STARTUP_DELAY_S)
        self._is_view_complete = True
        for record in membership.get_members():
            self._handle_member_change(None, record)
        for name in self._registry.get_names():
            self._view.handle_name_change(name)
        membership.subscribe(self._handle_member_change)
        self._registry.subscribe(self._view.handle_name_change)
        self.call_every(REVIEW_INTERVAL_S, self._review_pipelines, is_deferrable=True)

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if old and new and new.is_live and not old.is_live:
            self._revivals.record_event(may_prolong=bool(new.claims))
        if old and new and old.is_live and old.claims and new.status is MemberStatus.DEAD:
            if self._death_timer is not None:
                self._death_timer.cancel()
            self._deaths.record_event()
            self._death_timer = self.call_later(self._deaths.remaining_s, self._allow_index_changes)
        self._view.handle_member_change(old, new)
        if record := new or old:
            self._suggestions.handle_member_change(record.node_id)

    def _allow_index_changes(self) -> None:
        self._death_timer, self._is_plan_stale = None, True
        self._schedule_update()

    def _schedule_update(self) -> None:
        if not self._is_update_scheduled:
            self._is_update_scheduled = True
            self.call_later(max(0, self._updated_at + MIN_PLAN_INTERVAL_S - self._clock.now()), self._run_update)

    def _run_update(self) -> None:
        self._is_update_scheduled = False
        if not self._is_view_complete or self._revivals.is_active:
            return
        if self._is_passive():
            self._is_plan_stale |= self._view.refresh_candidates()
        else:
            self._update_plan()

    def _is_passive(self) -> bool:
        """A planner that reaches no pipeline stays active, because it must find out whether it is isolated."""
        return self._view.rank > 1 and self._count_ready_pipelines() > 0 and not self._is_isolated

    def _update_plan(self) -> None:
        view, now = self._view, self._clock.now()
        has_changed, limits = view.refresh_candidates(), view.get_limits()
        if has_changed or self._is_plan_stale or limits != self._limits or view.model_digests != self._model_digests:
            self._model_digests, self._is_plan_stale = view.model_digests, False
            self._limits, self._updated_at, self._balanced_slow_pipelines = limits, now, None
            self._plan_count += 1
            plan = self._compute_plan(max_interrupted_count=0)
            if set(filter(None, plan.values())).isdisjoint(self._plan.values()):  # A flapping spare changes no name.
                self._plan_changed_at = now
            self._plan = plan
        # A backup never submits releases alone: it does not see the leader's suggestions until nodes accept them.
        is_overdue = any(self._plan.values()) and now - self._plan_changed_at >= view.rank * BACKUP_DELAY_S
        if view.rank == 0 or is_overdue:
            self._submit_plan(self._plan, "vacancy")
        if view.rank == 0:
            nodes = (node for node in view.candidates.values() if node.model_digest in view.model_digests)
            self._suggestions.submit_preloads(plan_preloads(nodes, self._stage_count))

    def _compute_plan(self, max_interrupted_count: int | None, **options: Any) -> Plan:
        limits = self._limits._replace(max_interrupted_count=max_interrupted_count)
        nodes = list(self._view.candidates.values())
        if self._death_timer is not None:  # An index change may yet complete a pipeline within its site.
            limits = limits._replace(may_span_sites=False)
            nodes = [replace(node, required_stage=node.name.stage) if node.name else node for node in nodes]
        return plan_models(nodes, self._model_digests, self._stage_count, limits, **options)

    def _submit_plan(self, plan: Plan, reason: str) -> None:
        if plan:
            self._plan = {}
            self.system.environment.log.write_event("placement_planned", reason=reason, move_count=len(plan))
            self._suggestions.submit_plan(plan, self._view.candidates)
            self._view.refresh_candidates()

    def _review_pipelines(self) -> None:
        if self._revivals.is_active:
            return
        self._revivals.rearm()
        self._deaths.rearm()
        self._view.partitions.repeat_pings()
        self._view.expire_hold_downs()
        now = self._clock.now()
        is_complete = self._count_ready_pipelines() >= len(self._view.candidates) // self._stage_count
        if self._is_passive() and (is_complete or now - self._reviewed_at < self._view.rank * BACKUP_DELAY_S):
            if is_complete:  # The leader has carried out this plan, so a similar later one is not overdue.
                self._plan, self._is_plan_stale = {}, True
            self._connected_at = now
            self._view.links.pause()
            return
        self._reviewed_at = now
        self._update_plan()
        summaries = self._describe_pipelines()
        self._publish_isolation(summaries)
        self._blocked_links.review_pipelines(summaries, _get_budget(summaries), self._view.rank * BACKUP_DELAY_S)
        if self._view.rank == 0:
            self._review_speeds(summaries)
        else:
            self._view.links.pause()
        self._submit_overdue_substitution(_get_budget(summaries))

    def _publish_isolation(self, summaries: Sequence[PipelineSummary]) -> None:
        """A planner that answers pings but exchanges no data with any pipeline lets the next one lead."""
        now, whole_pipelines = self._clock.now(), [summary for summary in summaries if all(summary.stages)]
        is_starved = self.system.membership.local_record.stall_s > 0
        if is_starved or not whole_pipelines or any(summary.is_head_reachable for summary in whole_pipelines):
            self._connected_at = now
        self._is_isolated = now - self._connected_at >= BACKUP_DELAY_S
        publish_advertisement(self.system.membership, replace(self._advertisement, is_isolated=self._is_isolated))

    def _review_speeds(self, summaries: Sequence[PipelineSummary]) -> None:
        self._survey_links(is_idle=not any(summary.sequence_count for summary in summaries))
        self._view.latency.review_nodes()
        if any(summary.replay_wait_s > LATE_REPLAY_S for summary in summaries):
            self._recovery.record_event()
        else:
            self._recovery.rearm()
        self._send_verdicts(summaries)
        # One review later, the pipelines of the last change are wired, and can receive the streams of the next.
        is_changing = self._is_changing()
        if not is_changing and not self._was_changing and self._death_timer is None:
            self._improve_pipelines(summaries)
        self._was_changing = is_changing

    def _submit_overdue_substitution(self, max_interrupted_count: int) -> None:
        """Complete the pipeline that the leader has not, or that unending other moves have deferred."""
        if self._searched_plan_count == self._plan_count or any(self._plan.values()):
            return
        now, plan = self._clock.now(), self._compute_plan(max_interrupted_count)
        if not any(plan.values()):
            self._searched_plan_count, self._substitution_due_since = self._plan_count, None
        elif self._substitution_due_since is None:
            self._substitution_due_since = now
        elif now - self._substitution_due_since >= MAX_SUBSTITUTION_DELAY_S + self._view.rank * BACKUP_DELAY_S:
            self._substitution_due_since = None
            self._submit_plan(plan, "substitution")

    def _send_verdicts(self, summaries: Sequence[PipelineSummary]) -> None:
        nodes, log = self._view.candidates, self.system.environment.log
        slow_ids = [node_id for node_id, node in nodes.items() if node.is_slow]
        for node_id, slowness in self._outliers.review_pipelines(summaries, slow_ids).items():
            if (node := nodes.get(node_id)) and (record := self.system.membership.get_member(node_id)):
                fields = {"member_id": node_id, "address": record.address, "name": str(node.held_name)}
                log.write_event("member_slow" if slowness else "member_speed_restored", **fields, reason=slowness)
                self.send(ActorAddress(node_id, CLAIMANT_ACTOR_ID), SpeedVerdict(slowness))

    def _is_changing(self) -> bool:
        """Return whether a node is on its way to a name."""
        nodes = self._view.candidates.values()
        return self._suggestions.pending_count > 0 or any(
            node.name and node.name != node.held_name and node.pinned_name is None for node in nodes
        )

    def _survey_links(self, *, is_idle: bool) -> None:
        view = self._view
        nodes = [node for node in view.candidates.values() if not node.is_distant and node.private_network is None]
        has_choice = len(nodes) > self._stage_count and any(node.pinned_name is None for node in nodes)
        view.links.survey_nodes(view.list_records(nodes) if has_choice else [], is_idle=is_idle)

    def _replace_member(self, node_ids: list[NodeId]) -> None:
        self._update_plan()
        self._submit_plan(self._compute_plan(max_interrupted_count=0, blocked_links=[node_ids]), "blocked_link")

    def _improve_pipelines(self, summaries: Sequence[PipelineSummary]) -> None:
        """Make the changes that interrupt whole pipelines, a few at a time, and not while streams recover."""
        slow_pipelines = [
            summary.pipeline
            for summary in summaries
            if summary.ring_time_s >= DISTANT_ROUND_TRIP_S
            and all(node_id and self._view.latency.is_confirmed(node_id) for node_id in summary.stages)
        ]
        if slow_pipelines == self._balanced_slow_pipelines or self._recovery.is_active:
            return
        self._balanced_slow_pipelines = slow_pipelines
        is_free_of_cost = not any(summary.sequence_count for summary in summaries) and not any(
            node.is_slow_to_load for node in self._view.candidates.values()
        )
        max_count = None if is_free_of_cost else _get_budget(summaries)
        if plan := self._compute_plan(max_count):
            self._submit_plan(plan, "substitution")
        else:
            spare_ids = self._find_faster_spares(summaries)
            plan = self._compute_plan(
                max_count, slow_pipelines=slow_pipelines, may_rebalance=True, faster_spare_ids=spare_ids
            )
            is_ejection = any(name is None and self._view.candidates[node_id].is_slow for node_id, name in plan.items())
            self._submit_plan(plan, "slow_member" if is_ejection else "locality")

    def _find_faster_spares(self, summaries: Sequence[PipelineSummary]) -> dict[NodeId, list[NodeId]]:
        """Return, for each slow member, the spares whose detour would cost less, even if it led through this node."""
        view, delays = self._view, self._outliers.compute_delays(summaries)
        round_trips = {
            node_id: round_trip_s
            for node_id in view.candidates
            if (round_trip_s := view.latency.get_round_trip_s(node_id)) is not None
        }
        nodes = [view.candidates[node_id] for node_id in round_trips]
        spare_ids = [
            node.node_id
            for node in nodes
            if not (node.held_name or node.is_slow or view.link_faults.count_faults(node.node_id))
        ]
        return {
            node.node_id: [each for each in spare_ids if round_trips[each] + round_trips[node.node_id] < delay_s]
            for node in nodes
            if node.is_slow and (delay_s := delays.get(node.node_id))
        }


def _get_budget(summaries: Sequence[PipelineSummary]) -> int:
    """Return how many pipelines may be probed or changed at once."""
    return max(1, int(INTERRUPTED_FRACTION * len(summaries)))

"""Derives the planner's input from membership, at a cost proportional to the members that changed."""

from collections import Counter, OrderedDict
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from stagewire.actor import Actor
from stagewire.config import Config
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.pipeline.names import ENTRY_ROLE, STAGE_ROLE, StageName, parse_stage_name
from stagewire.placement.advertisement import Advertisement, parse_advertisement
from stagewire.placement.assembly import Limits
from stagewire.placement.damping import FaultHistory
from stagewire.placement.latency import LatencyMonitor
from stagewire.placement.layout import Candidate, Precedence
from stagewire.placement.link_survey import LinkSurvey
from stagewire.placement.load_times import LoadTimes
from stagewire.placement.messages import Suggestion
from stagewire.placement.partitions import PartitionDetector
from stagewire.registry import Registry
from stagewire.registry.registry import MAX_REMEMBERED_NAMES
from stagewire.transport.interface import NodeId

UNRELIABLE_DEATH_COUNT = 2  # Recent deaths or failures at one address after which other spares are preferred.
FLAPPING_DEATH_COUNT = 3  # Recent deaths after which a node must also stay up for FLAP_HOLD_DOWN_S.
FLAP_HOLD_DOWN_S = 10.0
UNRESPONSIVE_HOLD_DOWN_S = 3.0  # It doubles with each further failure, until the node updates its record.
MAX_UNRESPONSIVE_HOLD_DOWN_S = 24.0
# While pinned and `--stage` nodes are starting, a new free node waits, so that it does not take the name of one.
STARTUP_QUIET_PERIOD_S = 2.0
MAX_STARTUP_WAIT_S = 15.0
SLOW_LOAD_TIME_S = 1.0


class ClusterView:
    """Calls `handle_change` when `refresh_candidates` has work to do."""

    def __init__(self, actor: Actor, registry: Registry, config: Config, handle_change: Callable[[], None]) -> None:
        self._membership = actor.system.membership
        self._environment = actor.system.environment
        self._clock = self._environment.clock
        self._registry = registry
        self._config = config
        self._handle_change = handle_change
        self.candidates: dict[NodeId, Candidate] = {}
        self.rank = 0  # The number of live planners for this stage count that precede this one.
        self.model_digests: list[str] = []  # Of the models that any of those planners' entry nodes serves.
        self.latency = LatencyMonitor(self._membership, self._invalidate_node)
        self.links = LinkSurvey(actor.system, config.model.stage_count, self._invalidate_node)
        self.partitions = PartitionDetector(self._membership)
        self.link_faults = FaultHistory(self._clock)  # By node id.
        self._deaths = FaultHistory(self._clock)  # By address, which a restart keeps.
        self._planners: dict[NodeId, Advertisement] = {}
        self._load_times = LoadTimes(self._clock)
        self._stale_ids: OrderedDict[NodeId, None] = OrderedDict()
        self._time_dependent_ids: dict[NodeId, None] = {}
        self._joined_at: dict[NodeId, float] = {}
        self._unresponsive_until: dict[NodeId, float] = {}
        self._hold_downs_s: dict[NodeId, float] = {}  # The next one of each unresponsive node.
        self._startup_until = float("-inf")
        self._pending_suggestions: dict[NodeId, Suggestion] = {}
        self._replaced_ids: dict[NodeId, NodeId] = {}  # The holder that each successor replaces.
        self._foreign_ids: set[NodeId] = set()  # The nodes whose unknown model has been logged.
        self._recent_holders: OrderedDict[StageName, list[NodeId]] = OrderedDict()
        # The node id and epoch of each dead holder whose name is in no later epoch. It may only be cut off.
        self._unreachable_names: dict[StageName, tuple[NodeId, int]] = {}

    def get_limits(self) -> Limits:
        """Of the sides of a partition, only that with most of a pipeline's members fills it. Stage 0 breaks a tie."""
        unreachable_counts = Counter(name.pipeline for name in self._unreachable_names)
        stage_count, is_partition_possible = self._config.model.stage_count, self.partitions.is_partition_possible

        def is_lost(pipeline: int, count: int) -> bool:
            has_lost_majority = 2 * count + (StageName(pipeline, 0) in self._unreachable_names) > stage_count
            return count >= stage_count or (is_partition_possible and has_lost_majority)

        # Deaths are declared one at a time, so spares may already hold all but one name of a cut-off pipeline.
        closed_pipelines = {
            pipeline
            for pipeline, count in unreachable_counts.items()
            if is_lost(pipeline, count) and not self._has_pinned_member(pipeline)
        }
        limits = Limits(self._config.cluster.pipeline_count, set(unreachable_counts), closed_pipelines)
        return limits._replace(number_sequence=self.partitions.get_number_sequence())

    def list_recent_holders(self, name: StageName) -> list[NodeId]:
        """Return the nodes that a lagging view may still resolve `name` to."""
        return self._recent_holders.get(name, [])

    def list_records(self, nodes: Iterable[Candidate]) -> list[MemberRecord]:
        return [record for node in nodes if (record := self._membership.get_member(node.node_id))]

    def set_pending_suggestion(self, node_id: NodeId, suggestion: Suggestion) -> None:
        self._pending_suggestions[node_id] = suggestion
        self._stale_ids[node_id] = None

    def clear_pending_suggestion(self, node_id: NodeId) -> None:
        del self._pending_suggestions[node_id]
        self._invalidate_node(node_id)

    def mark_unresponsive(self, node_id: NodeId) -> None:
        hold_down_s = self._hold_downs_s.get(node_id, UNRESPONSIVE_HOLD_DOWN_S)
        self._hold_downs_s[node_id] = min(2 * hold_down_s, MAX_UNRESPONSIVE_HOLD_DOWN_S)
        self._unresponsive_until[node_id] = self._clock.now() + hold_down_s
        self._invalidate_node(node_id)

    def record_link_fault(self, node_id: NodeId) -> None:
        self.link_faults.record_fault(node_id)
        self._invalidate_node(node_id)

    def handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        record = new or old
        if record is None:
            return
        self.partitions.handle_member_change(old, new)
        if record.role == ENTRY_ROLE:
            self._update_planners(record.node_id, new)
        elif record.role == STAGE_ROLE:
            if new is not None:
                self._track_reachability(old, new)
            self._invalidate_node(record.node_id)

    def handle_name_change(self, changed_name: str) -> None:
        if (name := parse_stage_name(changed_name)) is None:
            return
        for record in self._registry.get_claimant_records(changed_name):
            self._invalidate_node(record.node_id)
        if (holder := self._registry.resolve_name(changed_name)) is None:
            self._startup_until = float("-inf")
            self.expire_hold_downs()
            return
        self._recent_holders[name] = [*self._recent_holders.pop(name, [])[-1:], holder.node_id]
        if len(self._recent_holders) > MAX_REMEMBERED_NAMES:
            self._unreachable_names.pop(self._recent_holders.popitem(last=False)[0], None)

    def expire_hold_downs(self) -> None:
        node_ids, self._time_dependent_ids = self._time_dependent_ids, {}
        for node_id in node_ids:
            self._invalidate_node(node_id)

    def refresh_candidates(self) -> bool:
        """Bring `candidates` up to date, and return whether any of them changed."""
        has_changed = False
        while self._stale_ids:
            node_id, _ = self._stale_ids.popitem(last=False)
            candidate = self._read_member(node_id)
            has_changed |= candidate != self.candidates.get(node_id)
            if candidate is not None:
                self.candidates[node_id] = candidate
            else:
                self.latency.remove_node(node_id)
                self._load_times.remove_node(node_id)
                self._set_replaced_id(node_id, None)
                self._foreign_ids.discard(node_id)
                for table in (self.candidates, self._joined_at, self._unresponsive_until, self._hold_downs_s):
                    table.pop(node_id, None)
        return has_changed

    def _has_pinned_member(self, pipeline: int) -> bool:
        for stage in range(self._config.model.stage_count):
            holder = self._registry.resolve_name(str(StageName(pipeline, stage)))
            if holder and (node := self.candidates.get(holder.node_id)) and node.pinned_name:
                return True
        return False

    def _invalidate_node(self, node_id: NodeId) -> None:
        self._stale_ids[node_id] = None
        self._handle_change()

    def _update_planners(self, node_id: NodeId, record: MemberRecord | None) -> None:
        is_running = record is not None and (record.is_live or node_id == self._environment.node_id)
        advertisement = parse_advertisement(record.tags) if record and is_running else None
        self._planners.pop(node_id, None)
        if advertisement and advertisement.stage_count == self._config.model.stage_count:
            self._planners[node_id] = advertisement
        digests = ((planner.model_digest, planner.previous_model_digest) for planner in self._planners.values())
        self.model_digests = sorted({digest for pair in digests for digest in pair if digest})
        keys = {other_id: (planner.is_isolated, other_id) for other_id, planner in self._planners.items()}
        own_key = keys.get(self._environment.node_id, (False, self._environment.node_id))
        was_leader, self.rank = self.rank == 0, sum(key < own_key for key in keys.values())
        self._handle_change()
        if was_leader != (self.rank == 0):
            # Spares come first, because they wait for their first round trip sample.
            for node in sorted(self.candidates.values(), key=lambda node: node.name is not None):
                self._invalidate_node(node.node_id)

    def _track_reachability(self, old: MemberRecord | None, new: MemberRecord) -> None:
        if old is not None and new.incarnation > old.incarnation:
            self._unresponsive_until.pop(new.node_id, None)
            self._hold_downs_s.pop(new.node_id, None)
        is_dead = new.status is MemberStatus.DEAD
        if old is not None and old.is_live and (is_dead or _has_failure(new) > _has_failure(old)):
            self._deaths.record_fault(new.qualified_address)
        for claim in (*new.claims, *(old.claims if old and not is_dead else ())):
            if (name := parse_stage_name(claim.name)) is None:
                continue
            if name in self._unreachable_names:
                node_id, epoch = self._unreachable_names[name]
                if node_id == new.node_id or claim.epoch > epoch:
                    del self._unreachable_names[name]
            if is_dead and claim.epoch >= self._registry.get_highest_epoch(claim.name):
                self._unreachable_names.setdefault(name, (new.node_id, claim.epoch))

    def _read_member(self, node_id: NodeId) -> Candidate | None:
        record = self._membership.get_member(node_id)
        is_stage = record is not None and record.is_live and record.role == STAGE_ROLE
        if record is None or not is_stage or (advertisement := parse_advertisement(record.tags)) is None:
            return None
        if advertisement.model_digest not in self.model_digests and node_id not in self._foreign_ids:
            self._foreign_ids.add(node_id)
            self._environment.log.write_event(
                "fingerprint_mismatch",
                message=f"not assigning the stage node at {record.address}: no entry node serves its model",
                member_id=node_id,
                local_digest=self._planners[self._environment.node_id].model_digest,
                remote_digest=advertisement.model_digest,
            )
        is_load_overdue = self._load_times.update_node(node_id, advertisement)
        if suggestion := self._pending_suggestions.get(node_id):
            advertisement = _predict_advertisement(advertisement, suggestion)
        if advertisement.loading_stage is not None:
            self._time_dependent_ids[node_id] = None
        # Another node may load the same weights, and the first to finish claims the name. No name awaits a preload.
        awaited_stages = advertisement.required_stage, advertisement.target_stage
        if is_load_overdue and advertisement.loading_stage in awaited_stages:
            advertisement = replace(advertisement, failure="overdue load")
        self._set_replaced_id(node_id, advertisement.replaced_id if advertisement.is_working else None)
        if node_id in self._replaced_ids.values() and not advertisement.is_leaving:
            advertisement = replace(advertisement, unavailable_reason="releasing")
        return self._build_candidate(record, advertisement)

    def _set_replaced_id(self, node_id: NodeId, replaced_id: NodeId | None) -> None:
        old_id = self._replaced_ids.pop(node_id, None)
        if replaced_id is not None:
            self._replaced_ids[node_id] = replaced_id
        if old_id != replaced_id:
            self._stale_ids |= dict.fromkeys(filter(None, (old_id, replaced_id)))

    def _find_held_name(self, record: MemberRecord) -> StageName | None:
        for claim in record.claims:
            holder = self._registry.resolve_name(claim.name)
            if holder and holder.node_id == record.node_id:
                return parse_stage_name(claim.name)
        return None

    def _build_candidate(self, record: MemberRecord, advertisement: Advertisement) -> Candidate:
        node_id, now, held_name = record.node_id, self._clock.now(), self._find_held_name(record)
        name, precedence = _get_assignment(advertisement, held_name)
        is_free = advertisement.required_stage is None
        if node_id not in self._joined_at and not is_free and not self._unreachable_names:
            if now >= self._startup_until:
                self._stale_ids |= self._time_dependent_ids
            self._startup_until = now + STARTUP_QUIET_PERIOD_S
        if self.rank == 0:
            self.latency.add_node(node_id, record.site)
        else:
            self.latency.remove_node(node_id)
        age_s = now - self._joined_at.setdefault(node_id, now)
        death_count = self._deaths.count_faults(record.qualified_address)
        is_new_free_spare = is_free and name is None and age_s < MAX_STARTUP_WAIT_S
        is_unreliable = (
            death_count >= UNRELIABLE_DEATH_COUNT
            or advertisement.slowness is not None
            or node_id in self._unresponsive_until
            or self.link_faults.count_faults(node_id) > 0
        )
        if is_unreliable or is_new_free_spare:
            self._time_dependent_ids[node_id] = None
        is_withheld = (
            record.status is not MemberStatus.ALIVE
            or not (record.routes.accepts_connections or record.routes.relay_ids)
            or advertisement.is_leaving
            or node_id in self._pending_suggestions
            or now < self._unresponsive_until.get(node_id, now)
            or (is_new_free_spare and now < self._startup_until)
            or (name is None and death_count >= FLAPPING_DEATH_COUNT and age_s < FLAP_HOLD_DOWN_S)
            or (name is None and self.latency.is_awaiting_sample(node_id))
        )
        loaded_stage = advertisement.loaded_stage
        if is_free and (name or advertisement.loading_stage is not None):
            loaded_stage = name.stage if name else advertisement.loading_stage
        return Candidate(
            node_id,
            name,
            precedence,
            advertisement.required_stage,
            advertisement.pinned_name,
            loaded_stage=loaded_stage,
            site=record.site,
            is_distant=self.latency.is_distant(node_id),
            is_available=not is_withheld,
            is_unreliable=is_unreliable,
            held_name=held_name,
            model_digest=advertisement.model_digest,
            link_group=self.links.get_group(record),
            is_slow_to_load=advertisement.load_time_s > SLOW_LOAD_TIME_S,
            is_slow=advertisement.slowness is not None,
            private_network=None if record.routes.accepts_connections else record.routes.gateway_host or node_id,
        )


def _has_failure(record: MemberRecord) -> bool:
    return (advertisement := parse_advertisement(record.tags)) is not None and advertisement.failure is not None


def _predict_advertisement(advertisement: Advertisement, suggestion: Suggestion) -> Advertisement:
    """Return `advertisement` as it will be once its node has accepted `suggestion`."""
    pipeline, stage = suggestion.name or (None, None)
    return replace(
        advertisement,
        target_pipeline=pipeline,
        target_stage=stage,
        replaced_id=suggestion.replaced_id,
        unavailable_reason="releasing",
        loaded_stage=advertisement.loaded_stage if suggestion.preloaded_stage is None else suggestion.preloaded_stage,
    )


def _get_assignment(advertisement: Advertisement, held_name: StageName | None) -> tuple[StageName | None, Precedence]:
    """The name of a holder that is leaving counts as vacant, so the planner fills it as it fills any vacancy."""
    if held_name and not advertisement.is_leaving:
        return held_name, Precedence.HOLDER
    if advertisement.pinned_name and not advertisement.target_name:
        return None if advertisement.is_leaving else advertisement.pinned_name, Precedence.PINNED
    return advertisement.target_name if advertisement.is_working else None, Precedence.TARGET

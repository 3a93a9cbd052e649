"""Derives the planner's input from membership, at a cost proportional to the members that changed."""

from collections import Counter, OrderedDict
from collections.abc import Callable

from stagewire.actor import Actor
from stagewire.config import Config
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.pipeline.names import ENTRY_ROLE, STAGE_ROLE, StageName, parse_stage_name
from stagewire.placement.advertisement import Advertisement, parse_advertisement
from stagewire.placement.assembly import Limits
from stagewire.placement.damping import FaultHistory
from stagewire.placement.latency import LatencyMonitor
from stagewire.placement.layout import Candidate, Precedence
from stagewire.registry import Registry
from stagewire.registry.registry import MAX_REMEMBERED_NAMES
from stagewire.transport.interface import NodeId

UNRELIABLE_DEATH_COUNT = 2  # Recent deaths at one address after which other spares are preferred.
FLAPPING_DEATH_COUNT = 3  # Recent deaths after which a node must also stay up for FLAP_HOLD_DOWN_S.
FLAP_HOLD_DOWN_S = 10.0
UNRESPONSIVE_HOLD_DOWN_S = 3.0
# While pinned and `--stage` nodes are starting, a new free node waits, so that it does not take the name of one.
STARTUP_QUIET_PERIOD_S = 2.0
MAX_STARTUP_WAIT_S = 15.0


class ClusterView:
    """Calls `handle_change` when `refresh_candidates` has work to do."""

    def __init__(
        self, actor: Actor, registry: Registry, config: Config, model_digest: str, handle_change: Callable[[], None]
    ) -> None:
        self._membership = actor.system.membership
        self._environment = actor.system.environment
        self._clock = self._environment.clock
        self._registry = registry
        self._config = config
        self._model_digest = model_digest
        self._handle_change = handle_change
        self.candidates: dict[NodeId, Candidate] = {}
        self.rank = 0  # The number of live planners for this fingerprint with a lower node id.
        self.latency = LatencyMonitor(actor, self._invalidate_node)
        self.link_faults = FaultHistory(self._clock)  # By node id.
        self._deaths = FaultHistory(self._clock)  # By address, which a restart keeps.
        self._lower_planner_ids: dict[NodeId, None] = {}
        self._stale_ids: OrderedDict[NodeId, None] = OrderedDict()
        self._time_dependent_ids: dict[NodeId, None] = {}
        self._joined_at: dict[NodeId, float] = {}
        self._unresponsive_until: dict[NodeId, float] = {}
        self._startup_until = float("-inf")
        self._pending_names: dict[NodeId, StageName | None] = {}
        self._foreign_names: dict[NodeId, StageName | None] = {}
        self._recent_holders: OrderedDict[StageName, list[NodeId]] = OrderedDict()
        # The node id and epoch of each dead holder whose name is in no later epoch. It may only be cut off.
        self._unreachable_names: dict[StageName, tuple[NodeId, int]] = {}

    def get_limits(self) -> Limits:
        unreachable_counts = Counter(name.pipeline for name in self._unreachable_names)
        closed_pipelines = {name.pipeline for name in self._foreign_names.values() if name}
        # Deaths are declared one at a time, so spares may already hold all but one name of a cut-off pipeline.
        closed_pipelines.update(
            pipeline
            for pipeline, count in unreachable_counts.items()
            if count >= self._config.model.stage_count and not self._has_pinned_member(pipeline)
        )
        return Limits(self._config.cluster.pipeline_count, set(unreachable_counts), closed_pipelines)

    def list_recent_holders(self, name: StageName) -> list[NodeId]:
        """Return the nodes that a lagging view may still resolve `name` to."""
        return self._recent_holders.get(name, [])

    def set_pending_name(self, node_id: NodeId, name: StageName | None) -> None:
        self._pending_names[node_id] = name
        self._stale_ids[node_id] = None

    def clear_pending_name(self, node_id: NodeId) -> None:
        del self._pending_names[node_id]
        self._invalidate_node(node_id)

    def mark_unresponsive(self, node_id: NodeId) -> None:
        self._unresponsive_until[node_id] = self._clock.now() + UNRESPONSIVE_HOLD_DOWN_S
        self._invalidate_node(node_id)

    def record_link_fault(self, node_id: NodeId) -> None:
        self.link_faults.record_fault(node_id)
        self._invalidate_node(node_id)

    def handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        record = new or old
        if record is None:
            return
        if record.role == ENTRY_ROLE:
            self._update_rank(record.node_id, new)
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
                for table in (self.candidates, self._joined_at, self._unresponsive_until):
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

    def _update_rank(self, node_id: NodeId, record: MemberRecord | None) -> None:
        advertisement = parse_advertisement(record.tags) if record and record.is_live else None
        self._lower_planner_ids.pop(node_id, None)
        if advertisement and advertisement.model_digest == self._model_digest and node_id < self._environment.node_id:
            self._lower_planner_ids[node_id] = None
        was_leader, self.rank = self.rank == 0, len(self._lower_planner_ids)
        if was_leader != (self.rank == 0):
            # Spares come first, because they wait for their first round trip sample.
            for node in sorted(self.candidates.values(), key=lambda node: node.name is not None):
                self._invalidate_node(node.node_id)

    def _track_reachability(self, old: MemberRecord | None, new: MemberRecord) -> None:
        if old is not None and new.incarnation > old.incarnation:
            self._unresponsive_until.pop(new.node_id, None)
        is_dead = new.status is MemberStatus.DEAD
        if is_dead and old is not None and old.is_live:
            self._deaths.record_fault(new.address)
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
            self._foreign_names.pop(node_id, None)
            return None
        name, precedence = self._get_assignment(record, advertisement)
        stages = (advertisement.required_stage or 0, name.stage if name else 0)
        if advertisement.model_digest == self._model_digest and max(stages) < self._config.model.stage_count:
            return self._build_candidate(record, advertisement, name, precedence)
        if node_id not in self._foreign_names:
            self._environment.log.write_event(
                "fingerprint_mismatch",
                message=f"not assigning the stage node at {record.address}: its model fingerprint differs",
                member_id=node_id,
                local_digest=self._model_digest,
                remote_digest=advertisement.model_digest,
            )
        self._foreign_names[node_id] = None if precedence is Precedence.PINNED else name
        return None

    def _get_assignment(
        self, record: MemberRecord, advertisement: Advertisement
    ) -> tuple[StageName | None, Precedence]:
        if record.node_id in self._pending_names:
            return self._pending_names[record.node_id], Precedence.TARGET
        for claim in record.claims:
            holder = self._registry.resolve_name(claim.name)
            if holder and holder.node_id == record.node_id and (name := parse_stage_name(claim.name)):
                return name, Precedence.HOLDER
        if advertisement.pinned_name is None:
            return advertisement.target_name, Precedence.TARGET
        return None if advertisement.unavailable_reason else advertisement.pinned_name, Precedence.PINNED

    def _build_candidate(
        self, record: MemberRecord, advertisement: Advertisement, name: StageName | None, precedence: Precedence
    ) -> Candidate:
        node_id, now = record.node_id, self._clock.now()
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
        death_count = self._deaths.count_faults(record.address)
        is_new_free_spare = is_free and name is None and age_s < MAX_STARTUP_WAIT_S
        is_unreliable = (
            death_count >= UNRELIABLE_DEATH_COUNT
            or node_id in self._unresponsive_until
            or self.link_faults.count_faults(node_id) > 0
        )
        if is_unreliable or is_new_free_spare:
            self._time_dependent_ids[node_id] = None
        is_withheld = (
            record.status is not MemberStatus.ALIVE
            or advertisement.unavailable_reason is not None
            or node_id in self._pending_names
            or now < self._unresponsive_until.get(node_id, now)
            or (is_new_free_spare and now < self._startup_until)
            or (name is None and death_count >= FLAPPING_DEATH_COUNT and age_s < FLAP_HOLD_DOWN_S)
            or (name is None and self.latency.is_awaiting_sample(node_id))
        )
        return Candidate(
            node_id,
            name,
            precedence,
            advertisement.required_stage,
            advertisement.pinned_name,
            loaded_stage=name.stage if name and is_free else advertisement.loaded_stage,
            site=record.site,
            is_distant=self.latency.is_distant(node_id),
            is_available=not is_withheld,
            is_unreliable=is_unreliable,
        )

"""Turns a stage node's options and the planner's suggestions into a claim."""

import asyncio
from typing import Any, Protocol

import msgspec

from stagewire.actor import Actor, ActorAddress, ActorSystem
from stagewire.config import Config
from stagewire.errors import UsageError
from stagewire.pipeline.names import ENTRY_ROLE, STAGE_ACTOR_ID, StageName, parse_stage_name
from stagewire.placement.advertisement import (
    Advertisement,
    compute_model_digest,
    parse_advertisement,
    publish_advertisement,
)
from stagewire.placement.messages import CLAIMANT_ACTOR_ID, Suggestion
from stagewire.registry import Registry
from stagewire.transport.interface import NodeId, Timer

HANDOVER_TIMEOUT_S = 5.0  # How long either side of a handover waits for the other.
LOAD_RETRY_INTERVAL_S = 10.0
CONCURRENT_CLAIM_WINDOW_S = 2.0  # Gossip has spread an older claim.


class ModelLoader(Protocol):
    async def load_model(self, stage_index: int) -> None: ...


class Claimant(Actor):
    """Holds at most one stage name, and claims it only once the weights of that stage are loaded."""

    message_types = (Suggestion,)

    def __init__(
        self,
        system: ActorSystem,
        registry: Registry,
        stage: ModelLoader,
        config: Config,
        *,
        fingerprint: str,
        stage_index: int | None,
        pipeline: int | None,
    ) -> None:
        check_constraints(stage_index, pipeline, config.model.stage_count)
        super().__init__(system, CLAIMANT_ACTOR_ID)
        self._membership = system.membership
        self._log = system.environment.log
        self._registry = registry
        self._stage = stage
        self._stage_count = config.model.stage_count
        self._advertisement = Advertisement(compute_model_digest(fingerprint), stage_index, pipeline)
        self._claimed_name: StageName | None = None
        self._notify_ids: list[NodeId] = []
        self._recent_holders: dict[int, tuple[NodeId, float]] = {}  # By stage index, with the time of the change.
        self._handover_timer: Timer | None = None
        self._is_draining = False
        self._has_model_conflict = False
        self._changed = asyncio.Event()
        publish_advertisement(self._membership, self._advertisement)

    def start(self) -> None:
        self._registry.subscribe(self._handle_name_change)
        self.spawn_task(self._maintain_claim())

    def begin_drain(self) -> None:
        """Keep the current name, and accept no other."""
        self._is_draining = True
        self._set_target(None, unavailable_reason="draining")

    def release_name(self) -> None:
        """Withdraw the claim permanently."""
        self.begin_drain()
        self._withdraw_claim("draining")

    def check_health(self) -> str | None:
        return self._advertisement.failure or self._advertisement.unavailable_reason

    def get_statistics(self) -> dict[str, float]:
        return {"is_spare": float(self._claimed_name is None)}

    def receive(self, sender: ActorAddress, message: Suggestion, payload: memoryview | None) -> None:
        if self._can_accept(message):
            self._notify_ids = message.notify_ids
            if self._advertisement.pinned_name:
                self._suspend_claims("yielding", HANDOVER_TIMEOUT_S)
            self._set_target(message.name)
            self._withdraw_claim("reassigned")
            self._changed.set()
        self._membership.merge_records(message.records)
        # Deferred, so that the record already has the claim if no weights need loading.
        self.call_later(0, self._membership.push_local_record, [sender.node_id])

    def _can_accept(self, suggestion: Suggestion) -> bool:
        advertisement, name = self._advertisement, suggestion.name
        if suggestion.incarnation != self._membership.local_record.incarnation or advertisement.unavailable_reason:
            return False
        return name is None or (
            advertisement.pinned_name is None
            and advertisement.required_stage in (None, name.stage)
            and 0 <= name.stage < self._stage_count
        )

    def _get_intended_name(self) -> StageName | None:
        return self._claimed_name or self._advertisement.target_name or self._advertisement.pinned_name

    def _handle_name_change(self, changed_name: str) -> None:
        intended_name = self._get_intended_name()
        if intended_name and (name := parse_stage_name(changed_name)) and name.pipeline == intended_name.pipeline:
            self._changed.set()
            if self._claimed_name and (holder := self._registry.resolve_name(changed_name)):
                self._relay_concurrent_claims(name.stage, holder.node_id)

    def _relay_concurrent_claims(self, stage_index: int, holder_id: NodeId) -> None:
        """Send the pipeline's new holders each other's records. Nodes that join together cannot notify each other."""
        now = self.system.environment.clock.now()
        for other_id, changed_at in self._recent_holders.values():
            if other_id != holder_id and now - changed_at < CONCURRENT_CLAIM_WINDOW_S:
                for owner_id, recipient_id in ((holder_id, other_id), (other_id, holder_id)):
                    if record := self._membership.get_member(owner_id):
                        self._membership.push_record(record, [recipient_id])
        self._recent_holders[stage_index] = holder_id, now

    async def _maintain_claim(self) -> None:
        while True:
            self._changed.clear()
            name = self._get_intended_name()
            stage_index = name.stage if name else self._advertisement.required_stage
            is_available = self._advertisement.unavailable_reason is None
            if is_available and stage_index is not None and stage_index != self._advertisement.loaded_stage:
                await self._load_model(stage_index)
            elif not self._membership.is_synced:
                await self._membership.wait_until_synced()
            else:
                if self._claimed_name:
                    self._check_claim(self._claimed_name)
                elif name and is_available:
                    self._claim_name(name)
                await self._changed.wait()

    async def _load_model(self, stage_index: int) -> None:
        try:
            await self._stage.load_model(stage_index)
        except Exception as error:
            self._log.write_event("model_load_failed", stage=stage_index, error=f"{type(error).__name__}: {error}")
            self._set_target(None, loaded_stage=None)
            self._suspend_claims("load_failed", LOAD_RETRY_INTERVAL_S)
            self._announce_record(None)
        else:
            self._update_advertisement(loaded_stage=stage_index)

    def _claim_name(self, name: StageName) -> None:
        if not self._detect_model_conflict(name) and self._registry.claim_name(str(name), STAGE_ACTOR_ID):
            self._claimed_name = name
            self._set_target(None)
            self._log.write_event("name_claimed", name=str(name))
            self._announce_record(name)
        elif self._advertisement.target_name and self._handover_timer is None:
            self._handover_timer = self.call_later(HANDOVER_TIMEOUT_S, self._set_target, None)
            self._announce_record(None)

    def _check_claim(self, name: StageName) -> None:
        if self._registry.resolve_name(str(name)) != ActorAddress(self.address.node_id, STAGE_ACTOR_ID):
            self._withdraw_claim("displaced")
        elif self._detect_model_conflict(name):
            self._withdraw_claim("fingerprint_mismatch")

    def _withdraw_claim(self, reason: str) -> None:
        if name := self._claimed_name:
            self._claimed_name = None
            self._registry.withdraw_claim(str(name))
            self._log.write_event("name_released", name=str(name), reason=reason)
            self._announce_record(name)
            self._changed.set()

    def _detect_model_conflict(self, name: StageName) -> bool:
        """Return whether more members of the pipeline have one other fingerprint than have this node's."""
        own_digest = self._advertisement.model_digest
        digests = [own_digest]
        for stage in range(self._stage_count):
            holder = self._registry.resolve_name(str(StageName(name.pipeline, stage)))
            record = self._membership.get_member(holder.node_id) if holder and stage != name.stage else None
            if record and (advertisement := parse_advertisement(record.tags)):
                digests.append(advertisement.model_digest)
        majority_digest = max(digests, key=digests.count)
        if majority_digest != own_digest and not self._has_model_conflict:
            self._log.write_event(
                "fingerprint_mismatch",
                message=f"not serving {name}: the model fingerprint differs from that of the pipeline's other stages",
                local_digest=own_digest,
                remote_digest=majority_digest,
            )
        self._has_model_conflict = majority_digest != own_digest
        return self._has_model_conflict

    def _suspend_claims(self, reason: str, duration_s: float) -> None:
        if not self._is_draining:
            self._update_advertisement(unavailable_reason=reason)
            self.call_later(duration_s, self._resume_claims)

    def _resume_claims(self) -> None:
        if not self._is_draining:
            self._update_advertisement(unavailable_reason=None)
            self._changed.set()

    def _set_target(self, name: StageName | None, **changes: Any) -> None:
        if self._handover_timer is not None:
            self._handover_timer.cancel()
            self._handover_timer = None
        pipeline, stage = name or (None, None)
        self._update_advertisement(target_pipeline=pipeline, target_stage=stage, **changes)

    def _update_advertisement(self, **changes: Any) -> None:
        self._advertisement = msgspec.structs.replace(self._advertisement, **changes)
        publish_advertisement(self._membership, self._advertisement)

    def _announce_record(self, name: StageName | None) -> None:
        """Push the local record to the entry nodes, and to those that hold or await a name in `name`'s pipeline."""
        names = [StageName(name.pipeline, stage) for stage in range(self._stage_count)] if name else []
        node_ids = [holder.node_id for other in names if (holder := self._registry.resolve_name(str(other)))]
        for record in self._membership.get_members():
            if not record.is_live:
                continue
            peer = parse_advertisement(record.tags) if not record.claims else None
            if record.role == ENTRY_ROLE or (peer and (peer.target_name or peer.pinned_name) in names):
                node_ids.append(record.node_id)
        recipients = dict.fromkeys([*self._notify_ids, *node_ids])
        recipients.pop(self.address.node_id, None)
        self._membership.push_local_record(recipients)


def check_constraints(stage_index: int | None, pipeline: int | None, stage_count: int) -> None:
    if stage_index is not None and not 0 <= stage_index < stage_count:
        raise UsageError(f"--stage must be between 0 and {stage_count - 1}, got {stage_index}")
    if pipeline is not None and stage_index is None:
        raise UsageError("--pipeline requires --stage")
    if pipeline is not None and pipeline < 0:
        raise UsageError(f"--pipeline must be at least 0, got {pipeline}")

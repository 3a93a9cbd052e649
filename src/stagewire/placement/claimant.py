"""Turns a stage node's options, its health and the planner's suggestions into a claim."""

import asyncio
from collections.abc import Callable
from typing import Any, Protocol

import msgspec

from stagewire.actor import Actor, ActorAddress, ActorSystem, CallError
from stagewire.config import Config
from stagewire.errors import UsageError
from stagewire.membership.records import MemberRecord
from stagewire.model.weight_sharing import LoadProgress
from stagewire.pipeline.names import STAGE_ACTOR_ID, StageName, parse_stage_name
from stagewire.placement.advertisement import (
    Advertisement,
    compute_model_digest,
    format_load_progress,
    parse_advertisement,
    publish_advertisement,
    shorten_failure,
)
from stagewire.placement.drain import CALL_TIMEOUT_S, POLL_INTERVAL_S, DrainGate
from stagewire.placement.messages import CLAIMANT_ACTOR_ID, CurrentRecord, SpeedVerdict, Suggestion
from stagewire.placement.peers import PeerDirectory
from stagewire.registry import Registry
from stagewire.transport.interface import NodeId, Timer

HANDOVER_TIMEOUT_S = 5.0  # How long either side of a handover waits for the other to begin its part.
LOAD_RETRY_INTERVAL_S = 10.0
MIN_EJECTION_TIME_S = 60.0  # For which a spare keeps a slow verdict. It doubles until the node measures well.
MIN_ADVERTISED_LOAD_TIME_S = 0.1  # A shorter load is not worth two more updates of the member record.
LOAD_PROGRESS_INTERVAL_S = 1.0


class Stage(Protocol):
    failure: str | None

    async def load_model(self, stage_index: int) -> None: ...

    async def release_streams(self) -> None: ...

    def cancel_release(self) -> None: ...

    def subscribe_failure(self, callback: Callable[[], None]) -> None: ...


class Claimant(Actor):
    """Holds at most one stage name, and claims it only once the weights of that stage are loaded.

    A holder learns that its successor has loaded from member records, so a handover needs no connection to it.
    """

    message_types = (Suggestion, SpeedVerdict, CurrentRecord)

    def __init__(
        self,
        system: ActorSystem,
        registry: Registry,
        stage: Stage,
        config: Config,
        *,
        fingerprint: str,
        stage_index: int | None,
        pipeline: int | None,
        get_load_progress: Callable[[], LoadProgress | None] = lambda: None,
    ) -> None:
        check_constraints(stage_index, pipeline, config.model.stage_count)
        super().__init__(system, CLAIMANT_ACTOR_ID)
        self._membership = system.membership
        self._log = system.environment.log
        self._registry = registry
        self._stage = stage
        self._get_load_progress = get_load_progress
        self._stage_count = config.model.stage_count
        self._advertisement = Advertisement(compute_model_digest(fingerprint), stage_index, pipeline)
        self._peers = PeerDirectory(self._membership, registry, self._advertisement.model_digest, self._stage_count)
        self.drain_gate = DrainGate(self, self._peers, fingerprint)
        self._claimed_name: StageName | None = None
        self._suggestion = Suggestion(None, 0, [], [])  # The last one accepted.
        self._stage_to_load = stage_index
        self._load_failure: str | None = None
        self._load_timeout: asyncio.Timeout | None = None  # Expiring it interrupts the load in progress.
        self._replacement_ids: set[NodeId] = set()  # The nodes that advertise this one as their `replaced_id`.
        self._predecessor: tuple[StageName, NodeId] | None = None  # A draining holder that relies on this spare.
        self._release_task: asyncio.Task[None] | None = None
        self._handover_timer: Timer | None = None
        self._ejection_time_s = MIN_EJECTION_TIME_S
        self._ejection_timer: Timer | None = None
        self._has_model_conflict = False
        self._changed = asyncio.Event()
        publish_advertisement(self._membership, self._advertisement)

    def start(self) -> None:
        self._registry.subscribe(self._handle_name_change)
        self._membership.subscribe(self._handle_member_change)
        self._stage.subscribe_failure(self._publish_failure)
        self.spawn_critical_task(self._maintain_claim())

    async def complete_succession(self, report_delay: Callable[[str], None]) -> None:
        """Before `begin_drain`, take the name whose holder has begun to leave on this spare's confirmation."""
        await self.drain_gate.wait_for_assignment(
            lambda: None if self._claimed_name else self._advertisement, report_delay
        )
        while self._predecessor and not self._claimed_name and self._advertisement.is_working:
            name, holder_id = self._predecessor
            holder = self._registry.resolve_name(str(name))
            if name != self._advertisement.intended_name or (holder and holder.node_id != holder_id):
                return
            report_delay(f"the draining holder of {name} relies on this spare")
            await asyncio.sleep(POLL_INTERVAL_S)

    def begin_drain(self) -> None:
        """Keep the current name, and accept no other. The planner chooses a successor."""
        self._set_target(None, unavailable_reason="draining")
        self._cancel_release()
        self._announce_record(self._claimed_name)

    async def wait_until_dispensable(self, report_delay: Callable[[str], None] = lambda reason: None) -> None:
        """After `begin_drain`, return once the requests of this node's model can do without it."""
        await self.drain_gate.wait_until_dispensable(
            lambda: None if self._stage.failure else self._claimed_name, report_delay
        )

    def release_name(self) -> None:
        """After `begin_drain`, withdraw the claim permanently."""
        self._withdraw_claim("draining")

    def check_health(self) -> str | None:
        """Return why this node could serve no name, or None."""
        advertisement = self._advertisement
        if advertisement.unavailable_reason == "draining":
            return "draining"
        if advertisement.loading_stage is not None and advertisement.failure is None:
            return advertisement.describe_load()
        return advertisement.failure

    def get_statistics(self) -> dict[str, float]:
        return {"is_spare": float(self._claimed_name is None)}

    def receive(self, sender: ActorAddress, message: Suggestion | SpeedVerdict, payload: memoryview | None) -> None:
        if isinstance(message, SpeedVerdict):
            if message.slowness is None:
                self._ejection_time_s = MIN_EJECTION_TIME_S
            if self._claimed_name:
                self._publish_slowness(message.slowness)
            return
        if self._can_accept(message):
            self._suggestion = message
            stage_index = message.name.stage if message.name else message.preloaded_stage
            if stage_index not in (None, self._stage_to_load):
                self._stage_to_load = stage_index
                if self._load_timeout and not self._load_timeout.expired():
                    self._load_timeout.reschedule(0)
            reason = "releasing" if self._claimed_name else None
            self._set_target(message.name, replaced_id=message.replaced_id, unavailable_reason=reason)
            self._changed.set()
        self._membership.merge_records(message.records)
        # Deferred, so that the record already has the claim if no weights need loading.
        self.call_later(0, self._membership.push_local_record, [sender.node_id])

    async def handle_call(self, sender: ActorAddress, message: CurrentRecord) -> CurrentRecord:
        self._membership.merge_records([message.record])
        if message.relayed_to is not None:
            address = ActorAddress(message.relayed_to, CLAIMANT_ACTOR_ID)
            try:
                return await self.call(address, CurrentRecord(message.record), CurrentRecord, CALL_TIMEOUT_S)
            except CallError:
                return CurrentRecord(self._membership.local_record, is_relay_failed=True)
        name = self._advertisement.intended_name
        if name and not self._claimed_name and any(claim.name == str(name) for claim in message.record.claims):
            self._predecessor = name, message.record.node_id
        return CurrentRecord(self._membership.local_record)

    def _can_accept(self, suggestion: Suggestion) -> bool:
        advertisement, name = self._advertisement, suggestion.name
        stage_index = name.stage if name else suggestion.preloaded_stage
        return (
            suggestion.incarnation == self._membership.local_record.incarnation
            and advertisement.unavailable_reason is None
            and advertisement.failure is None
            and (name is None or (name != self._claimed_name and advertisement.pinned_name in (None, name)))
            and (stage_index is None or advertisement.required_stage in (None, stage_index))
            and 0 <= (stage_index or 0) < self._stage_count
        )

    def _handle_name_change(self, changed_name: str) -> None:
        own_name = self._claimed_name or self._advertisement.intended_name
        if own_name and (name := parse_stage_name(changed_name)) and name.pipeline == own_name.pipeline:
            self._changed.set()
            if self._claimed_name and (holder := self._registry.resolve_name(changed_name)):
                self._peers.relay_concurrent_claims(name.stage, holder.node_id)

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        was_replaced = bool(self._replacement_ids)
        if old is not None:
            self._replacement_ids.discard(old.node_id)
        peer = parse_advertisement(new.tags) if new and new.is_live and not new.claims else None
        if new and peer and peer.replaced_id == self.address.node_id:
            self._replacement_ids.add(new.node_id)
        if self._claimed_name and (was_replaced or self._replacement_ids or self._advertisement.is_leaving):
            self._changed.set()

    async def _maintain_claim(self) -> None:
        while True:
            self._changed.clear()
            advertisement, stage_index = self._advertisement, self._stage_to_load
            is_available = advertisement.unavailable_reason is None and self._stage.failure is None
            if self._claimed_name:
                self._check_claim(self._claimed_name)
            elif is_available and stage_index not in (None, advertisement.loaded_stage):
                assert stage_index is not None
                await self._load_model(stage_index)
                continue
            elif not self._membership.is_synced:
                await self._membership.wait_until_synced()
                continue
            elif is_available and advertisement.intended_name:
                self._claim_name(advertisement.intended_name)
            await self._changed.wait()

    async def _load_model(self, stage_index: int) -> None:
        clock = self.system.environment.clock
        started_at, timer = clock.now(), self.call_later(MIN_ADVERTISED_LOAD_TIME_S, self._publish_load, stage_index)
        progress_timer = self.call_every(LOAD_PROGRESS_INTERVAL_S, self._publish_load_progress)
        try:
            async with asyncio.timeout(None) as self._load_timeout:
                await self._stage.load_model(stage_index)
        except Exception as error:
            if self._load_timeout and self._load_timeout.expired():
                self._update_advertisement(loading_stage=None, load_progress=None, loaded_stage=None)
                return
            description = f"{type(error).__name__}: {error}"
            self._log.write_event("model_load_failed", stage=stage_index, error=description)
            self._load_failure = f"loading stage {stage_index} failed: {description}"
        else:
            self._load_failure = None
        finally:
            self._load_timeout = None
            timer.cancel()
            progress_timer.cancel()
        if self._load_failure:
            self._publish_failure(loading_stage=None, load_progress=None, loaded_stage=None)
            await asyncio.sleep(LOAD_RETRY_INTERVAL_S)
            return
        load_time_s = round(clock.now() - started_at, 1) or self._advertisement.load_time_s
        self._update_advertisement(
            loading_stage=None, load_progress=None, loaded_stage=stage_index, load_time_s=load_time_s
        )
        self._publish_failure()

    def _publish_load(self, stage_index: int) -> None:
        self._update_advertisement(loading_stage=stage_index, loaded_stage=None)
        self._announce_record(None)

    def _publish_load_progress(self) -> None:
        if (progress := self._get_load_progress()) and format_load_progress(
            progress
        ) != self._advertisement.load_progress:
            self._update_advertisement(load_progress=format_load_progress(progress))
            self._announce_record(None)

    def _publish_failure(self, **changes: Any) -> None:
        failure = self._load_failure or self._stage.failure
        self._update_advertisement(failure=failure and shorten_failure(failure), **changes)
        if failure:
            self._abandon_move()
        self._changed.set()
        self._announce_record(self._claimed_name or self._advertisement.intended_name)

    def _publish_slowness(self, slowness: str | None) -> None:
        self._update_advertisement(slowness=slowness and shorten_failure(slowness))
        self._announce_record(None)

    def _claim_name(self, name: StageName) -> None:
        if not self._detect_model_conflict(name) and self._registry.claim_name(str(name), STAGE_ACTOR_ID):
            self._claimed_name, self._predecessor = name, None
            if self._ejection_timer is not None:  # Traffic now decides when the verdict ends.
                self._ejection_timer.cancel()
            self._set_target(None)
            self._log.write_event("name_claimed", name=str(name))
            self._announce_record(name)

    def _check_claim(self, name: StageName) -> None:
        advertisement = self._advertisement
        if self._registry.resolve_name(str(name)) != ActorAddress(self.address.node_id, STAGE_ACTOR_ID):
            self._withdraw_claim("displaced")
        elif self._detect_model_conflict(name):
            self._withdraw_claim("fingerprint_mismatch")
        elif advertisement.failure and self._peers.list_loaded_successors(name):
            self._withdraw_claim("failed")
        elif advertisement.unavailable_reason != "draining" and self._should_release(name):
            self._release_task = self._release_task or self.spawn_critical_task(self._release_streams_and_name())
        else:
            self._cancel_release()

    def _should_release(self, name: StageName) -> bool:
        if self._advertisement.unavailable_reason == "releasing":
            return not self._suggestion.awaits_successor or bool(self._peers.list_loaded_successors(name))
        successors = self._peers.list_loaded_successors(name).values() if self._replacement_ids else ()
        return any(successor.replaced_id == self.address.node_id for successor in successors)

    async def _release_streams_and_name(self) -> None:
        await self._stage.release_streams()
        self._release_task = None
        if self._advertisement.pinned_name:  # It would claim the name again before its successor can.
            self._update_advertisement(unavailable_reason="yielding")
            self.call_later(HANDOVER_TIMEOUT_S, self._clear_unavailable_reason, "yielding")
        self._withdraw_claim("reassigned")

    def _cancel_release(self) -> None:
        if self._release_task is not None:
            self._release_task.cancel()
            self._release_task = None
            self._stage.cancel_release()

    def _withdraw_claim(self, reason: str) -> None:
        if name := self._claimed_name:
            self._claimed_name = None
            if self._advertisement.slowness:
                self._ejection_timer = self.call_later(self._ejection_time_s, self._publish_slowness, None)
                self._ejection_time_s *= 2
            self._registry.withdraw_claim(str(name))
            self._cancel_release()
            self._clear_unavailable_reason("releasing")
            self._log.write_event("name_released", name=str(name), reason=reason)
            self._announce_record(name)
            if self._advertisement.target_name:
                self._announce_record(self._advertisement.target_name)

    def _detect_model_conflict(self, name: StageName) -> bool:
        """Return whether more members of the pipeline have one other fingerprint than have this node's."""
        own_digest, majority_digest = self._advertisement.model_digest, self._peers.find_majority_digest(name)
        if majority_digest != own_digest and not self._has_model_conflict:
            self._log.write_event(
                "fingerprint_mismatch",
                message=f"not serving {name}: the model fingerprint differs from that of the pipeline's other stages",
                local_digest=own_digest,
                remote_digest=majority_digest,
            )
        self._has_model_conflict = majority_digest != own_digest
        return self._has_model_conflict

    def _set_target(self, name: StageName | None, **changes: Any) -> None:
        pipeline, stage = name or (None, None)
        self._update_advertisement(
            **{"target_pipeline": pipeline, "target_stage": stage, "replaced_id": None} | changes
        )
        if self._handover_timer is not None:
            self._handover_timer.cancel()
        self._handover_timer = self.call_later(HANDOVER_TIMEOUT_S, self._check_handover) if name else None

    def _check_handover(self) -> None:
        if self._is_handover_advancing():
            self._handover_timer = self.call_later(HANDOVER_TIMEOUT_S, self._check_handover)
        else:
            self._abandon_move()
            self._announce_record(None)

    def _is_handover_advancing(self) -> bool:
        advertisement = self._advertisement
        if self._claimed_name:
            return self._release_task is not None or bool(self._peers.list_successors(self._claimed_name))
        if advertisement.loading_stage is not None:
            return True
        holder = advertisement.target_name and self._peers.get_holder_advertisement(advertisement.target_name)
        return bool(holder and (advertisement.replaced_id or holder.is_leaving))

    def _abandon_move(self) -> None:
        self._set_target(None)
        self._clear_unavailable_reason("releasing")

    def _clear_unavailable_reason(self, reason: str) -> None:
        if self._advertisement.unavailable_reason == reason:
            self._update_advertisement(unavailable_reason=None)
        self._changed.set()

    def _update_advertisement(self, **changes: Any) -> None:
        self._advertisement = msgspec.structs.replace(self._advertisement, **changes)
        publish_advertisement(self._membership, self._advertisement)

    def _announce_record(self, name: StageName | None) -> None:
        self._peers.announce_record(name, self._suggestion.notify_ids)


def check_constraints(stage_index: int | None, pipeline: int | None, stage_count: int) -> None:
    if stage_index is not None and not 0 <= stage_index < stage_count:
        raise UsageError(f"--stage must be between 0 and {stage_count - 1}, got {stage_index}")
    if pipeline is not None and stage_index is None:
        raise UsageError("--pipeline requires --stage")
    if pipeline is not None and pipeline < 0:
        raise UsageError(f"--pipeline must be at least 0, got {pipeline}")

"""The first stage's part in the wiring protocol: it proposes an epoch, waits out old leases and commits."""

from collections.abc import Callable
from dataclasses import dataclass, field

from stagewire.actor import ActorAddress
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.messages import EpochMessage, RingReport
from stagewire.pipeline.names import StageName
from stagewire.pipeline.wiring.blocked_links import BlockedLinkDetector, Link
from stagewire.pipeline.wiring.endorsements import compute_lease_wait
from stagewire.pipeline.wiring.epochs import choose_epoch
from stagewire.pipeline.wiring.fence import Wiring
from stagewire.pipeline.wiring.leases import MAX_LEASE_DURATION_S
from stagewire.pipeline.wiring.messages import (
    Commit,
    Endorsement,
    EpochLeft,
    Heartbeat,
    Prepare,
    Prepared,
    Refused,
    Stamp,
)
from stagewire.pipeline.wiring.participant import WiringParticipant
from stagewire.transport.interface import NodeId, Timer

MIN_BACKOFF_S = 0.01
MAX_BACKOFF_S = 2.0
# Longer than a short lease, because a new epoch discards the sequences that a lapse only pauses.
MIN_PROGRESS_TIMEOUT_S = 5.0
# Of the progress timeout. After a failed epoch, a step of the handshake that takes this long counts as another failure.
STALLED_STEP_FRACTION = 0.6


@dataclass(slots=True)
class Proposal:
    epoch: int
    holders: list[ActorAddress]
    proposed_at: float
    progress_at: float
    members: dict[int, ActorAddress] = field(default_factory=dict)
    endorsements: list[Endorsement] = field(default_factory=list)
    is_committed: bool = False
    has_completed_heartbeat: bool = False
    is_stall_recorded: bool = False  # For the current step of the handshake.

    @property
    def is_waiting_for_leases(self) -> bool:
        return len(self.members) == len(self.holders) and not self.is_committed

    def find_stalled_link(self) -> Link | None:
        """Return the link on which `Prepare` or `Prepared` is missing."""
        stage = next((stage for stage in range(1, len(self.holders)) if stage not in self.members), None)
        if stage is None:
            return None
        sender_stage = 0 if stage + 1 in self.members else stage - 1
        return self.holders[sender_stage].node_id, self.holders[stage].node_id


class WiringCoordinator:
    def __init__(
        self, context: StageContext, participant: WiringParticipant, pipeline: int, handle_commit: Callable[[], None]
    ) -> None:
        self.refusal: str | None = None
        self.unreachable_id: NodeId | None = None  # The member whose lost connection ended the latest epoch.
        self._context = context
        self._clock = context.environment.clock
        self._participant = participant
        self._pipeline = pipeline
        self._handle_commit = handle_commit
        self._proposal: Proposal | None = None
        self._highest_epoch = 0
        self._links = BlockedLinkDetector(context.membership)
        self._stamps: list[Stamp | None] = []
        self._backoff_s = MIN_BACKOFF_S
        self._timer: Timer = context.actor.call_later(0, self._propose_epoch)

    def stop(self) -> None:
        self._timer.cancel()

    def handle_name_change(self) -> None:
        """Rewire if a name has a new holder. A vacancy alone leaves a working ring in place."""
        holders = self._context.resolve_holders(self._pipeline)
        if None not in holders and (self._proposal is None or holders != self._proposal.holders):
            self.clear_failures()
            self._abort_epoch("holder_changed")
            self._set_timer(0, self._propose_epoch)

    def clear_failures(self) -> None:
        self._backoff_s, self.refusal = MIN_BACKOFF_S, None
        self._links.clear_failures()

    @property
    def blocked_link(self) -> Link | None:
        """The link on which the wiring fails although both of its ends answer probes."""
        return self._links.get_blocked_link()

    @property
    def has_completed_heartbeat(self) -> bool:
        """Whether a heartbeat of the committed epoch has returned."""
        return self._proposal is not None and self._proposal.has_completed_heartbeat

    def send_heartbeat(self, wiring: Wiring, interval_s: float, report: RingReport) -> None:
        """Each stamp is sent once. Repeating that of a silent member would prolong the wait for its lease."""
        stamps, self._stamps = self._stamps, [None] * len(wiring.members)
        self._participant.forward_heartbeat(
            wiring, Heartbeat(wiring.pipeline, wiring.epoch, stamps, interval_s, report)
        )

    def complete_heartbeat(self, heartbeat: Heartbeat) -> float:
        """Keep the stamps of a returned heartbeat for the next one, and return its round trip in seconds."""
        now, own_stamp = self._clock.now(), heartbeat.stamps[0]
        assert own_stamp is not None
        self._stamps = list(heartbeat.stamps)
        if proposal := self._proposal:
            proposal.has_completed_heartbeat, proposal.progress_at = True, now
        return now - own_stamp.time

    def check_progress(self) -> None:
        """Start again if there is no lease, and neither a heartbeat nor a step of the handshake completes in time."""
        proposal, now = self._proposal, self._clock.now()
        if proposal is None or proposal.is_waiting_for_leases or self._context.fence.check_lease():
            return
        timeout_s = max(MIN_PROGRESS_TIMEOUT_S, self._participant.lease_policy.get_duration_s(proposal.progress_at))
        records = (self._context.membership.get_member(holder.node_id) for holder in proposal.holders)
        if any(record and record.stall_s for record in records):  # A new epoch gives a starved member no CPU time.
            timeout_s = MAX_LEASE_DURATION_S
        if now - proposal.progress_at >= timeout_s:
            self._abort_failed_epoch(proposal, "lease_timeout", proposal.find_stalled_link())
        elif now - proposal.progress_at >= STALLED_STEP_FRACTION * timeout_s:
            self._record_stalled_step(proposal)

    def _record_stalled_step(self, proposal: Proposal) -> None:
        if self._links.has_failure and not proposal.is_stall_recorded and (link := proposal.find_stalled_link()):
            proposal.is_stall_recorded = True
            self._links.record_failure((holder.node_id for holder in proposal.holders), link)

    def handle_prepared(self, sender: ActorAddress, prepared: Prepared) -> None:
        """A stage repeats `Prepared` when it learns of a release."""
        self._context.membership.merge_records(prepared.records)
        proposal = self._match_proposal(prepared)
        if proposal is None:
            return
        if sender != proposal.holders[prepared.stage]:
            self._abort_epoch("holder_changed")
            return
        for node_id, epoch in prepared.releases.items():
            self._participant.endorsements.record_release(node_id, epoch)
        if prepared.stage not in proposal.members:
            proposal.members[prepared.stage] = sender
            proposal.endorsements += prepared.endorsements
            proposal.progress_at = self._clock.now()
            if proposal.is_stall_recorded:  # The step was only slow.
                proposal.is_stall_recorded = False
                self._links.clear_failures()
            if proposal.is_waiting_for_leases:
                self._notify_replaced_members(proposal)
        self._commit_when_safe()

    def handle_refused(self, sender: ActorAddress, refused: Refused) -> None:
        self._highest_epoch = max(self._highest_epoch, refused.highest_epoch)
        self._context.membership.merge_records(refused.records)
        if self._match_proposal(refused):
            self.refusal = refused.reason
            self._abort_epoch("refused")

    def handle_epoch_left(self, sender: ActorAddress, message: EpochLeft) -> None:
        proposal = self._match_proposal(message)
        if proposal is None:
            self._commit_when_safe()
        elif message.unreachable is None:
            self._abort_epoch("member_left")
        else:
            self.unreachable_id = message.unreachable
            self._abort_failed_epoch(proposal, "link_lost", (sender.node_id, message.unreachable))

    def _match_proposal(self, message: EpochMessage) -> Proposal | None:
        proposal = self._proposal
        return proposal if proposal and (message.pipeline, message.epoch) == (self._pipeline, proposal.epoch) else None

    def _notify_replaced_members(self, proposal: Proposal) -> None:
        """A live member releases its lease once it learns that its name has another holder."""
        membership, member_ids = self._context.membership, [holder.node_id for holder in proposal.holders]
        absent_ids = dict.fromkeys(each.node_id for each in proposal.endorsements if each.node_id not in member_ids)
        for record in filter(None, map(membership.get_member, member_ids)):
            membership.push_record(record, absent_ids)

    def _abort_failed_epoch(self, proposal: Proposal, reason: str, link: Link | None) -> None:
        self._links.record_failure((holder.node_id for holder in proposal.holders), link)
        self._abort_epoch(reason)

    def _abort_epoch(self, reason: str) -> None:
        environment = self._context.environment
        if self._proposal is not None:
            environment.log.write_event(
                "epoch_aborted",
                pipeline=self._pipeline,
                epoch=self._proposal.epoch,
                reason=reason,
                blocked_link=self.blocked_link,
                refusal=self.refusal,
            )
        self._proposal = None
        self._participant.stop_epoch()
        self._set_timer(self._backoff_s * environment.random.uniform(0.5, 1.0), self._propose_epoch)
        self._backoff_s = min(2 * self._backoff_s, MAX_BACKOFF_S)

    def _propose_epoch(self) -> None:
        context, pipeline = self._context, self._pipeline
        holders = [holder for holder in context.resolve_holders(pipeline) if holder]
        if len(holders) < context.config.model.stage_count:
            return
        claimed = (context.registry.get_highest_epoch(str(StageName(pipeline, stage))) for stage in range(len(holders)))
        highest_epoch = max(self._highest_epoch, self._participant.highest_epoch, *claimed)
        epoch = self._highest_epoch = choose_epoch(highest_epoch, context.environment.node_id)
        self._proposal = Proposal(epoch, holders, self._clock.now(), self._clock.now())
        prepare = Prepare(pipeline, epoch, context.backend.fingerprint, [], [])
        self._participant.handle_prepare(context.actor.address, prepare)

    def _commit_when_safe(self) -> None:
        proposal, actor = self._proposal, self._context.actor
        if proposal is None or not proposal.is_waiting_for_leases:
            return
        member_ids = [member.node_id for member in proposal.holders]
        wait_s = compute_lease_wait(proposal.endorsements, member_ids, self._participant.endorsements.releases)
        remaining_s = proposal.progress_at + wait_s - self._clock.now()
        if remaining_s > 0:
            self._set_timer(max(remaining_s, MIN_BACKOFF_S), self._commit_when_safe)
            return
        commit = Commit(self._pipeline, proposal.epoch, proposal.holders, proposal.progress_at - proposal.proposed_at)
        proposal.is_committed, proposal.progress_at = True, self._clock.now()
        self._participant.handle_commit(actor.address, commit)
        self._stamps, self.unreachable_id = [None] * len(proposal.holders), None
        self._handle_commit()

    def _set_timer(self, delay_s: float, callback: Callable[[], None]) -> None:
        self._timer.cancel()
        self._timer = self._context.actor.call_later(delay_s, callback)

"""Every stage's part in the wiring protocol: Prepare, Commit, heartbeats and leaving an epoch."""

from collections.abc import Callable

from stagewire.actor import CONTROL_LANE, ActorAddress
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.messages import DECODE_LANE, PREFILL_LANES
from stagewire.pipeline.names import StageName
from stagewire.pipeline.wiring.endorsements import EndorsementLog
from stagewire.pipeline.wiring.fence import Wiring
from stagewire.pipeline.wiring.messages import Commit, EpochLeft, Heartbeat, Prepare, Prepared, Refused
from stagewire.transport.interface import NodeId


class WiringParticipant:
    def __init__(self, context: StageContext, handle_epoch_end: Callable[[], None]) -> None:
        self.name: StageName | None = None
        self.highest_epoch = 0
        self.is_draining = False
        self.endorsements = EndorsementLog()
        self._context = context
        self._actor = context.actor
        self._fence = context.fence
        self._clock = context.environment.clock
        self._handle_epoch_end = handle_epoch_end
        self._prepared: Prepare | None = None
        self._peers: list[ActorAddress] = []  # The first stage, then the others that this stage sends to.

    def handle_prepare(self, sender: ActorAddress, prepare: Prepare) -> None:
        context = self._context
        context.membership.merge_records(prepare.records)
        pipeline, epoch, stage = prepare.pipeline, prepare.epoch, len(prepare.path)
        path = [*prepare.path, self._actor.address]
        holders = context.resolve_holders(pipeline)
        records = context.collect_records(pipeline)
        if reason := self._find_refusal(prepare, path, holders):
            self._actor.send(path[0], Refused(pipeline, epoch, reason, self.highest_epoch, records))
            return
        self.stop_epoch()
        self.highest_epoch, self._prepared = epoch, prepare
        self._add_peer(path[0])
        endorsements = self.endorsements.collect_endorsements(pipeline, self._clock.now())
        releases = dict(self.endorsements.releases)
        self._actor.send(path[0], Prepared(pipeline, epoch, stage, endorsements, releases, records))
        if len(path) < len(holders) and (successor := holders[len(path)]):
            self._add_peer(successor)
            self._actor.send(successor, Prepare(pipeline, epoch, prepare.fingerprint, path, records))
            for lane in (DECODE_LANE, *PREFILL_LANES):
                self._actor.open_lane(successor.node_id, lane)

    def _find_refusal(
        self, prepare: Prepare, path: list[ActorAddress], holders: list[ActorAddress | None]
    ) -> str | None:
        stage, fingerprint = len(prepare.path), self._context.backend.fingerprint
        if prepare.fingerprint != fingerprint:
            return f"stage {stage} has model fingerprint {fingerprint}, expected {prepare.fingerprint}"
        if self.name != (prepare.pipeline, stage) or holders[: len(path)] != path:
            return f"stage {stage} resolves a name of the path to another holder"
        if None in holders:
            return f"stage {stage} finds no holder of stage {holders.index(None)}"
        if prepare.epoch <= self.highest_epoch:
            return f"stage {stage} has prepared a higher epoch"
        return None

    def handle_commit(self, sender: ActorAddress, commit: Commit) -> None:
        """Commit the epoch that was prepared last, and pass `commit` on ahead of the first heartbeat."""
        prepared, members = self._prepared, commit.members
        if prepared is None or (commit.pipeline, commit.epoch) != (prepared.pipeline, prepared.epoch):
            return
        stage = len(prepared.path)
        self._fence.commit_wiring(commit.pipeline, stage, commit.epoch, members)
        if stage + 1 < len(members):
            self._actor.send(members[stage + 1], commit)
        if stage == 0:
            for member in members[1:]:
                self._add_peer(member)
                self._actor.open_lane(member.node_id, CONTROL_LANE)
        self._context.registry.record_commit(str(self.name), commit.epoch)

    def accept_heartbeat(self, wiring: Wiring, heartbeat: Heartbeat) -> None:
        """Renew the lease from this stage's returned stamp, and add this stage's state to `heartbeat`."""
        if (stamp := heartbeat.stamps[wiring.stage]) is not None:
            self._fence.renew_lease(wiring, stamp)
        heartbeat.lease_count += self._fence.check_lease() is not None
        heartbeat.is_draining |= self.is_draining

    def forward_heartbeat(self, wiring: Wiring, heartbeat: Heartbeat) -> None:
        """Stamp `heartbeat` and pass it on, which endorses the other members' stamps."""
        now = self._clock.now()
        self.endorsements.record_endorsement(wiring, now)
        heartbeat.stamps[wiring.stage] = now
        self._actor.send(wiring.successor, heartbeat)

    def handle_loss(self, address: ActorAddress) -> None:
        if address in self._peers:
            self.leave_epoch(unreachable=address.node_id)

    def leave_epoch(self, unreachable: NodeId | None = None) -> None:
        """Stop, then release the lease so that the next epoch need not wait for it."""
        prepared, peers = self._prepared, self._peers
        self.stop_epoch()
        if prepared is not None:
            for peer in peers:
                self._actor.send(peer, EpochLeft(prepared.pipeline, prepared.epoch, unreachable))

    def stop_epoch(self) -> None:
        """Stop processing and endorsing in the current epoch, permanently."""
        self._prepared, self._peers = None, []
        if self._fence.wiring is not None:
            self._fence.end_epoch()
            self._handle_epoch_end()

    def _add_peer(self, address: ActorAddress) -> None:
        if address not in self._peers:
            self._peers.append(address)
            self._actor.monitor(address)

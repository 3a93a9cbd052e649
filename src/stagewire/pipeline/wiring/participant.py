"""Every stage's part in the wiring protocol: Prepare, Commit, heartbeats and leaving an epoch."""

from collections.abc import Callable

from msgspec.structs import replace

from stagewire.actor import ActorAddress
from stagewire.membership import MemberRecord
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.messages import BULK_LANES, DECODE_LANE
from stagewire.pipeline.names import StageName
from stagewire.pipeline.wiring.endorsements import EndorsementLog
from stagewire.pipeline.wiring.fence import Wiring
from stagewire.pipeline.wiring.leases import LeasePolicy
from stagewire.pipeline.wiring.messages import Commit, EpochLeft, Heartbeat, Prepare, Prepared, Refused, Stamp
from stagewire.transport.interface import FULL_PACKET_PADDING, NodeId, Timer

OVERDUE_INTERVAL_COUNT = 2  # After this many intervals without a heartbeat, a stage probes its predecessor.


class WiringParticipant:
    def __init__(self, context: StageContext, handle_epoch_end: Callable[[], None]) -> None:
        self.name: StageName | None = None
        self.highest_epoch = 0
        self.is_draining = False
        self.endorsements = EndorsementLog(self._forward_releases)
        self.lease_policy = LeasePolicy()
        self._context = context
        self._actor = context.actor
        self._fence = context.fence
        self._clock = context.environment.clock
        self._handle_epoch_end = handle_epoch_end
        self._prepared: Prepare | None = None
        self._unreleased_commit: Commit | None = None
        self._peers: list[ActorAddress] = []  # The first stage, then the others that this stage sends to.
        self._lease_stamp: Stamp | None = None  # The last one that returned in the committed epoch.
        self._overdue_timer: Timer | None = None
        self._verified_epoch = 0  # The latest in which the link from the first stage has carried full packets.

    def handle_prepare(self, sender: ActorAddress, prepare: Prepare) -> None:
        context = self._context
        context.membership.merge_records(prepare.records)
        pipeline, epoch = prepare.pipeline, prepare.epoch
        path = [*prepare.path, self._actor.address]
        holders = context.resolve_holders(pipeline)
        records = context.collect_records(pipeline)
        if reason := self._find_refusal(prepare, path, holders):
            self._actor.send(path[0], Refused(pipeline, epoch, reason, self.highest_epoch, records))
            return
        self.stop_epoch()
        self.highest_epoch, self._prepared = epoch, prepare
        self._add_peer(path[0])
        self._send_prepared(prepare, records)
        if len(path) < len(holders) and (successor := holders[len(path)]):
            self._add_peer(successor)
            self._actor.send(successor, Prepare(pipeline, epoch, prepare.fingerprint, path, records))
            for lane in (DECODE_LANE, BULK_LANES[0]):
                self._actor.open_lane(successor.node_id, lane)

    def _send_prepared(self, prepare: Prepare, records: list[MemberRecord]) -> None:
        endorsements = self.endorsements.collect_endorsements(prepare.pipeline, self._clock.now())
        releases = dict(self.endorsements.releases)
        stage = len(prepare.path)
        prepared = Prepared(
            prepare.pipeline, prepare.epoch, stage, endorsements, releases, records, FULL_PACKET_PADDING
        )
        self._actor.send(self._peers[0], prepared)

    def _forward_releases(self) -> None:
        """A departing member does not know a new first stage, which may be waiting for its lease."""
        if self._prepared is not None and self._prepared.path and self._fence.wiring is None:
            self._send_prepared(self._prepared, [])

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
        if sender == members[0]:
            self._verified_epoch = commit.epoch
            if stage > 1:
                return
        self._fence.commit_wiring(commit.pipeline, stage, commit.epoch, members)
        self._unreleased_commit = commit
        self.lease_policy.record_round_trip(commit.handshake_s, self._clock.now())
        if stage == 0:
            for member in members[1:]:
                self._add_peer(member)
                self._actor.send(member, replace(commit, padding=FULL_PACKET_PADDING))
        elif stage + 1 < len(members):
            self._actor.send(members[stage + 1], replace(commit, padding=b""))
        self._context.registry.record_commit(str(self.name), commit.epoch)

    def accept_heartbeat(self, wiring: Wiring, heartbeat: Heartbeat) -> None:
        """Renew the lease from this stage's returned stamp, and add this stage's state to `heartbeat`."""
        if (stamp := heartbeat.stamps[wiring.stage]) is not None:
            self._renew_lease(wiring, stamp)
        heartbeat.lease_count += wiring.has_started and self._verified_epoch == wiring.epoch
        heartbeat.is_draining |= self.is_draining
        self._cancel_overdue_timer()
        self._overdue_timer = self._actor.call_later(
            OVERDUE_INTERVAL_COUNT * heartbeat.interval_s,
            self._context.membership.probe_member,
            wiring.predecessor.node_id,
        )

    def _renew_lease(self, wiring: Wiring, stamp: Stamp) -> None:
        now = self._clock.now()
        for lease_stamp in (self._lease_stamp, stamp):
            if lease_stamp is not None and lease_stamp.expires_at <= now:
                self.lease_policy.record_lapse(lease_stamp, now)
        if stamp.expires_at > now:
            self.lease_policy.record_round_trip(now - stamp.time, now)
        self._lease_stamp = stamp
        self._fence.renew_lease(wiring, stamp.expires_at)

    def forward_heartbeat(self, wiring: Wiring, heartbeat: Heartbeat) -> None:
        """Stamp `heartbeat` and pass it on, which endorses the other members' stamps."""
        now = self._clock.now()
        heartbeat.stamps[wiring.stage] = self.lease_policy.create_stamp(now)
        self.endorsements.record_endorsements(wiring, heartbeat.stamps, now)
        self._actor.send(wiring.successor, heartbeat)

    def handle_loss(self, address: ActorAddress) -> None:
        if address in self._peers:
            self.leave_epoch(unreachable=address.node_id)

    def leave_epoch(self, unreachable: NodeId | None = None) -> None:
        """Stop, then release the lease so that the next epoch need not wait for it.

        Without a lost link, this stage gives up its name. Its neighbors may do so too, so it tells every member.
        """
        commit, recipients = self._unreleased_commit, self._peers
        latest = self._prepared or commit
        self.stop_epoch()
        if commit is not None and unreachable is None:
            self._unreleased_commit = None
            recipients = recipients + [
                each for each in commit.members if each not in (*recipients, self._actor.address)
            ]
        if latest is not None:
            for recipient in recipients:
                self._actor.send(recipient, EpochLeft(latest.pipeline, latest.epoch, unreachable))

    def stop_epoch(self) -> None:
        """Stop processing and endorsing in the current epoch, permanently."""
        self._prepared, self._peers, self._lease_stamp = None, [], None
        self._cancel_overdue_timer()
        if self._fence.wiring is not None:
            self._fence.end_epoch()
            self._handle_epoch_end()

    def _cancel_overdue_timer(self) -> None:
        if self._overdue_timer is not None:
            self._overdue_timer.cancel()

    def _add_peer(self, address: ActorAddress) -> None:
        if address not in self._peers:
            self._peers.append(address)
            self._actor.monitor(address)

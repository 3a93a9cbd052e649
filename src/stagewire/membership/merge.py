"""Every transition of a member record: which evidence changes the table, and what is gossiped as a result."""

from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from stagewire.membership.awareness import Awareness
from stagewire.membership.broadcast import BroadcastQueue
from stagewire.membership.channel import Channel
from stagewire.membership.messages import Announcement, Cause, StatusChange
from stagewire.membership.records import MemberRecord, MemberStatus, is_newer_record
from stagewire.membership.settings import MembershipSettings
from stagewire.membership.suspicion import SuspicionTimers
from stagewire.membership.table import MemberTable, Tombstone
from stagewire.transport.interface import Environment, NodeId

# Anti-entropy spreads a difference of at least this many records. Gossip spreads a smaller one.
BULK_RECORD_COUNT = 8


class RecordMerger:
    def __init__(
        self,
        environment: Environment,
        settings: MembershipSettings,
        table: MemberTable,
        channel: Channel,
        broadcasts: BroadcastQueue,
        awareness: Awareness,
        counters: Counter[str],
    ) -> None:
        self._environment = environment
        self._settings = settings
        self._table = table
        self._broadcasts = broadcasts
        self._awareness = awareness
        self._counters = counters
        self.suspicions = SuspicionTimers(environment, settings, table, channel, awareness, self._declare_death)

    def publish_local_record(self, record: MemberRecord) -> None:
        self._broadcasts.add_update(record.node_id, Announcement(record))
        self._table.store_record(record)

    def refute_status(self, incarnation: int, status: MemberStatus) -> None:
        """Raise the local incarnation if a peer's view of this node outranks the local record."""
        local_record = self._table.local_record
        if local_record.is_live and (incarnation, status) > local_record.precedence:
            self._counters["refutations"] += 1
            self.publish_local_record(replace(local_record, incarnation=incarnation + 1))

    def merge_record(self, record: MemberRecord, *, should_gossip: bool = True, age_s: float = 0.0) -> None:
        node_id = record.node_id
        current = self._table.records.get(node_id)
        if not is_newer_record(record, current):
            return
        was_seen_alive = current is not None and current.is_live and not self.suspicions.is_inherited(node_id)
        if node_id == self._environment.node_id:
            self.refute_status(*record.precedence)
        elif current is None and record.is_live and self._has_local_address(record):
            self._store_death(record, Cause.REPLACED)
        elif record.status is MemberStatus.DEAD and was_seen_alive:
            # The death may have been declared across a partition, so the member gets the time to refute it.
            if is_newer_record(record.replace_status(MemberStatus.SUSPECT), current):
                self._store_suspicion(record)
            self.suspicions.mark_confirmed(node_id)
        else:
            if should_gossip:
                self._broadcasts.add_update(node_id, Announcement(record))
            self._table.store_record(record, age_s=age_s)

    def merge_state(self, live_records: Iterable[MemberRecord], tombstones: Iterable[Tombstone]) -> None:
        """Merge a peer's anti-entropy state."""
        table = self._table
        new_records = []
        for record in live_records:
            current = table.records.get(record.node_id)
            if current is None or is_newer_record(record, current):
                new_records.append(record)
            elif table.is_provisional(record.node_id) and record.incarnation == current.incarnation:
                table.store_record(record)  # Retract a death that was declared in isolation.
        for record in new_records:
            self.merge_record(record, should_gossip=len(new_records) < BULK_RECORD_COUNT)
        for tombstone in tombstones:
            self._merge_tombstone(tombstone)

    def merge_status_change(self, change: StatusChange) -> None:
        if change.node_id == self._environment.node_id:
            self.refute_status(change.incarnation, MemberStatus.SUSPECT)
            return
        record = self._table.get_live_peer(change.node_id)
        if record is None or record.incarnation != change.incarnation:
            return
        is_corroborated = self.suspicions.get_age_s(record.node_id) >= self._settings.min_corroboration_s
        is_corroborated |= self.suspicions.is_inherited(record.node_id)  # This node has no evidence to the contrary.
        if change.cause is Cause.REPLACED or (change.cause is Cause.TIMED_OUT and is_corroborated):
            self._store_death(record, change.cause)
        elif record.status is MemberStatus.ALIVE:
            self._store_suspicion(record, change.reporter_ids, change.is_unreachable)
        elif self.suspicions.add_reporters(record.node_id, change.reporter_ids, change.is_unreachable):
            self._gossip_status_change(record, Cause.PROBE_FAILED)
        if change.cause is Cause.TIMED_OUT:
            self.suspicions.mark_confirmed(record.node_id)

    def suspect_member(self, record: MemberRecord, is_unreachable: bool) -> None:
        """Handle the failure of this node's own probe, which started when `record` was current."""
        if self._table.records.get(record.node_id) == record and record.status is MemberStatus.ALIVE:
            self._counters["suspicions"] += 1
            self._environment.log.write_event(
                "member_suspected", member_id=record.node_id, is_unreachable=is_unreachable
            )
        reporter_ids = (self._environment.node_id,)
        self.merge_status_change(
            StatusChange(record.node_id, record.incarnation, Cause.PROBE_FAILED, reporter_ids, is_unreachable)
        )

    def repeat_suspicions(self, start_time: float) -> None:
        """Gossip again the suspicions that began at or after `start_time`."""
        for record in self.suspicions.list_suspects(start_time):
            self._gossip_status_change(record, Cause.PROBE_FAILED)

    def mark_replaced(self, node_id: NodeId) -> None:
        if record := self._table.get_live_peer(node_id):
            self._store_death(record, Cause.REPLACED)

    def discard_peers(self) -> None:
        """Drop a view so old that other nodes may have collected the tombstones that would correct it."""
        for node_id in list(self._table.live_ids):
            if record := self._table.get_live_peer(node_id):
                age_s = self._settings.tombstone_retention_s
                self._table.store_record(record.replace_status(MemberStatus.DEAD), age_s=age_s)
        self._table.collect_tombstones()

    def _has_local_address(self, record: MemberRecord) -> bool:
        """Nodes in different private networks may have the same address."""
        local_record = self._table.local_record
        is_public = record.routes.accepts_connections and local_record.routes.accepts_connections
        return is_public and record.address == local_record.address

    def _merge_tombstone(self, tombstone: Tombstone) -> None:
        record = tombstone.record
        current = self._table.records.get(record.node_id)
        if current is None:
            if tombstone.age_s < self._settings.max_shared_age_s:
                self._table.store_record(record, age_s=tombstone.age_s, is_provisional=tombstone.is_provisional)
        elif not tombstone.is_provisional:
            self.merge_record(record, should_gossip=False, age_s=tombstone.age_s)

    def _declare_death(self, record: MemberRecord) -> None:
        self._counters["declared_deaths"] += 1
        self._environment.log.write_event("member_dead", member_id=record.node_id)
        self._store_death(record, Cause.TIMED_OUT)

    def _store_suspicion(
        self, record: MemberRecord, reporter_ids: tuple[NodeId, ...] = (), is_unreachable: bool = False
    ) -> None:
        self._table.store_record(record.replace_status(MemberStatus.SUSPECT))
        self.suspicions.add_reporters(record.node_id, reporter_ids, is_unreachable)
        self._gossip_status_change(record, Cause.PROBE_FAILED)

    def _store_death(self, record: MemberRecord, cause: Cause) -> None:
        self._gossip_status_change(record, cause)
        is_provisional = cause is Cause.TIMED_OUT and self._awareness.is_isolated
        self._table.store_record(record.replace_status(MemberStatus.DEAD), is_provisional=is_provisional)

    def _gossip_status_change(self, record: MemberRecord, cause: Cause) -> None:
        if not self._awareness.is_isolated:
            node_id = record.node_id
            reporter_ids = self.suspicions.get_reporter_ids(node_id) if cause is Cause.PROBE_FAILED else ()
            is_unreachable = self.suspicions.is_unreachable(node_id)
            change = StatusChange(node_id, record.incarnation, cause, reporter_ids, is_unreachable)
            self._broadcasts.add_update(node_id, change)

"""Repairs differences between two member tables over a stream connection.

Every ack carries the digest of its sender's table. After repeated mismatches the initiator sends its bucket digests,
the responder returns its records in the buckets that differ, and the initiator returns those that it has newer.
"""

import math
from collections import Counter, deque
from collections.abc import Callable
from typing import Annotated

import msgspec

from stagewire.membership.channel import Channel
from stagewire.membership.contacts import RecentContacts
from stagewire.membership.merge import BULK_RECORD_COUNT, RecordMerger
from stagewire.membership.records import MemberRecord, is_newer_record
from stagewire.membership.table import BUCKET_COUNT, MemberTable, Tombstone
from stagewire.transport.interface import Address, Buffer, CloseReason, Connection, Environment, NodeId, Timer

SYNC_SERVICE = "membership"
SYNC_TIMEOUT_S = 10.0
MAX_OUTBOUND_SYNC_COUNT = 3
MAX_FAILED_PEER_COUNT = 64
# One mismatch is normal while an update spreads.
MISMATCH_THRESHOLD = 2
# Mismatches start one exchange in this time, after a burst of 2. On busy CPUs some update is always spreading, and a
# handshake for each mismatch would cause further suspicions and updates.
SYNC_INTERVAL_S = 10.0
# After a bulk repair, other peers probably lack the same records.
FOLLOW_UP_DELAY_S = 0.25


class SyncRequest(msgspec.Struct, array_like=True, tag=0):
    bucket_digests: Annotated[list[int], msgspec.Meta(min_length=BUCKET_COUNT, max_length=BUCKET_COUNT)]


class SyncState(msgspec.Struct, array_like=True, tag=1):
    bucket_indexes: list[Annotated[int, msgspec.Meta(ge=0, lt=BUCKET_COUNT)]]
    live_records: list[MemberRecord]
    tombstones: list[Tombstone]


_DECODER: msgspec.msgpack.Decoder[SyncRequest | SyncState] = msgspec.msgpack.Decoder(SyncRequest | SyncState)


class _Exchange:
    """The handler of one connection."""

    connection: Connection
    joiner_id: NodeId | None = None  # The initiator, if it was no live member when its request arrived.

    def __init__(self, owner: "AntiEntropy", environment: Environment) -> None:
        self._owner = owner
        self.start_time = environment.clock.now()
        self.timer = environment.clock.call_later(SYNC_TIMEOUT_S, self.handle_close, CloseReason.TIMEOUT)

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        self._owner.handle_message(self, payload or b"")

    def handle_close(self, reason: CloseReason) -> None:
        self.connection.abort()
        self._owner.remove_exchange(self, has_failed=True)


class AntiEntropy:
    def __init__(
        self,
        environment: Environment,
        table: MemberTable,
        channel: Channel,
        merger: RecordMerger,
        contacts: RecentContacts,
        counters: Counter[str],
        on_first_sync: Callable[[], None],
    ) -> None:
        self._environment = environment
        self._table = table
        self._channel = channel
        self._merger = merger
        self._contacts = contacts
        self._counters = counters
        self._on_first_sync = on_first_sync
        self._inbound: dict[_Exchange, None] = {}
        self._outbound: dict[_Exchange, None] = {}
        self._failed_ids: deque[NodeId | None] = deque(maxlen=MAX_FAILED_PEER_COUNT)  # Their last exchange failed.
        self._mismatch_count = 0
        self._next_sync_time = -math.inf
        self._follow_up_timer: Timer | None = None
        self.has_synced = False

    @property
    def is_syncing(self) -> bool:
        return bool(self._outbound)

    def start(self) -> None:
        self._channel.router.register_service(SYNC_SERVICE, self._accept_connection)

    def stop(self) -> None:
        if self._follow_up_timer:
            self._follow_up_timer.cancel()
        for exchange in [*self._inbound, *self._outbound]:
            exchange.handle_close(CloseReason.RESET)

    def compare_digest(self, peer: MemberRecord, digest: int) -> None:
        now = self._environment.clock.now()
        self._mismatch_count = 0 if digest == self._table.digest else self._mismatch_count + 1
        if (self._mismatch_count >= MISMATCH_THRESHOLD and now >= self._next_sync_time) or not self.has_synced:
            self._next_sync_time = max(self._next_sync_time + SYNC_INTERVAL_S, now) if self.has_synced else -math.inf
            self.start_sync(peer.address, peer.node_id)

    def start_sync(self, address: Address, node_id: NodeId) -> None:
        """Start an exchange, unless one is in progress. One that has stalled for a second does not prevent it.

        Nor does a retry after a failure, or else a near peer that answers only pings would take every turn.
        """
        now = self._environment.clock.now()
        if any(exchange.connection.peer_id == node_id for exchange in self._outbound):
            return
        ages = [now - each.start_time for each in self._outbound if each.connection.peer_id not in self._failed_ids]
        if len(ages) >= MAX_OUTBOUND_SYNC_COUNT or any(age_s < 1 for age_s in ages):
            return
        self._counters["syncs"] += 1
        exchange = _Exchange(self, self._environment)
        self._outbound[exchange] = None
        exchange.connection = self._channel.router.connect(address, node_id, SYNC_SERVICE, exchange)
        self._send_message(exchange, SyncRequest(self._table.bucket_digests))

    def handle_message(self, exchange: _Exchange, payload: Buffer) -> None:
        if not self._channel.is_open:
            exchange.handle_close(CloseReason.RESET)
            return
        try:
            message = _DECODER.decode(payload)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            self._counters["invalid_messages"] += 1
            exchange.handle_close(CloseReason.PROTOCOL_ERROR)
            return
        if isinstance(message, SyncRequest):
            self._handle_request(exchange, message)
        else:
            self._handle_state(exchange, message)

    def remove_exchange(self, exchange: _Exchange, *, has_failed: bool = False) -> None:
        exchange.timer.cancel()
        if exchange in self._outbound:
            if exchange.connection.peer_id in self._failed_ids:
                self._failed_ids.remove(exchange.connection.peer_id)
            if has_failed:
                self._failed_ids.append(exchange.connection.peer_id)
        self._inbound.pop(exchange, None)
        self._outbound.pop(exchange, None)

    def _accept_connection(self, connection: Connection) -> _Exchange:
        exchange = _Exchange(self, self._environment)
        exchange.connection = connection
        self._inbound[exchange] = None
        return exchange

    def _handle_request(self, exchange: _Exchange, request: SyncRequest) -> None:
        if (peer_id := exchange.connection.peer_id) and not self._table.get_live_peer(peer_id):
            exchange.joiner_id = peer_id
        digests = self._table.bucket_digests
        indexes = [index for index, digest in enumerate(request.bucket_digests) if digest != digests[index]]
        match_count = sum(0 != digest == digests[index] for index, digest in enumerate(request.bucket_digests))
        if len(indexes) >= match_count:
            # A join or a merge also needs the claims in the tombstones, which the digests do not cover.
            indexes = list(range(BUCKET_COUNT))
        self._send_state(exchange, indexes, self._table.get_bucket_records(indexes))

    def _handle_state(self, exchange: _Exchange, state: SyncState) -> None:
        live_ids, sent_count = set(self._table.live_ids), 0
        self._merger.merge_state(state.live_records, state.tombstones)
        if exchange in self._outbound:
            peer_records = {record.node_id: record for record in state.live_records}
            peer_records.update((t.record.node_id, t.record) for t in state.tombstones if not t.is_provisional)
            records = [
                record
                for record in self._table.get_bucket_records(state.bucket_indexes)
                if is_newer_record(record, peer_records.get(record.node_id))
            ]
            self._send_state(exchange, [], records)
            peer_ids = {record.node_id for record in state.live_records}
            sent_count = sum(record.is_live and record.node_id not in peer_ids for record in records)
        elif exchange.joiner_id:
            # Until its first probe it is no other node's contact, and the digest cannot reveal a missed suspicion.
            self._contacts.add_contact(exchange.joiner_id)
            self._merger.repeat_suspicions(exchange.start_time)
        exchange.connection.close()
        self.remove_exchange(exchange)
        # Only joins, deaths and revivals count. Busy CPUs change the records of live members all the time.
        if len(live_ids.symmetric_difference(self._table.live_ids)) + sent_count >= BULK_RECORD_COUNT:
            self._mismatch_count, self._next_sync_time = MISMATCH_THRESHOLD, -math.inf
            if self._follow_up_timer is None:
                self._follow_up_timer = self._environment.clock.call_later(FOLLOW_UP_DELAY_S, self._start_follow_up)
        if not self.has_synced:
            self.has_synced = True
            self._on_first_sync()

    def _start_follow_up(self) -> None:
        self._follow_up_timer = None
        if peers := self._contacts.select_peers(BULK_RECORD_COUNT):
            peer = self._environment.random.choice(peers)
            self.start_sync(peer.address, peer.node_id)

    def _send_state(self, exchange: _Exchange, bucket_indexes: list[int], records: list[MemberRecord]) -> None:
        live_records = [record for record in records if record.is_live]
        tombstones = [self._table.get_tombstone(record.node_id) for record in records if not record.is_live]
        self._send_message(exchange, SyncState(bucket_indexes, live_records, tombstones))

    def _send_message(self, exchange: _Exchange, message: SyncRequest | SyncState) -> None:
        payload = msgspec.msgpack.encode(message)
        self._counters["sent_bytes"] += len(payload)
        exchange.connection.send_frame(b"", payload)

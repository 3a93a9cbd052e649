"""Sends and decodes datagrams, matches acks to pings, and measures round trips."""

import math
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple, TypeVar

import msgspec

from stagewire.membership.messages import Ack, Body, Datagram, Gossip, Ping, RecipientView, Update
from stagewire.membership.records import MemberRecord
from stagewire.membership.routing.router import Router
from stagewire.membership.table import MemberTable
from stagewire.membership.timeouts import RoundTripEstimate, update_round_trip
from stagewire.transport.interface import Address, Environment, NodeId

# Counted in periods that ran, so that a pause of this node does not discard the pings whose acks are buffered.
PING_EXPIRY_PERIOD_COUNT = 5
MAX_ROUND_TRIP_S = 5.0  # A longer sample measures a pause.
DISTANCE_SAMPLE_COUNT = 3
NEAR_ROUND_TRIP_S = 0.01  # Queueing only lengthens a sample, so a shorter one needs no repetition.

AckCallback = Callable[[NodeId, Ack], None]
SeedAckCallback = Callable[[NodeId, Address, Ack], None]  # With the sender's advertised address.

T = TypeVar("T")

_DATAGRAM_DECODER = msgspec.msgpack.Decoder(Datagram)
_UPDATE_DECODER: msgspec.msgpack.Decoder[Update] = msgspec.msgpack.Decoder(Update)


class _PendingPing(NamedTuple):
    send_time: float
    period_index: int
    callback: AckCallback | None
    is_periodic: bool
    seed_callback: SeedAckCallback | None = None


class Channel:
    def __init__(self, environment: Environment, table: MemberTable, router: Router, counters: Counter[str]) -> None:
        self.router = router
        self._environment = environment
        self._table = table
        self._counters = counters
        self._sequence = 0
        self._period_index = 0
        self._pending_pings: dict[int, _PendingPing] = {}
        self.round_trips: dict[NodeId, RoundTripEstimate] = {}  # With the waits at both ends, as timeouts need them.
        self.distance_samples: dict[NodeId, tuple[float, ...]] = {}  # The last round trips, without those waits.
        self._cluster_round_trip: RoundTripEstimate | None = None  # Of periodic probes, whose targets are random.
        self._close_time = -math.inf
        table.subscribe(self._handle_change)

    @property
    def is_open(self) -> bool:
        """No message is sent or accepted while this is false."""
        return self._environment.clock.now() < self._close_time

    def keep_open(self, duration_s: float) -> None:
        self._close_time = self._environment.clock.now() + duration_s

    def close(self) -> None:
        self._close_time = -math.inf

    def get_round_trip_bound_s(self, node_id: NodeId) -> float:
        """A large cluster has few samples for each peer, so the estimate for the whole cluster applies too."""
        estimates = self.round_trips.get(node_id), self._cluster_round_trip
        return max((estimate.upper_bound_s for estimate in estimates if estimate), default=0.0)

    def decode_datagram(self, payload: bytes) -> Datagram | None:
        return self._decode_message(_DATAGRAM_DECODER, payload)

    def decode_updates(self, gossip: Gossip) -> list[Update]:
        return [update for raw in gossip.updates if (update := self._decode_message(_UPDATE_DECODER, raw))]

    def send_message(self, address: Address, recipient_id: NodeId | None, body: Body, uses_link: bool = False) -> None:
        """With `uses_link`, the message takes a TCP connection to `address` instead of its usual route."""
        if not self.is_open:
            return
        payload = msgspec.msgpack.encode(Datagram(recipient_id, body))
        self._counters["sent_datagrams"] += 1
        self._counters["sent_bytes"] += len(payload)
        if uses_link:
            self.router.send_link_datagram(address, recipient_id, payload)
        elif recipient_id is not None and isinstance(body, Ack):
            self.router.send_ack(address, recipient_id, payload)
        else:
            self.router.send_datagram(address, recipient_id, payload)

    def send_ping(
        self,
        address: Address,
        recipient_id: NodeId | None,
        callback: AckCallback | None = None,
        *,
        is_periodic: bool = False,
        uses_link: bool = False,
    ) -> int:
        """Return the ping's sequence number. `callback` runs if the ack arrives before the ping expires."""
        self._sequence += 1
        now = self._environment.clock.now()
        self._pending_pings[self._sequence] = _PendingPing(now, self._period_index, callback, is_periodic)
        ping = Ping(self._sequence, self._get_view(recipient_id), is_periodic)
        self.send_message(address, recipient_id, ping, uses_link)
        return self._sequence

    def ping_seed(self, address: Address, callback: SeedAckCallback, uses_link: bool = False) -> None:
        """`callback` runs for every ack, because one DNS name may stand for several nodes."""
        sequence = self.send_ping(address, None, uses_link=uses_link)
        self._pending_pings[sequence] = self._pending_pings[sequence]._replace(seed_callback=callback)

    def send_ack(self, address: Address, recipient_id: NodeId, ping: Ping) -> None:
        wait_s = self.router.get_datagram_wait_s()
        ack = Ack(ping.sequence, self._get_view(recipient_id), self._table.digest, wait_s)
        self.send_message(address, recipient_id, ack)

    def handle_ack(self, sender_id: NodeId, sender_address: Address, ack: Ack) -> None:
        self.router.record_ack(sender_id)
        ping = self._pending_pings.get(ack.sequence)
        if ping is None:
            return
        if ping.seed_callback is None:
            del self._pending_pings[ack.sequence]
        sample_s = self._environment.clock.now() - ping.send_time
        if self._table.get_live_peer(sender_id):
            distance_s = max(0.0, sample_s - ack.wait_s - self.router.get_datagram_wait_s())
            samples = *self.distance_samples.get(sender_id, ()), distance_s
            self.distance_samples[sender_id] = samples[-DISTANCE_SAMPLE_COUNT:]
        if sample_s <= MAX_ROUND_TRIP_S and self._table.get_live_peer(sender_id):
            self.round_trips[sender_id] = update_round_trip(self.round_trips.get(sender_id), sample_s)
            if ping.is_periodic:
                self._cluster_round_trip = update_round_trip(self._cluster_round_trip, sample_s)
        if ping.callback:
            ping.callback(sender_id, ack)
        if ping.seed_callback:
            ping.seed_callback(sender_id, sender_address, ack)

    def start_period(self) -> None:
        self._period_index += 1
        oldest_index = self._period_index - PING_EXPIRY_PERIOD_COUNT
        self._pending_pings = {
            sequence: ping for sequence, ping in self._pending_pings.items() if ping.period_index >= oldest_index
        }

    def _decode_message(self, decoder: "msgspec.msgpack.Decoder[T]", data: bytes | msgspec.Raw) -> T | None:
        try:
            return decoder.decode(data)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            self._counters["invalid_messages"] += 1
            return None

    def _get_view(self, node_id: NodeId | None) -> RecipientView:
        record = self._table.records.get(node_id) if node_id else None
        return record.precedence if record else None

    def _handle_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if old and new is None:
            self.round_trips.pop(old.node_id, None)
            self.distance_samples.pop(old.node_id, None)

"""SWIM's failure detector: a direct ping, then indirect pings through relays, with Lifeguard's nacks."""

import bisect
from collections.abc import Callable
from dataclasses import dataclass

from stagewire.membership.awareness import Awareness, ReplyTimer
from stagewire.membership.channel import AckCallback, Channel
from stagewire.membership.contacts import RecentContacts
from stagewire.membership.messages import Ack, IndirectAck, Nack, PingRequest
from stagewire.membership.probe_order import compute_target_index
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.membership.settings import MembershipSettings
from stagewire.membership.table import MemberTable
from stagewire.membership.timeouts import compute_indirect_timeout, compute_probe_timeout
from stagewire.transport.interface import Address, Environment, NodeId


@dataclass(slots=True)
class _Probe:
    target: MemberRecord
    sequence: int
    timer: ReplyTimer
    is_nack_missing: bool = False


class Prober:
    def __init__(
        self,
        environment: Environment,
        settings: MembershipSettings,
        table: MemberTable,
        channel: Channel,
        contacts: RecentContacts,
        awareness: Awareness,
        *,
        on_ack: AckCallback,
        on_failure: Callable[[MemberRecord], None],
    ) -> None:
        self._environment = environment
        self._settings = settings
        self._table = table
        self._channel = channel
        self._contacts = contacts
        self._awareness = awareness
        self._on_ack = on_ack
        self._on_failure = on_failure
        self._probes: dict[NodeId, _Probe] = {}
        self._period_target_ids: set[NodeId] = set()
        table.subscribe(self._confirm_suspicion)

    def start_period(self) -> None:
        self._period_target_ids.clear()
        live_ids = self._table.live_ids
        if len(live_ids) < 2:
            return
        period_index = int(self._environment.clock.get_unix_time() / self._settings.probe_interval_s)
        local_index = self._get_index(self._environment.node_id)
        target_id = live_ids[compute_target_index(local_index, len(live_ids), period_index)]
        self.probe_member(self._table.records[target_id])

    def probe_member(self, target: MemberRecord) -> None:
        """Start a probe, unless one for `target` is in progress or has started in this period."""
        node_id = target.node_id
        if node_id in self._probes or node_id in self._period_target_ids:
            return
        self._period_target_ids.add(node_id)
        sequence = self._channel.send_ping(target.address, node_id, self._on_ack)
        timer = ReplyTimer(self._awareness, self._get_timeout(node_id), lambda: self._probe_indirectly(node_id))
        self._probes[node_id] = _Probe(target, sequence, timer)

    def complete_probe(self, node_id: NodeId) -> None:
        """Any datagram from the target counts as its ack."""
        if probe := self._probes.pop(node_id, None):
            probe.timer.cancel()
            self._awareness.adjust_multiplier(-1)

    def handle_relay_reply(self, reply: IndirectAck | Nack) -> None:
        probe = self._probes.get(reply.target_id)
        if probe and probe.sequence == reply.sequence:
            probe.is_nack_missing = False
            if isinstance(reply, IndirectAck):
                self.complete_probe(reply.target_id)

    def handle_ping_request(self, sender_id: NodeId, sender_address: Address, request: PingRequest) -> None:
        def send_reply(reply_type: type[IndirectAck | Nack]) -> None:
            self._channel.send_message(sender_address, sender_id, reply_type(request.sequence, request.target_id))

        def forward_ack(_target_id: NodeId, _ack: Ack) -> None:
            nack_timer.cancel()
            send_reply(IndirectAck)

        nack_timer = self._environment.clock.call_later(request.nack_timeout_s, send_reply, Nack)
        self._channel.send_ping(request.target_address, request.target_id, forward_ack)

    def stop(self) -> None:
        for probe in self._probes.values():
            probe.timer.cancel()

    def _confirm_suspicion(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        """The members that follow a new suspect in id order probe it at once, so that confirmations arrive early."""
        if new and new.status is MemberStatus.SUSPECT:
            live_ids = self._table.live_ids
            distance = self._get_index(self._environment.node_id) - self._get_index(new.node_id)
            if distance % len(live_ids) <= 2 * self._settings.expected_confirmation_count:
                self.probe_member(new)

    def _get_index(self, node_id: NodeId) -> int:
        return bisect.bisect_left(self._table.live_ids, node_id)

    def _get_timeout(self, node_id: NodeId) -> float:
        estimate = self._channel.round_trips.get(node_id)
        return compute_probe_timeout(self._settings, estimate, self._awareness.local_health_multiplier)

    def _probe_indirectly(self, node_id: NodeId) -> None:
        probe = self._probes[node_id]
        relay_count = self._settings.indirect_probe_count
        relays = [peer for peer in self._contacts.select_peers(relay_count + 1) if peer.node_id != node_id]
        del relays[relay_count:]
        relay_timeout_s = max((self._get_timeout(relay.node_id) for relay in relays), default=0.0)
        timeout_s = compute_indirect_timeout(self._settings, self._get_timeout(node_id), relay_timeout_s)
        self._channel.send_ping(probe.target.address, node_id)
        request = PingRequest(probe.sequence, node_id, probe.target.address, timeout_s / 2)
        for relay in relays:
            self._channel.send_message(relay.address, relay.node_id, request)
        probe.is_nack_missing = bool(relays)
        probe.timer = ReplyTimer(self._awareness, timeout_s, lambda: self._fail_probe(node_id))

    def _fail_probe(self, node_id: NodeId) -> None:
        probe = self._probes.pop(node_id)
        if probe.is_nack_missing:
            self._awareness.adjust_multiplier(1)
        self._on_failure(probe.target)

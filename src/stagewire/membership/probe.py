"""SWIM's failure detector: a direct ping, then indirect pings through relays, with Lifeguard's nacks.

The indirect phase also checks the target's TCP port, which its kernel answers however busy the process is. An open
port gives the process `min_indirect_timeout_s` or more to answer. Otherwise the probe waits for the network only.
"""

import bisect
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from stagewire.membership.awareness import Awareness, ReplyTimer
from stagewire.membership.channel import AckCallback, Channel
from stagewire.membership.contacts import RecentContacts
from stagewire.membership.messages import Ack, IndirectAck, Nack, PingRequest
from stagewire.membership.probe_order import compute_target_index
from stagewire.membership.records import MemberRecord
from stagewire.membership.settings import MembershipSettings
from stagewire.membership.table import MemberTable
from stagewire.membership.timeouts import compute_indirect_timeouts, compute_probe_timeout
from stagewire.transport.interface import Address, Environment, NodeId, Timer


@dataclass(slots=True)
class _Probe:
    target: MemberRecord
    sequence: int
    timer: ReplyTimer
    is_periodic: bool
    port_check: Timer | None = None
    is_indirect: bool = False
    is_port_open: bool = False
    is_nack_missing: bool = False
    success_callbacks: list[Callable[[], None]] = field(default_factory=list)

    def cancel_timers(self) -> None:
        self.timer.cancel()
        if self.port_check:
            self.port_check.cancel()


class Prober:
    """`on_ack` gets the acks of periodic probes. `on_failure` gets the target, and whether its port was not open."""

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
        on_failure: Callable[[MemberRecord, bool], None],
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
        self._next_probe_times: dict[NodeId, float] = {}

    def start_period(self) -> None:
        now, live_ids = self._environment.clock.now(), self._table.live_ids
        self._next_probe_times = {node_id: time for node_id, time in self._next_probe_times.items() if time > now}
        if len(live_ids) < 2:
            return
        period_index = int(self._environment.clock.get_unix_time() / self._settings.probe_interval_s)
        local_index = bisect.bisect_left(live_ids, self._environment.node_id)
        target_id = live_ids[compute_target_index(local_index, len(live_ids), period_index)]
        if target_id not in self._probes:
            self._start_probe(self._table.records[target_id], is_periodic=True)

    def probe_member(self, target: MemberRecord, on_success: Callable[[], None] | None = None) -> None:
        """Start a probe, unless one is in progress. Without `on_success`, repeated calls are rate-limited."""
        probe = self._probes.get(target.node_id)
        if probe is None and (on_success or self._take_probe_slot(target.node_id)):
            probe = self._start_probe(target)
        if probe and on_success:
            probe.success_callbacks.append(on_success)

    def probe_during_failure(self, target: MemberRecord) -> None:
        """Start a probe whose direct phase waits for one round trip only, because `target` has probably failed too."""
        if target.node_id not in self._probes and self._take_probe_slot(target.node_id):
            bound_s = self._channel.get_round_trip_bound_s(target.node_id)
            timeout_s = max(bound_s, self._settings.min_short_probe_timeout_s) * self._awareness.local_health_multiplier
            self._start_probe(target, max_timeout_s=timeout_s)

    def probe_after_close(self, target: MemberRecord, *, is_refused: bool) -> None:
        """Start a probe that skips the rest of its direct phase once the port of `target` has refused a connection."""
        self.probe_member(target)
        probe = self._probes.get(target.node_id)
        if probe is None or not self._settings.checks_ports:
            return
        if is_refused:
            self._start_indirect_phase(probe)
        elif probe.port_check is None:
            self._check_port(probe)

    def probe_indirectly(self, target: MemberRecord) -> None:
        """Run the indirect phase now, because the direct path is already known to fail."""
        if target.node_id not in self._probes:
            self._start_probe(target)
        self._start_indirect_phase(self._probes[target.node_id])

    def complete_probe(self, node_id: NodeId) -> None:
        """Any datagram from the target counts as its ack."""
        if probe := self._probes.pop(node_id, None):
            probe.cancel_timers()
            self._awareness.adjust_multiplier(-1)
            for callback in probe.success_callbacks:
                callback()

    def handle_relay_reply(self, reply: IndirectAck | Nack) -> None:
        probe = self._probes.get(reply.target_id)
        if probe and probe.sequence == reply.sequence:
            probe.is_nack_missing = False
            if isinstance(reply, IndirectAck):
                self._ping_on_link(probe)  # Other datagrams have no indirect route.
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
            probe.cancel_timers()

    def _take_probe_slot(self, node_id: NodeId) -> bool:
        now = self._environment.clock.now()
        if now < self._next_probe_times.get(node_id, now):
            return False
        self._next_probe_times[node_id] = now + self._settings.min_probe_timeout_s
        return True

    def _start_probe(
        self, target: MemberRecord, *, is_periodic: bool = False, max_timeout_s: float = math.inf
    ) -> _Probe:
        node_id, on_ack = target.node_id, self._on_ack if is_periodic else None
        sequence = self._channel.send_ping(target.address, node_id, on_ack, is_periodic=is_periodic)
        bound_s = self._channel.get_round_trip_bound_s(node_id)
        timeout_s = compute_probe_timeout(self._settings, bound_s, self._awareness.local_health_multiplier)
        timer = ReplyTimer(self._awareness, min(timeout_s, max_timeout_s), lambda: self._start_indirect_phase(probe))
        probe = self._probes[node_id] = _Probe(target, sequence, timer, is_periodic)
        return probe

    def _check_port(self, probe: _Probe) -> None:
        def handle_result(is_open: bool) -> None:
            probe.is_port_open = is_open
            if not is_open:
                self._start_indirect_phase(probe)

        probe.is_port_open = False
        probe.port_check = self._channel.router.check_port(probe.target, handle_result)

    def _start_indirect_phase(self, probe: _Probe) -> None:
        if probe.is_indirect:
            return
        probe.is_indirect = True
        probe.cancel_timers()
        channel, target, relay_count = self._channel, probe.target, self._settings.indirect_probe_count
        relays = [peer for peer in self._contacts.select_peers(relay_count + 1) if peer.node_id != target.node_id]
        del relays[relay_count:]
        network_timeout_s, process_timeout_s = compute_indirect_timeouts(
            self._settings,
            channel.get_round_trip_bound_s(target.node_id),
            max((channel.get_round_trip_bound_s(relay.node_id) for relay in relays), default=0.0),
            self._awareness.local_health_multiplier,
        )
        if not self._ping_on_link(probe):
            channel.send_ping(target.address, target.node_id)
        request = PingRequest(probe.sequence, target.node_id, target.address, network_timeout_s / 2)
        for relay in relays:
            channel.send_message(relay.address, relay.node_id, request)
        probe.is_nack_missing = bool(relays)
        if self._settings.checks_ports:
            self._check_port(probe)
        callback = partial(self._handle_network_timeout, probe, process_timeout_s - network_timeout_s)
        probe.timer = ReplyTimer(self._awareness, network_timeout_s, callback)

    def _ping_on_link(self, probe: _Probe) -> bool:
        """A filter may drop only UDP. Return whether a ping was sent. The probe's timeouts do not wait for the link."""
        target, on_ack = probe.target, self._on_ack if probe.is_periodic else None
        if is_started := self._channel.router.start_fallback(target.node_id, probe.is_port_open):
            self._channel.send_ping(target.address, target.node_id, on_ack, is_periodic=probe.is_periodic)
        return is_started

    def _handle_network_timeout(self, probe: _Probe, remaining_s: float) -> None:
        if probe.is_port_open or not self._settings.checks_ports:
            self._ping_on_link(probe)
            probe.timer = ReplyTimer(self._awareness, remaining_s, partial(self._fail_probe, probe, False))
        else:
            self._fail_probe(probe, True)

    def _fail_probe(self, probe: _Probe, is_unreachable: bool) -> None:
        del self._probes[probe.target.node_id]
        probe.cancel_timers()
        if probe.is_nack_missing:
            self._awareness.adjust_multiplier(1)
        self._on_failure(probe.target, is_unreachable)

"""The suspicion timers: shortened by confirmations, stretched by self-doubt, and verified before they expire.

The timeout of several seconds is for a process that may only be slow. If the reporters agree that the suspect's TCP
port is closed or unreachable, each node verifies that for itself, which takes one or two probe timeouts.
"""

from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from stagewire.membership.awareness import Awareness, ReplyTimer
from stagewire.membership.channel import Channel
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.membership.settings import MembershipSettings
from stagewire.membership.table import MemberTable
from stagewire.membership.timeouts import compute_doubt_multiplier, compute_probe_timeout, compute_suspicion_timeout
from stagewire.transport.interface import Environment, NodeId, Timer

# Confirmations and self-doubt change while a suspicion runs, so its timeout is computed again at this interval.
_REEVALUATION_INTERVAL_S = 0.5
_TIMER_RESOLUTION_S = 0.002


@dataclass(slots=True)
class _Suspicion:
    record: MemberRecord
    start_time: float
    timer: Timer
    is_inherited: bool
    reporter_ids: tuple[NodeId, ...] = ()
    sent_ping_count: int = 0
    is_confirmed: bool = False
    is_unreachable: bool | None = None  # None without a report. False once any node has found the port open.
    is_refused: bool = False  # By this node's own port check.
    port_timers: list[Timer] = field(default_factory=list)  # The port checks of this node, and their timeouts.

    def cancel_port_timers(self) -> None:
        for timer in self.port_timers:
            timer.cancel()

    def cancel_timers(self) -> None:
        self.timer.cancel()
        self.cancel_port_timers()


class SuspicionTimers:
    """Runs one timer for each record in the table whose status is SUSPECT."""

    def __init__(
        self,
        environment: Environment,
        settings: MembershipSettings,
        table: MemberTable,
        channel: Channel,
        awareness: Awareness,
        on_timeout: Callable[[MemberRecord], None],
    ) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._settings = settings
        self._table = table
        self._channel = channel
        self._awareness = awareness
        self._on_timeout = on_timeout
        self._suspicions: dict[NodeId, _Suspicion] = {}
        table.subscribe(self._handle_change)

    def __len__(self) -> int:
        return len(self._suspicions)

    def get_age_s(self, node_id: NodeId) -> float:
        suspicion = self._suspicions.get(node_id)
        return self._clock.now() - suspicion.start_time if suspicion else 0.0

    def is_inherited(self, node_id: NodeId) -> bool:
        """Return whether the member was already a suspect when this node first heard of it."""
        suspicion = self._suspicions.get(node_id)
        return suspicion is not None and suspicion.is_inherited

    def is_unreachable(self, node_id: NodeId) -> bool:
        suspicion = self._suspicions.get(node_id)
        return suspicion is not None and bool(suspicion.is_unreachable)

    def count_unreachable(self) -> int:
        return sum(bool(suspicion.is_unreachable) for suspicion in self._suspicions.values())

    def needs_local_report(self, node_id: NodeId) -> bool:
        """Return whether the failure of this node's probe would be a confirmation that the suspicion still lacks."""
        reporter_ids = self.get_reporter_ids(node_id)
        is_complete = len(reporter_ids) > self._settings.expected_confirmation_count
        return not is_complete and self._environment.node_id not in reporter_ids

    def get_reporter_ids(self, node_id: NodeId) -> tuple[NodeId, ...]:
        suspicion = self._suspicions.get(node_id)
        return suspicion.reporter_ids if suspicion else ()

    def add_reporters(self, node_id: NodeId, reporter_ids: Collection[NodeId], is_unreachable: bool) -> bool:
        """Return whether a reporter was added. Those beyond the expected confirmations are not stored."""
        suspicion = self._suspicions.get(node_id)
        if suspicion is None:
            return False
        if reporter_ids and not is_unreachable:
            self._record_port_state(suspicion, is_open=True)
        elif is_unreachable and suspicion.is_unreachable is None:
            suspicion.is_unreachable = True
        known_ids = suspicion.reporter_ids
        merged_ids = tuple(dict.fromkeys((*known_ids, *reporter_ids)))
        suspicion.reporter_ids = merged_ids[: self._settings.expected_confirmation_count + 1]
        self._start_port_verification(suspicion)
        return suspicion.reporter_ids != known_ids

    def mark_confirmed(self, node_id: NodeId) -> None:
        """Use the minimum timeout. A peer has declared the member dead, so no further report will arrive."""
        if suspicion := self._suspicions.get(node_id):
            suspicion.is_confirmed = True
            self._start_port_verification(suspicion)

    def list_suspects(self, start_time: float) -> list[MemberRecord]:
        """Return the members whose suspicion began at or after `start_time`."""
        return [suspicion.record for suspicion in self._suspicions.values() if suspicion.start_time >= start_time]

    def stop(self) -> None:
        for suspicion in self._suspicions.values():
            suspicion.cancel_timers()

    def _handle_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if old and (suspicion := self._suspicions.pop(old.node_id, None)):
            suspicion.cancel_timers()
        if new and new.status is MemberStatus.SUSPECT:
            delay_s = min(
                self._get_verification_delay(self._settings.min_suspicion_timeout_s), _REEVALUATION_INTERVAL_S
            )
            timer = self._clock.call_later(delay_s, self._check_timeout, new.node_id)
            self._suspicions[new.node_id] = _Suspicion(new, self._clock.now(), timer, is_inherited=old is None)

    def _get_verification_delay(self, remaining_s: float) -> float:
        return max(0.0, remaining_s - self._settings.verification_ping_count * self._settings.verification_interval_s)

    def _count_confirmations(self, suspicion: _Suspicion) -> int:
        if suspicion.is_confirmed:
            return self._settings.expected_confirmation_count
        return max(0, len(suspicion.reporter_ids) - 1)

    def _count_alive_peers(self) -> int:
        return len(self._table.live_ids) - 1 - len(self)

    def _get_doubt_multiplier(self) -> int:
        health_multiplier, peer_count = self._awareness.local_health_multiplier, len(self._table.live_ids) - 1
        return compute_doubt_multiplier(self._settings, health_multiplier, len(self), peer_count)

    def _check_timeout(self, node_id: NodeId) -> None:
        suspicion = self._suspicions[node_id]
        self._start_port_verification(suspicion)
        timeout_s = compute_suspicion_timeout(
            self._settings,
            self._count_confirmations(suspicion),
            self._count_alive_peers(),
            self._get_doubt_multiplier(),
            suspicion.record.stall_s,
        )
        delay_s = self._get_verification_delay(timeout_s - self.get_age_s(node_id))
        if delay_s > _TIMER_RESOLUTION_S:
            delay_s = min(delay_s, _REEVALUATION_INTERVAL_S)
            suspicion.timer = self._clock.call_later(delay_s, self._check_timeout, node_id)
        else:
            self._verify_suspicion(suspicion)

    def _verify_suspicion(self, suspicion: _Suspicion) -> None:
        """A live suspect answers a ping with its refutation, so a lost update cannot cause a false death."""
        if suspicion.sent_ping_count >= self._settings.verification_ping_count:
            self._on_timeout(suspicion.record)
            return
        suspicion.sent_ping_count += 1
        self._channel.send_ping(suspicion.record.address, suspicion.record.node_id)
        interval_s = self._settings.verification_interval_s
        suspicion.timer = ReplyTimer(self._awareness, interval_s, lambda: self._verify_suspicion(suspicion))

    def _start_port_verification(self, suspicion: _Suspicion) -> None:
        """At least one confirmation is required, because an isolated node finds every port unreachable."""
        required_count = max(1, min(self._settings.expected_confirmation_count, self._count_alive_peers()))
        is_confirmed = self._count_confirmations(suspicion) >= required_count
        if suspicion.is_unreachable and is_confirmed and not suspicion.port_timers:
            self._verify_port(suspicion, self._settings.verification_ping_count)

    def _verify_port(self, suspicion: _Suspicion, remaining_count: int) -> None:
        """Silence may be packet loss, so it is verified `remaining_count` times. A refusal is verified once.

        Other nodes have confirmed the report, so neither many suspects nor silent relays cast doubt on it.
        """
        record = suspicion.record
        if remaining_count == 0 or suspicion.is_refused:
            self._on_timeout(record)
            return
        self._channel.send_ping(record.address, record.node_id)
        bound_s = self._channel.get_round_trip_bound_s(record.node_id)
        multiplier = self._awareness.local_health_multiplier if self._awareness.has_stalled else 1
        timeout_s = compute_probe_timeout(self._settings, bound_s, multiplier)
        suspicion.port_timers += (
            self._channel.router.check_port(record, lambda is_open: self._record_port_state(suspicion, is_open)),
            ReplyTimer(self._awareness, timeout_s, lambda: self._verify_port(suspicion, remaining_count - 1)),
        )

    def _record_port_state(self, suspicion: _Suspicion, is_open: bool) -> None:
        suspicion.is_refused = not is_open
        if is_open:
            suspicion.is_unreachable = False
            suspicion.cancel_port_timers()

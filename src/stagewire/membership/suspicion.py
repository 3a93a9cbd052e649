"""The suspicion timers: shortened by confirmations, stretched by self-doubt, and verified before they expire."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

from stagewire.membership.awareness import Awareness, ReplyTimer
from stagewire.membership.channel import Channel
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.membership.settings import MembershipSettings
from stagewire.membership.table import MemberTable
from stagewire.membership.timeouts import compute_doubt_multiplier, compute_suspicion_timeout
from stagewire.transport.interface import NodeId, Timer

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


class SuspicionTimers:
    """Runs one timer for each record in the table whose status is SUSPECT."""

    def __init__(
        self,
        settings: MembershipSettings,
        table: MemberTable,
        channel: Channel,
        awareness: Awareness,
        on_timeout: Callable[[MemberRecord], None],
    ) -> None:
        self._clock = awareness.clock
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

    def get_reporter_ids(self, node_id: NodeId) -> tuple[NodeId, ...]:
        suspicion = self._suspicions.get(node_id)
        return suspicion.reporter_ids if suspicion else ()

    def add_reporters(self, node_id: NodeId, reporter_ids: Iterable[NodeId]) -> bool:
        """Return whether a reporter was added. Those beyond the expected confirmations are ignored."""
        suspicion = self._suspicions.get(node_id)
        if suspicion is None:
            return False
        known_ids = suspicion.reporter_ids
        merged_ids = tuple(dict.fromkeys((*known_ids, *reporter_ids)))
        suspicion.reporter_ids = merged_ids[: self._settings.expected_confirmation_count + 1]
        return suspicion.reporter_ids != known_ids

    def mark_confirmed(self, node_id: NodeId) -> None:
        """Use the minimum timeout. A peer has declared the member dead, so no further report will arrive."""
        if suspicion := self._suspicions.get(node_id):
            suspicion.is_confirmed = True

    def list_suspects(self, start_time: float) -> list[MemberRecord]:
        """Return the members whose suspicion began at or after `start_time`."""
        return [suspicion.record for suspicion in self._suspicions.values() if suspicion.start_time >= start_time]

    def stop(self) -> None:
        for suspicion in self._suspicions.values():
            suspicion.timer.cancel()

    def _handle_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if old and (suspicion := self._suspicions.pop(old.node_id, None)):
            suspicion.timer.cancel()
        if new and new.status is MemberStatus.SUSPECT:
            delay_s = self._get_verification_delay(self._settings.min_suspicion_timeout_s)
            timer = self._clock.call_later(delay_s, self._check_timeout, new.node_id)
            self._suspicions[new.node_id] = _Suspicion(new, self._clock.now(), timer, is_inherited=old is None)

    def _get_verification_delay(self, remaining_s: float) -> float:
        return max(0.0, remaining_s - self._settings.verification_ping_count * self._settings.verification_interval_s)

    def _check_timeout(self, node_id: NodeId) -> None:
        suspicion = self._suspicions[node_id]
        peer_count = len(self._table.live_ids) - 1
        health_multiplier = self._awareness.local_health_multiplier
        multiplier = compute_doubt_multiplier(self._settings, health_multiplier, len(self), peer_count)
        confirmation_count = max(0, len(suspicion.reporter_ids) - 1)
        if suspicion.is_confirmed:
            confirmation_count = self._settings.expected_confirmation_count
        timeout_s = compute_suspicion_timeout(self._settings, confirmation_count, peer_count - len(self), multiplier)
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

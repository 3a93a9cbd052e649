"""An entry node's view of one pipeline: its measured costs, its load, and how long it has shown no progress."""

import asyncio
import math
from dataclasses import dataclass, field
from typing import NamedTuple

from stagewire.actor import ActorAddress
from stagewire.entry.scheduler.head_link import HeadLink
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S
from stagewire.pipeline.messages import Location, PipelineStatus, Prefill, WiringAnnouncement

SILENCE_FACTOR = 2  # A pipeline is silent after this multiple of the longest silence that it has recently ended.
PEAK_HALF_LIFE_S = 10.0
RATE_AVERAGING_TIME_S = 2.5


class UnreportedAttempt(NamedTuple):
    """The load of an attempt that the pipeline's latest status does not include."""

    number: int
    prefill: Prefill
    block_count: int


@dataclass(slots=True, eq=False)
class PipelineView:
    head: ActorAddress
    status: PipelineStatus  # With the load of `unreported`.
    wiring: WiringAnnouncement
    received_at: float  # Of `status`.
    progress_at: float  # Of the last token, finished micro-batch or heartbeat with nothing overdue.
    location: Location = ()
    link: HeadLink = field(default_factory=HeadLink)
    is_late: bool = False  # It has been silent for longer than `get_silence_timeout` allows.
    attempt_ids: dict[str, None] = field(default_factory=dict)  # Of this entry node.
    unreported: list[UnreportedAttempt] = field(default_factory=list)
    attempts_since: float = 0.0  # When `attempt_ids` last became non-empty.
    ready_since: float = -math.inf
    absent_s: float = 0.0  # With neither a status nor a member record. Counted in timer intervals.
    standby_counter: int = 0
    stream_limit: int | None = None  # As admission computed it for the current costs.
    backlog_count: int = 0  # The positions of `status.prefills`.
    status_received: asyncio.Event = field(default_factory=asyncio.Event)
    _prefill_rate: float = 0.0  # In finished positions per second, at `received_at`.
    _peak_silence_s: float = 0.0  # Between two signs of progress, while this entry node had attempts here.
    _peak_at: float = 0.0
    _token_times: dict[int, float] = field(default_factory=dict)  # By stream count, for the current status.

    @property
    def is_ready(self) -> bool:
        return self.status.is_ready and self.wiring.epoch == self.status.epoch

    @property
    def sequence_count(self) -> int:
        return self.status.other_sequence_count + len(self.attempt_ids)

    @property
    def token_time_s(self) -> float:
        return self.predict_token_time(self.sequence_count)

    @property
    def next_token_time_s(self) -> float:
        """With one more stream."""
        return self.predict_token_time(self.sequence_count + 1)

    @property
    def position_time_s(self) -> float:
        return self.status.cost.estimate_position_time(self.sequence_count)

    @property
    def heartbeat_time_s(self) -> float:
        """The longest expected time between two heartbeats' statuses."""
        return self.status.interval_s + self.status.ring_time_s

    def predict_token_time(self, stream_count: int) -> float:
        if (time_s := self._token_times.get(stream_count)) is None:
            time_s = self._token_times[stream_count] = self.status.cost.plan_decode(stream_count)[1]
        return time_s

    def find_prefill(self, attempt_id: str) -> Prefill | None:
        return next((prefill for prefill in self.status.prefills if prefill.attempt_id == attempt_id), None)

    def can_serve(self, fingerprint: str) -> bool:
        return self.is_ready and self.wiring.fingerprint == fingerprint

    def accepts(self, fingerprint: str, sampling_fields: frozenset[str]) -> bool:
        is_compatible = self.can_serve(fingerprint) and sampling_fields <= self.wiring.sampling_fields
        return is_compatible and not self.status.is_draining

    def get_prefill_rate(self, now: float) -> float:
        return self._prefill_rate * math.exp((self.received_at - now) / RATE_AVERAGING_TIME_S)

    def get_silence_timeout(self, now: float) -> float:
        """Return how long after `progress_at` the pipeline counts as silent (S6).

        Stage 0 reports finished micro-batches only to entry nodes that have attempts on it. Others hear heartbeats.
        """
        peak_s = self._get_peak_silence(now)
        timeout_s = max(NOTICEABLE_DELAY_S, SILENCE_FACTOR * peak_s) + self.status.ring_time_s
        if self.attempt_ids and self.attempts_since <= self.progress_at:
            return timeout_s
        return timeout_s + self.heartbeat_time_s

    def record_progress(self, now: float) -> None:
        silence_s = now - self.progress_at
        if self.attempt_ids and self.attempts_since <= self.progress_at and silence_s > self._get_peak_silence(now):
            # One long pause only doubles the timeout.
            self._peak_silence_s, self._peak_at = min(silence_s, self.get_silence_timeout(now)), now
        self.progress_at, self.is_late = now, False

    def record_status(self, status: PipelineStatus, now: float) -> None:
        is_new = not self.status.is_ready or status.epoch != self.status.epoch
        finished_count = self._count_finished_positions(status, now)
        self._prefill_rate = self.get_prefill_rate(now) + finished_count / RATE_AVERAGING_TIME_S
        self.status, self.received_at = status, now
        self.backlog_count = sum(prefill.position_count for prefill in status.prefills)
        self.status_received.set()
        if status.is_advancing or is_new:  # Only a heartbeat brings new costs.
            self._token_times.clear()
            self.stream_limit = None
        unreported, self.unreported = self.unreported, []
        for attempt in unreported:
            if attempt.number > status.attempt_number and not is_new:
                self.record_attempt(attempt)
        if is_new:
            self.progress_at, self.is_late, self._peak_silence_s, self._peak_at = now, False, 0.0, now
            self.ready_since = now
        elif status.is_advancing:
            self.record_progress(now)

    def record_attempt(self, attempt: UnreportedAttempt) -> None:
        self.unreported.append(attempt)
        self.status.prefills.append(attempt.prefill)
        self.status.free_block_count -= attempt.block_count
        self.backlog_count += attempt.prefill.position_count

    def record_wiring(self, wiring: WiringAnnouncement) -> None:
        self.wiring, self.location = wiring, tuple(member.node_id for member in wiring.members)

    def _count_finished_positions(self, status: PipelineStatus, now: float) -> float:
        """An input that `status` no longer lists may have been cancelled, so those count at a cautious rate only."""
        counts = {prefill.attempt_id: prefill.position_count for prefill in status.prefills}
        advanced_count = ended_count = 0
        for prefill in self.status.prefills:
            if prefill.attempt_id not in counts:
                ended_count += prefill.position_count
            elif prefill.is_opened:
                advanced_count += prefill.position_count - counts[prefill.attempt_id]
        return advanced_count + min(ended_count, status.cost.get_assumed_rate() * (now - self.received_at))

    def _get_peak_silence(self, now: float) -> float:
        """Until a micro-batch or a heartbeat can have gone round the ring, silence proves nothing."""
        decay: float = 0.5 ** ((now - self._peak_at) / PEAK_HALF_LIFE_S)
        cost = self.status.cost
        batch_interval_s = self.token_time_s / max(1, min(self.sequence_count, cost.stage_count))
        has_prefills_only = len(self.status.prefills) >= self.sequence_count
        expected_s = self.status.interval_s if has_prefills_only else min(batch_interval_s, self.status.interval_s)
        return max(self._peak_silence_s * decay, expected_s)

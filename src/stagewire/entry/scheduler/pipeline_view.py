"""An entry node's view of one pipeline: its measured costs, its load, and how long it has shown no progress."""

import asyncio
import bisect
import contextlib
import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from stagewire.actor import ActorAddress
from stagewire.config import EntryConfig
from stagewire.entry.scheduler import settings
from stagewire.entry.scheduler.head_link import HeadLink
from stagewire.entry.scheduler.view_index import ViewIndex
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S, READING_TOKEN_TIME_S, PipelineCost
from stagewire.pipeline.messages import (
    MAX_RUNNING_ATTEMPTS,
    Location,
    PipelineStatus,
    Prefill,
    RunningPrefix,
    WiringAnnouncement,
)
from stagewire.pipeline.priority import Priority


class UnreportedAttempt(NamedTuple):
    """The load of an attempt that the pipeline's latest status does not include."""

    number: int
    prefill: Prefill
    block_count: int
    running_prefix: RunningPrefix | None = None


@dataclass(slots=True, eq=False)
class PipelineView:
    head: ActorAddress
    status: PipelineStatus  # With the load of `unreported`.
    wiring: WiringAnnouncement
    received_at: float  # Of `status`.
    progress_at: float  # Of the last token, finished micro-batch or heartbeat with nothing overdue.
    standby_rotation: Iterator[int] = field(default_factory=itertools.count)
    index: ViewIndex["PipelineView"] = field(default_factory=ViewIndex)
    location: Location = ()
    link: HeadLink = field(default_factory=HeadLink)
    is_unresponsive: bool = False  # It has been silent for longer than `get_silence_timeout` allows.
    attempt_ids: dict[str, Priority] = field(default_factory=dict)  # Of this entry node, with their classes.
    unreported: list[UnreportedAttempt] = field(default_factory=list)
    attempts_since: float = 0.0  # When `attempt_ids` last became non-empty.
    ready_since: float = -math.inf
    absent_s: float = 0.0  # With neither a status nor a member record. Counted in timer intervals.
    backlog_count: int = 0  # The positions of `status.prefills`.
    status_received: asyncio.Event = field(default_factory=asyncio.Event)
    _requested_at: float = -math.inf  # Of the last `RequestStatus`.
    _late_s: float = 0.0  # `index.late_s` at the last check for silence.
    _peak_silence_s: float = 0.0  # Between two signs of progress, while this entry node had attempts here.
    _peak_at: float = 0.0
    _stream_limit: int = 1
    _has_new_cost: bool = True  # Since `_stream_limit` was computed.
    _predicted_cost: PipelineCost = field(default_factory=PipelineCost)  # When `_token_times` was last cleared.
    _token_times: dict[int, float] = field(default_factory=dict)  # By stream count.

    @property
    def is_ready(self) -> bool:
        return self.status.is_ready and self.wiring.epoch == self.status.epoch

    @property
    def is_responsive(self) -> bool:
        return self.is_ready and not self.is_unresponsive

    @property
    def is_subscribed(self) -> bool:
        """Whether this node hears from the pipeline as often as from any. Otherwise its load may be outdated."""
        return bool(self.attempt_ids) or self.status.intervals.other_s <= self.status.intervals.subscribed_s

    @property
    def status_interval_s(self) -> float:
        return self.status.intervals.subscribed_s if self.attempt_ids else self.status.intervals.other_s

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
        return self.status.interval_s + self.status.ring_time_s + self.status_interval_s

    def count_sequences(self, min_priority: Priority) -> int:
        """Return the attempts that do not yield to one of class `min_priority`."""
        own_count = sum(priority >= min_priority for priority in self.attempt_ids.values())
        return self.status.count_other_sequences(min_priority) + own_count

    def predict_token_time(self, stream_count: int) -> float:
        if (time_s := self._token_times.get(stream_count)) is None:
            time_s = self._token_times[stream_count] = self.status.cost.plan_decode(stream_count)[1]
        return time_s

    def accepts(self, sampling_fields: frozenset[str]) -> bool:
        return self.is_ready and sampling_fields <= self.wiring.sampling_fields and not self.status.is_draining

    def can_copy_to(self, other: "PipelineView") -> bool:
        return not any(node_id in other.location for node_id in self.status.unreachable_standby_ids)

    def get_stream_limit(self, config: EntryConfig) -> int:
        """Return the number of streams at which the token time reaches the longest acceptable one."""
        if self._has_new_cost:
            cost, counts = self.status.cost, range(1, MAX_RUNNING_ATTEMPTS + 1)
            default_s = max(
                READING_TOKEN_TIME_S, settings.MAX_SLOWDOWN * (cost.stage_count * cost.predict_occupancy(1))
            )
            max_s = max(config.token_interval_target_s or default_s, cost.predict_round_trip())
            limit, self._has_new_cost = config.max_streams_per_pipeline or self._stream_limit, False
            if not (
                config.max_streams_per_pipeline
                or self.predict_token_time(limit) <= max_s < self.predict_token_time(limit + 1)
            ):
                limit = bisect.bisect_right(counts, max_s, key=self.predict_token_time)
            self._stream_limit = max(1, limit)
        return self._stream_limit

    def get_silence_timeout(self, now: float) -> float:
        """Return how long after `progress_at` the pipeline counts as silent (S6).

        Stage 0 reports finished micro-batches only to entry nodes that have attempts on it. Others hear heartbeats.
        """
        peak_s = self._get_peak_silence(now)
        timeout_s = max(NOTICEABLE_DELAY_S, settings.SILENCE_FACTOR * peak_s) + self.status.ring_time_s
        if self.attempt_ids and self.attempts_since <= self.progress_at:
            return timeout_s + (self.heartbeat_time_s if self.status.intervals.subscribed_s else 0.0)
        unheard_s = (
            min(self.attempts_since - self.progress_at, self.status.intervals.other_s) if self.attempt_ids else 0
        )
        return timeout_s + self.heartbeat_time_s + unheard_s

    def record_progress(self, now: float) -> None:
        silence_s = now - self.progress_at - self.status.intervals.subscribed_s
        is_relevant = settings.SILENCE_FACTOR * silence_s > NOTICEABLE_DELAY_S and bool(self.attempt_ids)
        if is_relevant and self.attempts_since <= self.progress_at and silence_s > self._get_peak_silence(now):
            # One long pause only doubles the timeout.
            self._peak_silence_s, self._peak_at = min(silence_s, self.get_silence_timeout(now)), now
        self.progress_at = now
        self._set_unresponsive(False)

    def record_status(self, status: PipelineStatus, now: float) -> None:
        is_new = not self.status.is_ready or status.epoch != self.status.epoch
        finished_count = 0 if is_new else max(0, status.finished_count - self.status.finished_count)
        self.index.record_status(self, self.wiring.fingerprint, finished_count, now)
        old, self.status, self.received_at = self.status, status, now
        if (old.epoch, old.is_ready, old.is_draining) != (status.epoch, status.is_ready, status.is_draining) or (
            old.unreachable_standby_ids != status.unreachable_standby_ids
        ):
            self.index.record_state_change()
        self.backlog_count = sum(prefill.position_count for prefill in status.prefills)
        self.status_received.set()
        if is_new or not status.cost.has_similar_token_times(self._predicted_cost):
            self._predicted_cost = status.cost
            self._token_times.clear()
            self._has_new_cost = True
        unreported, self.unreported = self.unreported, []
        for attempt in unreported:
            if attempt.number > status.attempt_number and not is_new:
                self._add_load(attempt)
        self._index_load()
        if is_new:
            self.progress_at, self.ready_since, self._peak_silence_s, self._peak_at = now, now, 0.0, now
            self._late_s = self.index.late_s
            self._set_unresponsive(False)
        elif status.is_advancing:
            self.record_progress(now)
        elif now - status.progress_age_s > self.progress_at:
            self.progress_at = now - status.progress_age_s
            self._set_unresponsive(self.is_unresponsive and status.progress_age_s >= self.get_silence_timeout(now))

    def record_request(self, now: float) -> bool:
        """Return whether a `RequestStatus` may be sent: an answer to the previous one would be outdated by now."""
        if is_due := now - self._requested_at >= settings.CHECK_INTERVAL_S + self.status.intervals.subscribed_s / 2:
            self._requested_at = now
        return is_due

    async def wait_for_status(self) -> None:
        """Return after the next status, or sooner, so that the caller sees other changes too."""
        self.status_received.clear()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.status_received.wait(), settings.CHECK_INTERVAL_S / 2)

    def check_silence(self, now: float) -> float:
        """Return the time until its attempts may need hedges. Time in which this node heard nothing does not count."""
        late_s, self._late_s = self.index.late_s - self._late_s, self.index.late_s
        self.progress_at, self.received_at = min(now, self.progress_at + late_s), min(now, self.received_at + late_s)
        remaining_s = self.progress_at + self.get_silence_timeout(now) - now if self.is_ready else math.inf
        self._set_unresponsive(self.is_unresponsive or remaining_s <= 0)
        return remaining_s if self.attempt_ids and not self.is_unresponsive else math.inf

    def has_timed_out(self, now: float) -> bool:
        timeout_s = settings.STATUS_TIMEOUT_S + self.status.intervals.other_s
        return now - max(self.progress_at, self.received_at) > timeout_s

    def check_absence(self, is_member: bool, now: float) -> bool:
        """Return whether to forget it. Membership briefly lacks live members after a suspension of this node."""
        is_absent = not (is_member or self.attempt_ids) and self.has_timed_out(now)
        self.absent_s = self.absent_s + settings.CREDIT_INTERVAL_S if is_absent else 0.0
        return self.absent_s >= settings.RETIREMENT_TIME_S

    def set_unready(self) -> None:
        if self.status.is_ready:
            self.status.is_ready = False
            self.index.record_state_change()
            self._index_load()

    def add_attempt(self, attempt: UnreportedAttempt, now: float) -> None:
        self.attempts_since = self.attempts_since if self.attempt_ids else now
        self.attempt_ids[attempt.prefill.attempt_id] = attempt.prefill.priority
        self._add_load(attempt)
        self._index_load()

    def set_priority(self, attempt_id: str, priority: Priority) -> None:
        self.attempt_ids[attempt_id] = priority

    def remove_attempt(self, attempt_id: str) -> None:
        del self.attempt_ids[attempt_id]
        self._index_load()

    def record_wiring(self, wiring: WiringAnnouncement) -> None:
        self.wiring, self.location = wiring, tuple(member.node_id for member in wiring.members)
        self.index.record_state_change()

    def _set_unresponsive(self, is_unresponsive: bool) -> None:
        if is_unresponsive != self.is_unresponsive:
            self.is_unresponsive = is_unresponsive
            self.index.record_state_change()

    def _index_load(self) -> None:
        is_busy = self.status.is_ready and bool(self.status.prefills)
        self.index.record_load(self, is_used=bool(self.attempt_ids), is_busy=is_busy)

    def _add_load(self, attempt: UnreportedAttempt) -> None:
        self.unreported.append(attempt)
        self.status.prefills.append(attempt.prefill)
        self.status.free_block_count -= attempt.block_count
        self.status.running_prefixes += filter(None, [attempt.running_prefix])
        self.backlog_count += attempt.prefill.position_count

    def _get_peak_silence(self, now: float) -> float:
        """Until a micro-batch or a heartbeat can have gone round the ring, silence proves nothing."""
        decay: float = 0.5 ** ((now - self._peak_at) / settings.PEAK_HALF_LIFE_S)
        cost = self.status.cost
        batch_interval_s = self.token_time_s / max(1, min(self.sequence_count, cost.stage_count))
        has_prefills_only = len(self.status.prefills) >= self.sequence_count
        expected_s = self.status.interval_s if has_prefills_only else min(batch_interval_s, self.status.interval_s)
        return max(self._peak_silence_s * decay, expected_s)

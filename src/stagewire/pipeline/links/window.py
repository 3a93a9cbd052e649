"""A delay-based congestion window, which keeps the queue of a link short enough for tokens to pass (S5)."""

import math
from collections import deque
from typing import NamedTuple

from stagewire.pipeline.cost import ASSUMED_LINK_BYTES_PER_S

MIN_FRAME_COUNT = 2  # One frame is transmitted while the acknowledgement of the other returns.
MAX_WINDOW_BYTES = 24 * 2**20
BASE_DELAY_WEIGHT = 1 / 8  # As for TCP's smoothed round trip (RFC 6298).
RATE_WEIGHT = 1 / 4  # For each round trip.
MAX_SLOWDOWN = 4.0  # Of one sample, so that one pause of either process does not make a link slow.
STALE_TIME_S = 2.0  # After this long without an acknowledgement, the next samples replace the estimate.


class _SentFrame(NamedTuple):
    number: int
    sent_at: float
    sent_bytes: int  # On the link, up to the end of this frame.
    acknowledged_bytes: int  # On the link, when this frame was sent.
    preceding_count: int  # Frames in flight at that time.


class DelayWindow:
    """Bytes leave the window only when they are acknowledged or discarded.

    As in FAST TCP, the window changes by the ratio of the target delay to the measured one in each round trip.
    """

    def __init__(self) -> None:
        self.base_delay_s: float | None = None  # Until a frame that met no queue of this link is acknowledged.
        self.limited_bytes_per_s: float | None = None  # The latest estimate for which this link was the bottleneck.
        self.byte_time_s = 1 / ASSUMED_LINK_BYTES_PER_S
        self.largest_frame_bytes = 0  # That has been acknowledged.
        self.acknowledged_at = -math.inf
        self._measured_at = -math.inf
        self._restart_number = math.inf  # Of the last frame of the first flight after a pause.
        self._size_bytes = 0.0
        self._sent_bytes = self._acknowledged_bytes = 0
        self._frames: deque[_SentFrame] = deque()  # Those that asked for an acknowledgement.

    @property
    def has_room(self) -> bool:
        return len(self._frames) < MIN_FRAME_COUNT or self._sent_bytes - self._acknowledged_bytes < self._size_bytes

    @property
    def is_measured(self) -> bool:
        return self.base_delay_s is not None

    @property
    def unrequested_bytes(self) -> int:
        """The bytes sent since the last frame that asked for an acknowledgement."""
        return self._sent_bytes - (self._frames[-1].sent_bytes if self._frames else self._acknowledged_bytes)

    @property
    def oldest_sent_at(self) -> float | None:
        return self._frames[0].sent_at if self._frames else None

    def set_round_trip(self, round_trip_s: float) -> None:
        """Start an unmeasured link at its assumed rate. On a long one, doubling from two frames would take seconds."""
        if not self.is_measured:
            self._size_bytes = min(round_trip_s / self.byte_time_s, MAX_WINDOW_BYTES)

    def get_target_delay(self, queue_delay_s: float) -> float:
        return 2 * (self.base_delay_s or 0.0) + queue_delay_s

    def record_frame(self, number: int, byte_count: int, needs_acknowledgement: bool, now: float) -> None:
        if needs_acknowledgement and not self._frames:
            self._acknowledged_bytes = self._sent_bytes  # Frames that asked for nothing are small, and have arrived.
            if now - self.acknowledged_at > STALE_TIME_S:
                self._restart_number = math.inf
        self._sent_bytes += byte_count
        if needs_acknowledgement:
            frames = self._frames
            frames.append(_SentFrame(number, now, self._sent_bytes, self._acknowledged_bytes, len(frames)))

    def record_acknowledgement(self, number: int, queue_delay_s: float, now: float) -> None:
        self.acknowledged_at = now
        if self._restart_number == math.inf and self._frames:
            self._restart_number = self._frames[-1].number + MIN_FRAME_COUNT
        while self._frames and self._frames[0].number <= number:
            frame = self._frames.popleft()
            byte_count, self._acknowledged_bytes = frame.sent_bytes - self._acknowledged_bytes, frame.sent_bytes
            delay_s, flight_bytes = max(now - frame.sent_at, 1e-6), frame.sent_bytes - frame.acknowledged_bytes
            self.largest_frame_bytes = max(self.largest_frame_bytes, byte_count)
            base_s = self.base_delay_s or delay_s
            if frame.preceding_count < MIN_FRAME_COUNT or delay_s < base_s:
                base_s += (delay_s - base_s) * BASE_DELAY_WEIGHT
            self.base_delay_s = base_s
            target_s = self.get_target_delay(queue_delay_s)
            if delay_s > target_s or 2 * flight_bytes >= self._size_bytes:  # A window that limits nothing stays.
                change = byte_count * min(max(target_s / delay_s - 1, -0.5), 1.0)
                self._size_bytes = min(max(self._size_bytes + change, MIN_FRAME_COUNT * byte_count), MAX_WINDOW_BYTES)
            is_restart = frame.number <= self._restart_number
            if is_restart or frame.sent_at >= self._measured_at:
                is_limited = frame.preceding_count > 0 and delay_s > 1.5 * base_s
                self._record_rate(delay_s / flight_bytes, is_limited, is_restart, now)

    def discard_frames(self) -> None:
        self._frames.clear()
        self._restart_number = math.inf
        self._acknowledged_bytes = self._sent_bytes

    def _record_rate(self, sample_s: float, is_limited: bool, is_restart: bool, now: float) -> None:
        """As in BBR, a sample from a link with no queue is only a lower bound of its rate."""
        if is_limited and not is_restart:
            self.byte_time_s += (min(sample_s, MAX_SLOWDOWN * self.byte_time_s) - self.byte_time_s) * RATE_WEIGHT
        elif is_limited or sample_s < self.byte_time_s:
            self.byte_time_s = sample_s
        else:
            return
        self._measured_at = now
        if is_limited:
            self.limited_bytes_per_s = 1 / self.byte_time_s

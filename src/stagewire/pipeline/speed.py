"""The speed of one stage and of its outbound link under real traffic, for comparison with its peers (S9)."""

from collections import deque

import msgspec

from stagewire.transport.interface import Clock

TICK_INTERVAL_S = 0.1
WINDOW_S = 1.0
HISTORY_WINDOW_COUNT = 30
IGNORED_PAUSE_COUNT = 2  # In the history. A process that pauses more often is flapping.


class StageSpeed(msgspec.Struct, array_like=True, gc=False):
    token_s: float = 0.0  # The fitted time of a pass with one decoded token.
    link_s: float = 0.0  # For one activation to reach the successor.
    # The last window's unclamped mean of `token_s`, or the fit if it had no pass. It is 0 before the first traffic.
    mean_token_s: float = 0.0
    wait_s: float = 0.0  # How long a frame that arrives at a random time waits for the process to run.
    has_prefill: bool = False  # In the last window. Otherwise no traffic confirms `link_s`.
    pause_s: float = 0.0  # The longest time for which the process did not run, in the last one to two windows.
    repeated_wait_s: float = 0.0  # The lower `wait_s` of the last two windows, which no single pause raises.


class SpeedMeter:
    """A process that stops between two passes lengthens neither, so a timer's lateness measures its stops."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._speed = StageSpeed()
        self._busy_s = self._predicted_s = 0.0  # Of the passes in the window, and of those since the last tick.
        self._token_count = 0.0  # The window's passes, in units of a pass with one token.
        self._position_count = 0
        self._window_s = self._wait_area = 0.0  # `_wait_area` is the integral of the wait over the window.
        self._history: deque[tuple[float, float]] = deque(maxlen=HISTORY_WINDOW_COUNT)
        self._is_ticking = self._has_heartbeat = False
        self._pause_s = self._previous_pause_s = 0.0  # Of this window, and of the previous one.

    def record_pass(self, token_count: int, position_count: int, predicted_s: float, duration_s: float) -> None:
        """Called after each pass of real traffic."""
        self._busy_s += duration_s
        self._predicted_s += predicted_s
        self._position_count += position_count

    def measure_speed(self, token_s: float, link_s: float) -> StageSpeed:
        """Called for each heartbeat, with the stage's present estimates."""
        self._has_heartbeat = True
        if not self._is_ticking and (self._busy_s or self._speed.mean_token_s):
            self._schedule_tick()
        pause_s = max(self._pause_s, self._previous_pause_s)
        self._speed = msgspec.structs.replace(self._speed, token_s=token_s, link_s=link_s, pause_s=pause_s)
        return self._speed

    def get_statistics(self) -> dict[str, float]:
        return {"pass_seconds": self._speed.token_s, "link_activation_seconds": self._speed.link_s}

    def _schedule_tick(self) -> None:
        self._is_ticking = True
        self._clock.call_later(TICK_INTERVAL_S, self._handle_tick, self._clock.now())

    def _handle_tick(self, scheduled_at: float) -> None:
        elapsed_s = self._clock.now() - scheduled_at
        self._window_s += elapsed_s
        self._wait_area += (elapsed_s - TICK_INTERVAL_S) ** 2 / 2
        self._pause_s = max(self._pause_s, elapsed_s - TICK_INTERVAL_S)
        if self._speed.token_s:
            self._token_count += self._predicted_s / self._speed.token_s
        self._predicted_s = 0.0
        if self._window_s >= WINDOW_S:
            self._close_window()
            self._is_ticking, self._has_heartbeat = self._has_heartbeat, False
        if self._is_ticking:
            self._schedule_tick()

    def _close_window(self) -> None:
        self._history.append((self._wait_area, self._window_s))
        self._pause_s, self._previous_pause_s = 0.0, self._pause_s
        usual_area = sum(sorted(area for area, _ in self._history)[:-IGNORED_PAUSE_COUNT])
        self._speed = msgspec.structs.replace(
            self._speed,
            mean_token_s=self._busy_s / self._token_count if self._token_count else self._speed.token_s,
            wait_s=max(self._wait_area / self._window_s, usual_area / sum(time_s for _, time_s in self._history)),
            has_prefill=self._position_count > 0,
            repeated_wait_s=min(area / time_s for area, time_s in [(0.0, 1.0), *self._history][-2:]),
        )
        self._busy_s = self._token_count = self._window_s = self._wait_area = self._position_count = 0

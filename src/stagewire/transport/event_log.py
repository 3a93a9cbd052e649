"""The event log on standard error, and a rate limiter for events that peers can trigger."""

import json
import os
import time
import traceback
from collections.abc import Mapping

import msgspec

from stagewire.transport.interface import Environment, NodeId, Timer
from stagewire.transport.line_writer import LineWriter

STDERR_DESCRIPTOR = 2
CLOSE_TIMEOUT_S = 0.5  # The longest that a stalled reader delays the exit.
RATE_LIMIT_INTERVAL_S = 1.0
MAX_RATE_LIMITED_KEYS = 256

_EventKey = tuple[str, tuple[tuple[str, object], ...]]


def list_error_locations(error: BaseException) -> list[str]:
    """Return the traceback without the exception's message, which may quote a prompt."""
    return [
        f"{os.path.basename(frame.f_code.co_filename)}:{line_number} in {frame.f_code.co_name}"
        for frame, line_number in traceback.walk_tb(error.__traceback__)
    ]


def _encode_json(value: object) -> str:
    # The json module escapes control characters and non-ASCII text, so that no value can break a line.
    return json.dumps(value, separators=(",", ":"), default=lambda item: msgspec.to_builtins(item, enc_hook=str))


def _format_terminal_value(value: object) -> str:
    if isinstance(value, str) and value and value.isprintable() and " " not in value:
        return value
    return _encode_json(value)


class StderrEventLog:
    """Writes one line per event: `key=value` pairs on a terminal, and JSON anywhere else."""

    def __init__(self, node_id: NodeId, descriptor: int = STDERR_DESCRIPTOR) -> None:
        self._node_id = node_id
        self._is_terminal = os.isatty(descriptor)
        self._writer = LineWriter(descriptor, lambda count: self._format_line("log_lines_dropped", {"count": count}))

    def write_event(self, event: str, /, **fields: object) -> None:
        """Pass `event` to the writer thread. This never waits for the descriptor."""
        self._writer.write_line(self._format_line(event, fields))

    def flush(self, timeout_s: float) -> bool:
        """Block until every event is written, and return False if `timeout_s` passes first."""
        return self._writer.flush(timeout_s)

    def close(self) -> None:
        self._writer.close()
        self.flush(CLOSE_TIMEOUT_S)

    def _format_line(self, event: str, fields: Mapping[str, object]) -> bytes:
        if self._is_terminal:
            pairs = "".join(f" {name}={_format_terminal_value(value)}" for name, value in fields.items())
            line = f"{time.strftime('%H:%M:%S')} [{self._node_id}] {event}{pairs}"
        else:
            line = _encode_json({"event": event, "time": time.time(), "node_id": self._node_id, **fields})
        return f"{line}\n".encode()


class RateLimitedLog:
    """Writes the first occurrence of an event at once, then at most one line per second with the summed `count`."""

    def __init__(self, environment: Environment) -> None:
        self._clock = environment.clock
        self._log = environment.log
        self._pending_counts: dict[_EventKey, int] = {}
        self._timers: dict[_EventKey, Timer] = {}

    def count_event(self, event: str, count: int = 1, **fields: object) -> None:
        """Add `count` occurrences of `event`. The values of `fields` must be hashable.

        Beyond `MAX_RATE_LIMITED_KEYS` active combinations, occurrences are summed by event and `reason` only.
        """
        key = (event, tuple(fields.items()))
        if key not in self._timers and len(self._timers) >= MAX_RATE_LIMITED_KEYS:
            key = (event, tuple((name, value if name == "reason" else None) for name, value in fields.items()))
        self._pending_counts[key] = self._pending_counts.get(key, 0) + count
        if key not in self._timers:
            self._start_interval(key)

    def flush(self) -> None:
        """Write the pending counts and cancel the timers."""
        for key, timer in self._timers.items():
            timer.cancel()
            self._write_pending_count(key)
        self._timers.clear()

    def _start_interval(self, key: _EventKey) -> None:
        if self._write_pending_count(key):
            self._timers[key] = self._clock.call_later(RATE_LIMIT_INTERVAL_S, self._start_interval, key)
        else:
            self._timers.pop(key, None)

    def _write_pending_count(self, key: _EventKey) -> bool:
        count = self._pending_counts.pop(key, 0)
        if count:
            event, fields = key
            self._log.write_event(event, **dict(fields), count=count)
        return count > 0

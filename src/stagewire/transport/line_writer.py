"""Writes lines to a descriptor from a thread, so that a stalled reader or disk never blocks the caller."""

import os
import select
import threading
import time
from collections import deque
from collections.abc import Callable

MAX_BUFFERED_BYTES = 2**20
RETRY_INTERVAL_S = 0.1  # After a failed write, as on a full disk.


class LineWriter:
    """Beyond `MAX_BUFFERED_BYTES` it drops the oldest lines, and writes `format_drop_notice(count)` instead of them.

    `O_NONBLOCK` is no alternative: it has no effect on a file, and other processes share the flag.
    """

    def __init__(self, descriptor: int, format_drop_notice: Callable[[int], bytes]) -> None:
        self._descriptor = descriptor
        self._format_drop_notice = format_drop_notice
        self._condition = threading.Condition()
        self._lines: deque[bytes] = deque()
        self._buffered_bytes = 0
        self._dropped_count = 0
        self._is_writing = False
        self._is_closed = False
        self._is_thread_running = False

    def write_line(self, line: bytes) -> None:
        with self._condition:
            self._lines.append(line)
            self._buffered_bytes += len(line)
            while self._buffered_bytes > MAX_BUFFERED_BYTES and len(self._lines) > 1:
                self._buffered_bytes -= len(self._lines.popleft())
                self._dropped_count += 1
            self._condition.notify_all()
            if not self._is_thread_running:
                threading.Thread(target=self._write_batches, name="event-log", daemon=True).start()
                self._is_thread_running = True

    def flush(self, timeout_s: float) -> bool:
        """Block until every line is written, and return False if `timeout_s` passes first."""
        with self._condition:
            return self._condition.wait_for(lambda: not (self._lines or self._is_writing), timeout_s)

    def close(self) -> None:
        """Let the thread exit whenever it has nothing to write. Later lines are still written."""
        with self._condition:
            self._is_closed = True
            self._condition.notify_all()

    def _write_batches(self) -> None:
        while batch := self._take_batch():
            while batch:
                try:
                    batch = batch[os.write(self._descriptor, batch) :]
                except OSError:
                    time.sleep(RETRY_INTERVAL_S)

    def _take_batch(self) -> bytes:
        """Wait for lines. A batch fits in `PIPE_BUF`, so it cannot interleave with another process's on a pipe."""
        with self._condition:
            self._is_writing = False
            self._condition.notify_all()
            self._condition.wait_for(lambda: self._lines or self._is_closed)
            batch = self._format_drop_notice(self._dropped_count) if self._dropped_count else b""
            self._dropped_count = 0
            while self._lines and (not batch or len(batch) + len(self._lines[0]) <= select.PIPE_BUF):
                self._buffered_bytes -= len(self._lines[0])
                batch += self._lines.popleft()
            self._is_writing = self._is_thread_running = bool(batch)
            return batch

"""The backoff and the timeout of the attempts to continue a request on another entry node."""

import asyncio
from time import monotonic

from stagewire.client.errors import UnreachableError

_MIN_BACKOFF_S = 0.025
_MAX_BACKOFF_S = 0.5


class RetrySchedule:
    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._deadline: float | None = None
        self._backoff_s = 0.0

    def record_success(self) -> None:
        self._deadline = None

    def has_timed_out(self) -> bool:
        return self._deadline is not None and monotonic() > self._deadline

    async def wait_for_retry(self, request_label: str) -> None:
        """Return at once after a loss, and then with backoff. Raises `UnreachableError`."""
        if self._deadline is None:
            self._deadline, self._backoff_s = monotonic() + self._timeout_s, _MIN_BACKOFF_S
        elif self.has_timed_out():
            raise UnreachableError(f"no entry node resumed {request_label} within {self._timeout_s:g} s")
        else:
            await asyncio.sleep(self._backoff_s)
            self._backoff_s = min(2 * self._backoff_s, _MAX_BACKOFF_S)

"""Bounds the memory of the responses that wait for slow readers. It refuses new responses, and never ends one."""

import contextlib
from collections import Counter
from collections.abc import Callable, Iterator

from aiohttp import web

from stagewire.api.errors import IDEMPOTENCY_HEADER, RETRY_HEADERS, RefusalError

RESPONSE_BUDGET_BYTES = 256 * 2**20
SMALL_RESPONSE_BYTES = 32 * 2**10  # It fits in a connection's write buffer, and is never refused.

# The tenant and the user whose share a response uses. A route without them uses that of the empty tenant.
READER_KEY = web.RequestKey("reader", tuple[str, str])
IS_ACCEPTED_KEY = web.RequestKey("is_accepted", bool)  # A refusal could lose an accepted request's answer.


class ResponseBudget:
    """A caller has room while its tenant and its user together hold less than what is free.

    One user can therefore hold a third of the budget, and one tenant half. A tenant that holds nothing always has room.
    """

    def __init__(self) -> None:
        self._total_bytes = 0
        self._tenant_bytes: Counter[str] = Counter()
        self._user_bytes: Counter[tuple[str, str]] = Counter()

    def check_room(self, request: web.Request) -> None:
        """Raise `RefusalError` unless the caller of `request` may start another response."""
        reader = _get_reader(request)
        held_bytes = self._tenant_bytes[reader[0]] + self._user_bytes[reader]
        if held_bytes and held_bytes >= RESPONSE_BUDGET_BYTES - self._total_bytes:
            message = (
                f"This caller's unread responses fill its share of this node's budget of {RESPONSE_BUDGET_BYTES} "
                "bytes. Read them, or close their connections."
            )
            may_exist = bool(request.headers.get(IDEMPOTENCY_HEADER))
            raise RefusalError("response_budget_exceeded", message, RETRY_HEADERS, may_exist=may_exist)

    @contextlib.contextmanager
    def hold_bytes(self, request: web.Request, byte_count: int) -> Iterator[Callable[[int], None]]:
        """Count `byte_count` until the block exits. Yield a function that replaces it."""
        reader, held_count = _get_reader(request), 0

        def set_byte_count(new_count: int) -> None:
            nonlocal held_count
            change, held_count = new_count - held_count, new_count
            self._total_bytes += change
            self._tenant_bytes[reader[0]] += change
            self._user_bytes[reader] += change
            if not self._user_bytes[reader]:
                del self._user_bytes[reader]

        set_byte_count(byte_count)
        try:
            yield set_byte_count
        finally:
            set_byte_count(0)


async def write_slices(request: web.Request, data: bytes) -> None:
    """Write `data` as it is. A transport would copy one large write, and over TLS it would not even pause for it."""
    view = memoryview(data)
    for start in range(0, len(data), 2 * SMALL_RESPONSE_BYTES):
        if request.transport is None or request.transport.is_closing():
            raise ConnectionResetError("The client disconnected")
        request.transport.write(bytes(view[start : start + 2 * SMALL_RESPONSE_BYTES]))
        await request.writer.drain()


def _get_reader(request: web.Request) -> tuple[str, str]:
    reader: tuple[str, str] = request.get(READER_KEY, ("", ""))
    return reader

"""Duplicates of a request that stays open. They have its idempotency key, and the first success is used."""

import asyncio
from collections.abc import Awaitable, Callable
from time import monotonic
from typing import TypeVar

from stagewire.api.body_reader import BODY_TOTAL_TIMEOUT_S, SMALL_BODY_BYTES
from stagewire.client.entry_monitor import CONNECTION_ERRORS
from stagewire.client.entry_pool import release_frames

# Two entry nodes with a client each both compute the request, so a duplicate stays open only for this long.
HEDGE_TIMEOUT_S = 5.0

T = TypeVar("T")


async def run_with_hedge(call: Awaitable[T], hedge: asyncio.Future[T]) -> T:
    """Return the result of `call`, or that of `hedge` if it ends first. The other one is cancelled."""
    is_waiting = True
    try:
        async with asyncio.timeout(None) as timeout:
            hedge.add_done_callback(lambda _: timeout.reschedule(0) if is_waiting else None)
            return await call
    except TimeoutError:
        if not timeout.expired():
            raise
        return hedge.result()
    finally:
        is_waiting = False
        hedge.cancel()


def get_upload_time_s(body: bytes | None) -> float:
    """Return for how long `body` may still be in transit, so that a duplicate would take its share of a slow link."""
    return BODY_TOTAL_TIMEOUT_S if body and len(body) > SMALL_BODY_BYTES else 0.0


async def repeat_hedge(send: Callable[[], Awaitable[T | None]], interval_s: float, min_delay_s: float) -> T:
    """Call `send` every `interval_s`, but not before `min_delay_s`, until its result is not None.

    Behind a load balancer, other nodes answer the probes of a frozen one, so only a duplicate can find its request.
    """
    sent_at = monotonic() + max(0.0, min_delay_s - interval_s)
    while True:
        await asyncio.sleep(sent_at + interval_s - monotonic())
        sent_at = monotonic()
        try:
            async with asyncio.timeout(HEDGE_TIMEOUT_S):
                if (result := await send()) is not None:
                    return result
        except CONNECTION_ERRORS as error:
            release_frames(error)

"""Duplicates of a request that stays open. They have its idempotency key, and the first success is used."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from stagewire.api.body_reader import BODY_TOTAL_TIMEOUT_S, SMALL_BODY_BYTES
from stagewire.client.entry_monitor import CONNECTION_ERRORS
from stagewire.client.entry_pool import release_frames

# Two entry nodes with a client each both compute the request, so a duplicate stays open only for this long.
HEDGE_TIMEOUT_S = 5.0
# Each hedge may reach the same frozen node, and 18 s remain for a resume after its stream's timeout.
CONCURRENT_RESUME_HEDGE_COUNT = 3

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
    result: asyncio.Future[T] = asyncio.get_running_loop().create_future()

    async def send_once() -> None:
        try:
            async with asyncio.timeout(HEDGE_TIMEOUT_S):
                if (value := await send()) is not None and not result.done():
                    result.set_result(value)
        except CONNECTION_ERRORS as error:
            release_frames(error)

    # A cancellation inside the group leaves a reference cycle, which would keep the request's body.
    await asyncio.sleep(max(interval_s, min_delay_s))
    async with asyncio.TaskGroup() as group:
        tasks: list[asyncio.Task[None]] = []
        while not result.done():
            tasks = [*(task for task in tasks if not task.done()), group.create_task(send_once())]
            await asyncio.wait([result], timeout=interval_s)
        for task in tasks:
            task.cancel()
    return result.result()

import asyncio

import pytest

from stagewire.transport.clock import RearmingTimer, SystemClock

pytestmark = pytest.mark.parametrize("create_timer", [SystemClock.create_precise_timer, RearmingTimer])


async def test_precise_timer_never_fires_early(create_timer):
    clock, expirations = SystemClock(), asyncio.Queue()
    timer = create_timer(clock, lambda: expirations.put_nowait(clock.now()))
    for delay_us in range(-100, 3000, 31):
        deadline = clock.now() + delay_us / 1e6
        timer.start(deadline)
        assert await expirations.get() >= deadline
    timer.start(0)
    await asyncio.wait_for(expirations.get(), 10)
    timer.close()


async def test_start_replaces_the_deadline_and_close_cancels_it(create_timer):
    clock, expirations = SystemClock(), []
    timer = create_timer(clock, lambda: expirations.append(clock.now()))
    timer.start(clock.now())
    timer.start(clock.now() + 3600)
    await asyncio.sleep(0.02)
    timer.start(clock.now())
    timer.close()
    timer.close()
    await asyncio.sleep(0.02)
    assert expirations == []


async def test_past_deadline_replaces_a_pending_one(create_timer):
    clock, expirations = SystemClock(), []
    timer = create_timer(clock, lambda: expirations.append(clock.now()))
    timer.start(clock.now() + 0.005)
    timer.start(0)
    await asyncio.sleep(0.03)
    timer.close()
    assert len(expirations) == 1

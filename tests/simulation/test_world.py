import asyncio

import pytest

from stagewire.testing.simulation import scheduler
from stagewire.testing.simulation.world import World


@pytest.fixture
def world():
    with World(1) as world:
        yield world


def test_sleep_and_timeout_use_virtual_time(world):
    async def sleep_past_timeout():
        async with asyncio.timeout(50):
            await asyncio.sleep(100)

    with pytest.raises(TimeoutError):
        world.start_process("a").run_until_complete(sleep_past_timeout())
    assert world.now == pytest.approx(50, rel=1e-3)


def test_pause_defers_timers_while_the_clock_runs(world):
    process, times = world.start_process("a"), []
    started_at = process.clock.now()
    process.clock.call_later(1, lambda: times.append(process.clock.now() - started_at))
    process.pause()
    world.run_for(5)
    assert times == []
    process.resume()
    world.run_for(0)
    assert times == [pytest.approx(5, rel=1e-3)]


def test_killed_process_has_no_further_effect(world):
    process = world.start_process("a")

    async def log_at_exit():
        try:
            await asyncio.sleep(2)
        finally:
            process.write_event("exited")

    process.spawn(log_at_exit())
    world.run_for(1)
    process.kill()
    world.run_for(5)
    assert world.events == []


def test_unhandled_task_exception_fails_the_run(world):
    async def raise_error():
        raise KeyError("unhandled")

    world.start_process("a").spawn(raise_error())
    with pytest.raises(KeyError, match="unhandled"):
        world.run_for(1)


def test_precise_timer_never_fires_early_under_drift(world):
    lateness = []
    for index in range(200):
        clock = world.start_process(f"host-{index}").clock
        deadline = clock.now() + 0.005
        timer = clock.create_precise_timer(
            lambda clock=clock, deadline=deadline: lateness.append(clock.now() - deadline)
        )
        timer.start(deadline)
    world.run_for(1)
    assert len(lateness) == 200
    assert 0 <= min(lateness) <= max(lateness) < 1e-6


def test_livelock_is_reported(world, monkeypatch):
    monkeypatch.setattr(scheduler, "_MAX_CALLBACKS_PER_MILLISECOND", 100)
    clock = world.start_process("a").clock

    def reschedule():
        clock.call_soon(reschedule)

    reschedule()
    with pytest.raises(scheduler.LivelockError):
        world.run_for(1)

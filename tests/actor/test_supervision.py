import asyncio

import pytest

from stagewire.actor import ActorFailureError
from stagewire.actor.supervisor import MAX_FAILURE_COUNT
from tests.actor.recorder import Crash, Number


def raise_error():
    raise RuntimeError("secret prompt")


async def raise_error_in_task():
    raise_error()


@pytest.mark.parametrize(
    "cause_failure",
    [
        lambda actor: actor.send(actor.address, Crash()),
        lambda actor: actor.call_later(0.01, raise_error),
        lambda actor: actor.spawn_task(raise_error_in_task()),
    ],
    ids=["message", "timer", "task"],
)
def test_failure_is_logged_without_its_text_and_the_actor_continues(world, remote_pair, cause_failure):
    sender, recipient = remote_pair
    cause_failure(recipient)
    world.run_for(0.1)
    assert sender.run_call(recipient.address, Number(1)) == Number(2)
    (event,) = world.get_events("actor_failed", actor_id="recorder", error_type="RuntimeError")
    assert event["traceback"] and "secret" not in str(event)
    assert len(recipient.failures) == 1


@pytest.mark.parametrize(("interval_s", "is_escalated"), [(0.1, True), (1, False)])
def test_only_frequent_failures_escalate(world, remote_pair, interval_s, is_escalated):
    actor, _ = remote_pair
    actor.call_every(interval_s, raise_error)
    world.run_for(interval_s * (MAX_FAILURE_COUNT + 5))
    assert len(actor.failures) > MAX_FAILURE_COUNT
    failure = actor.system.failure
    assert (failure.done() and isinstance(failure.exception(), ActorFailureError)) == is_escalated


def test_stop_cancels_timers_and_tasks(world, remote_pair):
    actor, _ = remote_pair
    ticks = []
    actor.call_every(1, lambda: ticks.append("periodic"))
    actor.call_later(5, ticks.append, "late")
    actor.call_every(0.1, lambda: ticks.append("cancelled")).cancel()
    task = actor.spawn_task(asyncio.sleep(100))
    world.run_for(2.5)
    actor.stop()
    world.run_for(10)
    assert ticks == ["periodic"] * 2
    assert task.cancelled()

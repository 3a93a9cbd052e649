"""The base class of actors."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, ClassVar, TypeVar

from stagewire.actor.messages import (
    CONTROL_LANE,
    MAX_CACHED_ENVELOPES,
    ActorAddress,
    FrameKind,
    Message,
    encode_body,
    encode_envelope,
)
from stagewire.actor.supervisor import PeriodicTimer
from stagewire.actor.system import ActorSystem
from stagewire.transport.interface import Buffer, NodeId, Timer

T = TypeVar("T")
R = TypeVar("R", bound=Message)


class Actor:
    """A subclass lists the messages that it accepts in `message_types`, and overrides the handlers that it needs.

    The runtime calls handlers from the event loop only, so none is re-entered and none runs inside `send`.
    """

    message_types: ClassVar[tuple[type[Message], ...]] = ()

    def __init__(self, system: ActorSystem, actor_id: str) -> None:
        self.system = system
        self.address = ActorAddress(system.environment.node_id, actor_id)
        self.__cell = system.register_actor(self)
        self.__envelopes: dict[str, bytes] = {}

    def receive(self, sender: ActorAddress, message: Any, payload: memoryview | None) -> None:
        """Process a message from `send`. The actor owns the writable `payload`."""
        raise NotImplementedError(f"{type(self).__name__} does not override receive")

    async def handle_call(self, sender: ActorAddress, message: Any) -> Message:
        """Return the reply to a `call`. Each call runs as its own task, and tasks start in the order of arrival."""
        raise NotImplementedError(f"{type(self).__name__} does not override handle_call")

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        """React to a possible loss of messages to or from the monitored `address`."""

    def handle_failure(self, error: Exception) -> None:
        """Reset the actor's state after a handler, timer or task raised `error`."""

    def send(self, to: ActorAddress, message: Message, payload: Buffer | None = None, lane: int = CONTROL_LANE) -> None:
        """Queue `message` without blocking. The caller must not modify `payload` afterwards."""
        envelope = self.__envelopes.get(to.actor_id)
        if envelope is None:
            envelope = encode_envelope(FrameKind.MESSAGE, self.address.actor_id, to.actor_id)
            if len(self.__envelopes) < MAX_CACHED_ENVELOPES:
                self.__envelopes[to.actor_id] = envelope
        self.system.send_frame(to.node_id, lane, envelope + encode_body(message), payload)

    async def call(
        self, to: ActorAddress, message: Message, reply_type: type[R], timeout_s: float, lane: int = CONTROL_LANE
    ) -> R:
        """Return the recipient's reply. Raise `CallError` after `timeout_s`, or at once on a possible loss."""
        return await self.system.calls.call_actor(self.address.actor_id, to, message, reply_type, timeout_s, lane)

    def monitor(self, address: ActorAddress) -> None:
        """Report each possible loss for `address` to `handle_loss`, until `demonitor`."""
        self.__cell.add_monitor(address)

    def demonitor(self, address: ActorAddress) -> None:
        self.__cell.remove_monitor(address)

    def open_lane(self, node_id: NodeId, lane: int) -> None:
        """Connect now, so that the first message does not wait for a handshake."""
        self.system.open_lane(node_id, lane)

    def get_buffered_bytes(self, node_id: NodeId, lane: int) -> int:
        return self.system.get_buffered_bytes(node_id, lane)

    def call_later(self, delay_s: float, callback: Callable[..., object], *arguments: Any) -> Timer:
        return self.__cell.supervisor.call_later(delay_s, callback, *arguments)

    def call_every(self, interval_s: float, callback: Callable[[], object], *, is_deferrable: bool = False) -> Timer:
        """A deferrable timer runs less often while this node is short of CPU time."""
        system = self.system
        return PeriodicTimer(self.__cell.supervisor, interval_s, callback, lambda: is_deferrable * system.timer_delay_s)

    def spawn_task(
        self, coroutine: Coroutine[Any, Any, T], clean_up: Callable[[Exception], object] | None = None
    ) -> "asyncio.Task[T]":
        """If the task raises, `clean_up(error)` restores the state that would keep its work from being repeated."""
        return self.__cell.supervisor.spawn_task(coroutine, clean_up)

    def spawn_critical_task(self, coroutine: Coroutine[Any, Any, T]) -> "asyncio.Task[T]":
        """Spawn a task that nothing would start again, such as a permanent loop. Its exception fails the node."""
        return self.__cell.supervisor.spawn_critical_task(coroutine)

    def stop(self) -> None:
        """Unregister the actor, and cancel its timers and tasks."""
        self.system.unregister_actor(self.__cell)

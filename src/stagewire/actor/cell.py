"""The runtime's state for one actor: ordered dispatch, calls in progress and monitors."""

import asyncio
from collections.abc import Callable
from typing import Any, ClassVar, Protocol

import msgspec

from stagewire.actor.calls import MAX_CONCURRENT_CALLS, FrameSender
from stagewire.actor.messages import (
    MAILBOX_CAPACITY_BYTES,
    ActorAddress,
    FrameKind,
    Message,
    encode_body,
    encode_envelope,
    find_unknown_tag,
    get_decoder,
)
from stagewire.actor.supervisor import Supervisor
from stagewire.transport.interface import Buffer, Environment, NodeId


class ActorHandlers(Protocol):
    """What the runtime needs from an `Actor`."""

    message_types: ClassVar[tuple[type[Message], ...]]
    address: ActorAddress

    def receive(self, sender: ActorAddress, message: Any, payload: memoryview | None) -> None: ...

    async def handle_call(self, sender: ActorAddress, message: Any) -> Message: ...

    def handle_loss(self, address: ActorAddress, reason: str) -> None: ...

    def handle_failure(self, error: Exception) -> None: ...

    def stop(self) -> None: ...


class ActorCell:
    """The task of a call, or of its caller, resumes one loop iteration after the frame arrived.

    Until then the actor is busy, and later frames pass through the event loop's queue so that they cannot overtake it.
    """

    def __init__(
        self, actor: ActorHandlers, environment: Environment, send_frame: FrameSender, failure: "asyncio.Future[None]"
    ) -> None:
        self.actor = actor
        self.actor_id = actor.address.actor_id
        self.decode_message = get_decoder(actor.message_types).decode
        self.queued_count = 0
        self.supervisor = Supervisor(environment, self.actor_id, actor.handle_failure, failure)
        self._send_frame = send_frame
        self._loop = failure.get_loop()
        self._monitors: dict[NodeId, dict[str, ActorAddress]] = {}
        self._call_count = 0
        self._call_bytes = 0

    def enqueue_callback(self, callback: Callable[..., object], *arguments: Any) -> None:
        self.queued_count += 1
        self._loop.call_soon(self._run_queued_callback, callback, arguments)

    def defer_messages(self) -> None:
        """Queue further messages behind the callbacks that the event loop has already scheduled."""
        self.enqueue_callback(lambda: None)

    def start_call(self, sender: ActorAddress, call_id: int, lane: int, body: Buffer) -> None:
        if self._call_count >= MAX_CONCURRENT_CALLS or self._call_bytes + len(body) > MAILBOX_CAPACITY_BYTES:
            self._send_reply(FrameKind.CALL_FAILURE, sender, call_id, lane, "overflow")
            return
        try:
            message = self.decode_message(body)
        except msgspec.ValidationError:
            if find_unknown_tag(body) is None:
                raise
            self._send_reply(FrameKind.CALL_FAILURE, sender, call_id, lane, "unknown_message")
            return
        self._call_count += 1
        self._call_bytes += len(body)
        self.supervisor.spawn_task(self._answer_call(sender, call_id, lane, message, len(body)))
        self.defer_messages()

    def add_monitor(self, address: ActorAddress) -> None:
        self._monitors.setdefault(address.node_id, {})[address.actor_id] = address

    def remove_monitor(self, address: ActorAddress) -> None:
        addresses = self._monitors.get(address.node_id, {})
        if addresses.pop(address.actor_id, None) is not None and not addresses:
            del self._monitors[address.node_id]

    def report_loss(self, node_id: NodeId, actor_id: str | None, reason: str) -> None:
        dispatch = self.enqueue_callback if self.queued_count else self.supervisor.run_callback
        for address in list(self._monitors.get(node_id, {}).values()):
            if actor_id in (None, address.actor_id):
                dispatch(self._deliver_loss, address, reason)

    def _deliver_loss(self, address: ActorAddress, reason: str) -> None:
        if address.actor_id in self._monitors.get(address.node_id, ()):
            self.actor.handle_loss(address, reason)

    def _run_queued_callback(self, callback: Callable[..., object], arguments: tuple[Any, ...]) -> None:
        self.queued_count -= 1
        self.supervisor.run_callback(callback, *arguments)

    async def _answer_call(self, sender: ActorAddress, call_id: int, lane: int, message: Any, byte_count: int) -> None:
        try:
            self._send_reply(FrameKind.REPLY, sender, call_id, lane, await self.actor.handle_call(sender, message))
        except Exception:
            self._send_reply(FrameKind.CALL_FAILURE, sender, call_id, lane, "actor_failed")
            raise
        finally:
            self._call_count -= 1
            self._call_bytes -= byte_count

    def _send_reply(self, kind: FrameKind, to: ActorAddress, call_id: int, lane: int, body: Message | str) -> None:
        header = encode_envelope(kind, self.actor_id, to.actor_id, call_id) + encode_body(body)
        self._send_frame(to.node_id, lane, header, None)

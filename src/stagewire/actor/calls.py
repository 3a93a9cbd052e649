"""The calls of one node that await a reply."""

import asyncio
import itertools
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

from stagewire.actor.messages import (
    ActorAddress,
    CallError,
    FrameKind,
    Message,
    encode_body,
    encode_envelope,
    get_decoder,
)
from stagewire.transport.interface import Buffer, Clock, NodeId

MAX_CONCURRENT_CALLS = 16384  # To one node, and into one actor.

R = TypeVar("R", bound=Message)
FrameSender = Callable[[NodeId, int, bytes, Buffer | None], None]


class _PendingCall(NamedTuple):
    actor_id: str
    reply_type: type[Message]
    reply: "asyncio.Future[Any]"


class CallTable:
    def __init__(self, clock: Clock, send_frame: FrameSender) -> None:
        self._clock = clock
        self._send_frame = send_frame
        self._call_ids = itertools.count(1)
        self._calls: dict[NodeId, dict[int, _PendingCall]] = {}

    async def call_actor(
        self, sender_id: str, to: ActorAddress, message: Message, reply_type: type[R], timeout_s: float, lane: int
    ) -> R:
        if len(self._calls.get(to.node_id, ())) >= MAX_CONCURRENT_CALLS:
            raise CallError(f"{MAX_CONCURRENT_CALLS} calls to node {to.node_id} already await a reply")
        call_id = next(self._call_ids)
        envelope = encode_envelope(FrameKind.CALL, sender_id, to.actor_id, call_id)
        self._send_frame(to.node_id, lane, envelope + encode_body(message), None)
        reply: asyncio.Future[R] = asyncio.get_running_loop().create_future()
        calls = self._calls.setdefault(to.node_id, {})
        calls[call_id] = _PendingCall(to.actor_id, reply_type, reply)
        timer = self._clock.call_later(timeout_s, self.fail_call, to.node_id, call_id, "timeout")
        try:
            return await reply
        finally:
            timer.cancel()
            del reply  # Its exception refers to this frame, and that cycle would keep `message` in memory.
            del calls[call_id]
            if not calls:
                del self._calls[to.node_id]

    def complete_call(self, node_id: NodeId, call_id: int, body: Buffer) -> None:
        if call := self._get_pending_call(node_id, call_id):
            call.reply.set_result(get_decoder((call.reply_type,)).decode(body))

    def fail_call(self, node_id: NodeId, call_id: int, reason: str) -> None:
        if call := self._get_pending_call(node_id, call_id):
            call.reply.set_exception(CallError(f"call to actor {call.actor_id!r} on node {node_id} failed: {reason}"))

    def fail_calls(self, node_id: NodeId, actor_id: str | None, reason: str) -> None:
        """Fail the calls to `actor_id`, or to every actor of the node if it is None."""
        for call_id, call in self._calls.get(node_id, {}).items():
            if actor_id in (None, call.actor_id):
                self.fail_call(node_id, call_id, reason)

    def fail_all_calls(self, reason: str) -> None:
        for node_id in self._calls:
            self.fail_calls(node_id, None, reason)

    def _get_pending_call(self, node_id: NodeId, call_id: int) -> _PendingCall | None:
        call = self._calls.get(node_id, {}).get(call_id)
        return None if call is None or call.reply.done() else call

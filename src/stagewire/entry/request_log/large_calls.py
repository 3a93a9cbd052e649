"""Calls whose request or reply exceeds a frame, as the copy of one long answer with logprobs does."""

import abc
import itertools
from typing import Any, ClassVar, TypeVar

from stagewire.actor import Actor, ActorAddress, ActorSystem, CallError, Message
from stagewire.actor.messages import CONTROL_LANE, encode_body, get_decoder
from stagewire.transport.interface import MAX_FRAME_BYTES, Timer

FETCH_LANE = 1  # Bulk transfers must not delay acceptance.
MAX_MESSAGE_BYTES = MAX_FRAME_BYTES // 2
PART_BYTES = 4 * 2**20
PART_TIMEOUT_S = 30.0

R = TypeVar("R", bound=Message)


class BufferedMessage(Message, tag="buffered_message"):
    """Stands for the request or reply whose encoding is in a buffer of the callee."""

    buffer_id: str
    byte_count: int


class WritePart(Message, tag="write_part"):
    buffer_id: str
    data: bytes


class ReadPart(Message, tag="read_part"):
    """Removes the part from the buffer."""

    buffer_id: str


class PartReply(Message, tag="part_reply"):
    """Also the reply to a `BufferedMessage` whose buffer has expired."""

    data: bytes = b""


class LargeCallActor(Actor, abc.ABC):
    """Transfers a message of over `MAX_MESSAGE_BYTES` in parts. A subclass extends `message_types`."""

    message_types: ClassVar[tuple[type[Message], ...]] = (BufferedMessage, WritePart, ReadPart)

    def __init__(self, system: ActorSystem, actor_id: str) -> None:
        super().__init__(system, actor_id)
        self._buffers: dict[str, tuple[bytearray, Timer]] = {}
        self._buffer_ids = (f"{self.address.node_id}-{number}" for number in itertools.count())

    @abc.abstractmethod
    async def answer_call(self, sender: ActorAddress, message: Any) -> Message:
        """Like `handle_call`, with no limit on the size of `message` or of the reply."""

    async def call(
        self, to: ActorAddress, message: Message, reply_type: type[R], timeout_s: float, lane: int = CONTROL_LANE
    ) -> R:
        """`timeout_s` does not include the transfer of parts."""
        if len(body := encode_body(message)) > MAX_MESSAGE_BYTES:
            message = BufferedMessage(next(self._buffer_ids), len(body))
            for offset in range(0, len(body), PART_BYTES):
                await self._transfer_part(to, WritePart(message.buffer_id, body[offset : offset + PART_BYTES]))
        del body
        reply_types: Any = reply_type | BufferedMessage | PartReply
        reply = await super().call(to, message, reply_types, timeout_s, lane)
        if isinstance(reply, BufferedMessage):
            buffer = bytearray()
            while len(buffer) < reply.byte_count and (data := await self._transfer_part(to, ReadPart(reply.buffer_id))):
                buffer += data
            reply = get_decoder((reply_type,)).decode(buffer) if len(buffer) == reply.byte_count else None
        if not isinstance(reply, reply_type):
            raise CallError(f"node {to.node_id} discarded a message after {PART_TIMEOUT_S:g} s without a part")
        return reply

    async def handle_call(self, sender: ActorAddress, message: Any) -> Message:
        match message:
            case WritePart():
                buffer = self._pop_buffer(message.buffer_id)
                buffer += message.data
                self._put_buffer(message.buffer_id, buffer)
                return PartReply()
            case ReadPart():
                buffer = self._pop_buffer(message.buffer_id)
                data, buffer[:PART_BYTES] = bytes(buffer[:PART_BYTES]), b""
                self._put_buffer(message.buffer_id, buffer)
                return PartReply(data)
            case BufferedMessage():
                if len(buffer := self._pop_buffer(message.buffer_id)) != message.byte_count:
                    return PartReply()
                message = get_decoder(self.message_types).decode(buffer)
        reply = await self.answer_call(sender, message)
        if len(body := encode_body(reply)) > MAX_MESSAGE_BYTES:
            reply = BufferedMessage(next(self._buffer_ids), len(body))
            self._put_buffer(reply.buffer_id, bytearray(body))
        return reply

    async def _transfer_part(self, to: ActorAddress, message: WritePart | ReadPart) -> bytes:
        return (await super().call(to, message, PartReply, PART_TIMEOUT_S, FETCH_LANE)).data

    def _put_buffer(self, buffer_id: str, buffer: bytearray) -> None:
        if buffer:
            self._buffers[buffer_id] = buffer, self.call_later(PART_TIMEOUT_S, self._pop_buffer, buffer_id)

    def _pop_buffer(self, buffer_id: str) -> bytearray:
        if buffer_id not in self._buffers:
            return bytearray()
        buffer, timer = self._buffers.pop(buffer_id)
        timer.cancel()
        return buffer

"""Decodes the frames of one lane and dispatches them to actors."""

from collections.abc import Callable
from typing import Protocol

import msgspec

from stagewire.actor.calls import CallTable
from stagewire.actor.cell import ActorCell
from stagewire.actor.messages import (
    MAX_CACHED_ENVELOPES,
    ActorAddress,
    Envelope,
    FrameKind,
    decode_envelope,
    find_unknown_tag,
)
from stagewire.transport.interface import Buffer, NodeId

_DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)


class ReceiverOwner(Protocol):
    cells: dict[str, ActorCell]
    calls: CallTable

    def report_loss(self, node_id: NodeId, actor_id: str | None, reason: str) -> None: ...

    def record_undecodable_message(self, peer_id: NodeId, actor_id: str | None, error: Exception) -> None: ...

    def record_unknown_message(self, peer_id: NodeId, actor_id: str, tag: str) -> None: ...


class FrameReceiver:
    """`notify_sender` takes the id of the actor that missed a frame (None if it is unknown) and the reason."""

    def __init__(
        self, system: ReceiverOwner, node_id: NodeId, lane: int, notify_sender: Callable[[str | None, str], None]
    ) -> None:
        self._system = system
        self._cells = system.cells
        self._node_id = node_id
        self._lane = lane
        self._notify_sender = notify_sender
        self._routes: dict[bytes, tuple[ActorAddress, str]] = {}  # Encoded envelope to sender and recipient id.

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        header = bytes(header)
        body_offset = header[0] if header else 0
        route = self._routes.get(header[:body_offset]) or self._route_frame(header, body_offset)
        if route is None:
            return
        sender, recipient_id = route
        cell = self._cells.get(recipient_id)
        if cell is None:
            self._notify_sender(recipient_id, "unknown_actor")
            return
        try:
            message = cell.decode_message(header[body_offset:])
        except _DECODE_ERRORS as error:
            if (tag := find_unknown_tag(header[body_offset:])) is None:
                self._reject_frame(sender.actor_id, recipient_id, error)
            else:
                self._system.record_unknown_message(self._node_id, recipient_id, tag)
            return
        if cell.queued_count:
            cell.enqueue_callback(cell.actor.receive, sender, message, payload)
            return
        try:
            cell.actor.receive(sender, message, payload)
        except Exception as error:
            cell.supervisor.handle_error(error)

    def _route_frame(self, header: bytes, body_offset: int) -> tuple[ActorAddress, str] | None:
        """Return the route of a one-way message. Consume any other frame and return None."""
        prefix = header[:body_offset]
        try:
            envelope = decode_envelope(prefix)
        except _DECODE_ERRORS as error:
            self._reject_frame(None, None, error)
            return None
        sender = ActorAddress(self._node_id, envelope.sender_id)
        if envelope.kind is FrameKind.MESSAGE:
            if len(self._routes) < MAX_CACHED_ENVELOPES:
                self._routes[prefix] = sender, envelope.recipient_id
            return sender, envelope.recipient_id
        try:
            self._handle_call_frame(sender, envelope, header[body_offset:])
        except _DECODE_ERRORS as error:
            self._reject_frame(envelope.sender_id, envelope.recipient_id, error)
        return None

    def _handle_call_frame(self, sender: ActorAddress, envelope: Envelope, body: bytes) -> None:
        cell = self._cells.get(envelope.recipient_id)
        if cell is None:
            self._notify_sender(envelope.recipient_id, "unknown_actor")
        elif envelope.kind is FrameKind.CALL:
            cell.start_call(sender, envelope.call_id, self._lane, body)
        elif envelope.kind is FrameKind.REPLY:
            self._system.calls.complete_call(self._node_id, envelope.call_id, body)
            cell.defer_messages()
        else:
            self._system.calls.fail_call(self._node_id, envelope.call_id, msgspec.msgpack.decode(body, type=str))

    def _reject_frame(self, sender_id: str | None, recipient_id: str | None, error: Exception) -> None:
        self._system.record_undecodable_message(self._node_id, recipient_id, error)
        self._notify_sender(recipient_id, "undecodable")
        self._system.report_loss(self._node_id, sender_id, "undecodable")

"""The operator's protocol. It runs on the node transport, so only holders of the cluster key can use it."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import msgspec

from stagewire.entry.size_setting import DeclaredSize, SizeSetting
from stagewire.membership import Membership
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.pipeline.names import ENTRY_ROLE
from stagewire.registry import Registry
from stagewire.transport.interface import Address, Buffer, CloseReason, Connection, Network, NodeId

CONTROL_SERVICE = "operator"
MAX_DRAIN_WAITERS = 64


class FindMember(msgspec.Struct, tag=True):
    target: str  # A node id or a registry name.


class FoundMember(msgspec.Struct, tag=True):
    member: MemberRecord | None


class StartDrain(msgspec.Struct, tag=True):
    node_id: NodeId | None = None  # Another node, which the operator cannot dial.
    stream_timeout_s: float | None = None  # For the streams that are attached to an entry node.


class DrainDelayed(msgspec.Struct, tag=True):
    """Precedes `DrainFinished`, repeatedly, while the node is still needed."""

    reason: str


class DrainFinished(msgspec.Struct, tag=True):
    node_id: NodeId
    incomplete_reason: str | None = None  # Set if the node stopped with work that it had not handed over.


class ForgetStores(msgspec.Struct, tag=True):
    """A stage node replies with the `FoundMember` of an entry node."""

    addresses: list[Address]


class ForgetFinished(msgspec.Struct, tag=True):
    group_counts: dict[Address, int]
    errors: list[str]  # For the other addresses.
    missing_addresses: list[Address]  # Of the groups that still have no majority.


class DeclareSize(msgspec.Struct, tag=True):
    """A stage node replies as to `ForgetStores`."""

    changes: dict[str, int | None]  # By field of `DeclaredSize`.


class SizeDeclared(msgspec.Struct, tag=True):
    size: DeclaredSize


ControlMessage = (
    FindMember
    | FoundMember
    | StartDrain
    | DrainDelayed
    | DrainFinished
    | ForgetStores
    | ForgetFinished
    | DeclareSize
    | SizeDeclared
)
_decoder: msgspec.msgpack.Decoder[ControlMessage] = msgspec.msgpack.Decoder(ControlMessage)


class ControlReply(NamedTuple):
    sender_id: NodeId | None
    message: ControlMessage


class ControlError(Exception):
    """The connection closed without a reply."""

    def __init__(self, address: Address, reason: CloseReason) -> None:
        explanation = {
            CloseReason.REFUSED: "no node listens at this address",
            CloseReason.RESET: "the connection closed before the reply",
            CloseReason.TIMEOUT: "no reply before the timeout",
            CloseReason.WRONG_RECIPIENT: "another node now listens at this address",
            CloseReason.MISDIRECTED: "this name resolves to another node",
            CloseReason.PROTOCOL_ERROR: "not a node's --listen address, or its cluster key or version differs",
        }[reason]
        super().__init__(f"{address}: {explanation}")


class ControlServer:
    """Answers one request per connection."""

    def __init__(
        self,
        membership: Membership,
        registry: Registry,
        prepare_drain: Callable[[Callable[[str], None]], Awaitable[None]],
    ) -> None:
        self.drain_requested = asyncio.Event()
        self.forget_stores: Callable[[list[Address]], Awaitable[ForgetFinished]] | None = None  # On an entry node.
        self.limit_stream_wait: Callable[[float], None] = lambda timeout_s: None  # Likewise.
        self.size_setting: SizeSetting | None = None  # Likewise.
        self._forget_tasks: set[asyncio.Task[None]] = set()
        self._membership = membership
        self._registry = registry
        self._prepare_drain = prepare_drain
        self._drain_task: asyncio.Task[None] | None = None
        self._drain_waiters: dict[Connection, None] = {}
        self._forwarded_connections: dict[Connection, Connection] = {}
        membership.router.register_service(CONTROL_SERVICE, lambda peer: _RequestHandler(self, peer))

    def handle_request(self, connection: Connection, request: ControlMessage | None) -> None:
        if isinstance(request, FindMember):
            holder = self._registry.resolve_name(request.target)
            member = self._membership.get_member(holder.node_id if holder else request.target)
            connection.send_frame(msgspec.msgpack.encode(FoundMember(member if member and member.is_live else None)))
            connection.close()
        elif isinstance(request, StartDrain) and request.node_id is not None:
            self._forward_drain(connection, request.node_id, request.stream_timeout_s)
        elif isinstance(request, StartDrain) and len(self._drain_waiters) < MAX_DRAIN_WAITERS:
            self._drain_waiters[connection] = None
            if request.stream_timeout_s is not None:
                self.limit_stream_wait(request.stream_timeout_s)
            self._drain_task = self._drain_task or asyncio.create_task(self._request_drain())
        elif isinstance(request, DeclareSize):
            connection.send_frame(msgspec.msgpack.encode(self._declare_size(request)))
            connection.close()
        elif isinstance(request, ForgetStores):
            self._forget_tasks.add(task := asyncio.create_task(self._answer_forget(connection, request)))
            task.add_done_callback(self._forget_tasks.discard)
        else:
            connection.abort()

    def remove_waiter(self, connection: Connection) -> None:
        self._drain_waiters.pop(connection, None)
        if forwarded_connection := self._forwarded_connections.pop(connection, None):
            forwarded_connection.abort()

    def cancel_drain_preparation(self) -> None:
        if self._drain_task is not None:
            self._drain_task.cancel()

    def report_drain_finished(self, incomplete_reason: str | None = None) -> None:
        """Reply to each `StartDrain`. The connections stay open until the node's network closes."""
        reply = DrainFinished(self._membership.environment.node_id, incomplete_reason)
        for connection in self._drain_waiters:
            connection.send_frame(msgspec.msgpack.encode(reply))

    def _find_entry_node(self) -> FoundMember:
        entries = self._membership.get_members(ENTRY_ROLE)
        return FoundMember(next((member for member in entries if member.status is MemberStatus.ALIVE), None))

    def _declare_size(self, request: DeclareSize) -> ControlMessage:
        if (setting := self.size_setting) is None:
            return self._find_entry_node()
        if changes := request.changes:
            setting.declare_size(
                changes.get("pipeline_count", setting.size.pipeline_count),
                changes.get("entry_count", setting.size.entry_count),
                self._membership.environment.clock.get_unix_time(),
            )
        return SizeDeclared(setting.size)

    async def _answer_forget(self, connection: Connection, request: ForgetStores) -> None:
        try:
            reply = await self.forget_stores(request.addresses) if self.forget_stores else self._find_entry_node()
            connection.send_frame(msgspec.msgpack.encode(reply))
        finally:
            connection.close()

    def _forward_drain(self, connection: Connection, node_id: NodeId, stream_timeout_s: float | None) -> None:
        member = self._membership.get_member(node_id)
        if member is None or connection in self._forwarded_connections:
            connection.abort()
            self.remove_waiter(connection)
            return
        handler = _ForwardingHandler(self, connection)
        forwarded_connection = self._membership.router.connect(member.address, node_id, CONTROL_SERVICE, handler)
        forwarded_connection.send_frame(msgspec.msgpack.encode(StartDrain(None, stream_timeout_s)))
        self._forwarded_connections[connection] = forwarded_connection

    async def _request_drain(self) -> None:
        try:
            await self._prepare_drain(self._report_delay)
        except Exception:  # The commands fail at once, and the next one starts again.
            self._drain_task = None
            for connection in self._drain_waiters:
                connection.close()
            self._drain_waiters.clear()
            raise
        self.drain_requested.set()

    def _report_delay(self, reason: str) -> None:
        for connection in self._drain_waiters:
            connection.send_frame(msgspec.msgpack.encode(DrainDelayed(reason)))


async def call_node(
    network: Network,
    address: Address,
    node_id: NodeId | None,
    request: ControlMessage,
    timeout_s: float,
    handle_delay: Callable[[str], None] = lambda reason: None,
) -> ControlReply:
    """Send `request`, and return the reply once the node has closed the connection. Raises `ControlError`.

    Each `DrainDelayed` restarts `timeout_s`, and its reason is passed to `handle_delay`.
    """

    def extend_timeout(reason: str) -> None:
        if not timeout.expired():
            timeout.reschedule(asyncio.get_running_loop().time() + timeout_s)
        handle_delay(reason)

    handler = _ReplyHandler(extend_timeout)
    connection = network.connect(address, node_id, CONTROL_SERVICE, handler)
    connection.send_frame(msgspec.msgpack.encode(request))
    try:
        async with asyncio.timeout(timeout_s) as timeout:
            reason = await asyncio.shield(handler.closed)
    except TimeoutError:
        reason = CloseReason.TIMEOUT
    finally:
        connection.abort()
    if handler.reply is None:
        raise ControlError(address, reason)
    return ControlReply(connection.peer_id, handler.reply)


class _RequestHandler:
    def __init__(self, server: ControlServer, connection: Connection) -> None:
        self._server = server
        self._connection = connection

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        self._server.handle_request(self._connection, _decode_message(header))

    def handle_close(self, reason: CloseReason) -> None:
        self._server.remove_waiter(self._connection)


class _ForwardingHandler:
    def __init__(self, server: ControlServer, operator_connection: Connection) -> None:
        self._server = server
        self._operator_connection = operator_connection

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        self._operator_connection.send_frame(bytes(header))

    def handle_close(self, reason: CloseReason) -> None:
        self._operator_connection.close()
        self._server.remove_waiter(self._operator_connection)


class _ReplyHandler:
    def __init__(self, handle_delay: Callable[[str], None]) -> None:
        self._handle_delay = handle_delay
        self.reply: ControlMessage | None = None
        self.closed: asyncio.Future[CloseReason] = asyncio.get_running_loop().create_future()

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        message = _decode_message(header)
        if isinstance(message, DrainDelayed):
            self._handle_delay(message.reason)
        else:
            self.reply = message

    def handle_close(self, reason: CloseReason) -> None:
        self.closed.set_result(reason)


def _decode_message(header: Buffer) -> ControlMessage | None:
    try:
        return _decoder.decode(header)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None

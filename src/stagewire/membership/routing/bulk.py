"""The bulk connections of a link. Large payloads use them, so that they delay no probe and no control message."""

from collections.abc import Callable, Hashable

from stagewire.membership.routing.messages import AttachBulk, encode_message
from stagewire.transport.interface import Buffer, CloseReason, Connection, ConnectionHandler

BULK_SERVICE = "link_bulk"
MAX_BULK_CONNECTION_COUNT = 16
MAX_FLOW_COUNT = 1024

FrameHandler = Callable[[Buffer, memoryview | None], None]


class BulkConnections:
    """Each circuit gets a connection of its own while there are few, because the rate of one falls with distance."""

    def __init__(self, handle_frame: FrameHandler, handle_loss: Callable[[], None]) -> None:
        self.established: list[Connection] = []
        self.has_failed_dial = False  # Since the last that succeeded.
        self.handle_frame = handle_frame
        self._handle_loss = handle_loss
        self._connecting: list[Connection] = []
        self._flow_indexes: dict[Hashable, int] = {}

    @property
    def required_count(self) -> int:
        return min(max(1, len(self._flow_indexes)), MAX_BULK_CONNECTION_COUNT)

    def choose_connection(self, flow: Hashable) -> Connection | None:
        if len(self._flow_indexes) >= MAX_FLOW_COUNT:
            self._flow_indexes.clear()
        index = self._flow_indexes.setdefault(flow, len(self._flow_indexes))
        return self.established[index % len(self.established)] if self.established else None

    def dial_connections(self, count: int, link_number: int, dial: Callable[[ConnectionHandler], Connection]) -> None:
        for _ in range(min(count, MAX_BULK_CONNECTION_COUNT) - len(self.established) - len(self._connecting)):
            handler = _BulkHandler(self)
            handler.connection = dial(handler)
            handler.connection.send_frame(encode_message(AttachBulk(link_number)))
            self._connecting.append(handler.connection)

    def accept_connection(self, connection: Connection, link_number: int) -> ConnectionHandler:
        handler = _BulkHandler(self)
        handler.connection = connection
        connection.send_frame(encode_message(AttachBulk(link_number)))
        self.established.append(connection)
        return handler

    def mark_established(self, connection: Connection) -> None:
        if connection in self._connecting:
            self._connecting.remove(connection)
            self.established.append(connection)
            self.has_failed_dial = False

    def remove_connection(self, connection: Connection) -> None:
        if connection in self._connecting:
            self._connecting.remove(connection)
            self.has_failed_dial = True
        else:
            self.established.remove(connection)
            self._handle_loss()

    def close(self) -> None:
        for connection in (*self._connecting, *self.established):
            connection.abort()


class _BulkHandler:
    connection: Connection

    def __init__(self, owner: BulkConnections) -> None:
        self._owner = owner

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        self._owner.mark_established(self.connection)
        self._owner.handle_frame(header, payload)

    def handle_close(self, reason: CloseReason) -> None:
        self._owner.remove_connection(self.connection)

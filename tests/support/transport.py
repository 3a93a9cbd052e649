"""Recording handlers and a TCP proxy for tests of the socket transport."""

import asyncio
import json
from contextlib import asynccontextmanager, suppress

from stagewire.transport.address import parse_address

SERVICE = "test"


async def wait_until(predicate, timeout_s=20):
    async with asyncio.timeout(timeout_s):
        while not predicate():
            await asyncio.sleep(0.005)


class RecordingHandler:
    def __init__(self):
        self.frames = []
        self.close_reasons = []

    def handle_frame(self, header, payload):
        self.frames.append((bytes(header), payload))

    def handle_close(self, reason):
        self.close_reasons.append(reason)

    async def wait_for_close(self):
        await wait_until(lambda: self.close_reasons)
        (reason,) = self.close_reasons
        return reason


class RecordingNode:
    """An environment that records the datagrams, connections and frames that it receives."""

    def __init__(self, environment):
        self.environment = environment
        self.node_id = environment.node_id
        self.network = environment.network
        self.address = environment.network.address
        self.handler = RecordingHandler()
        self.accepted_connections = []
        self.datagrams = []
        self.network.register_service(SERVICE, self._accept_connection)
        self.network.set_datagram_handler(lambda *datagram: self.datagrams.append(datagram))

    def dial_address(self, address, recipient_id=None, service=SERVICE):
        handler = RecordingHandler()
        return self.network.connect(address, recipient_id, service, handler), handler

    def _accept_connection(self, connection):
        self.accepted_connections.append(connection)
        return self.handler


class EventReader:
    def __init__(self, capfd):
        self._capfd = capfd
        self._events = []

    def find_events(self, event, **fields):
        self._events += [json.loads(line) for line in self._capfd.readouterr().err.splitlines()]
        return [line for line in self._events if {"event": event, **fields}.items() <= line.items()]


@asynccontextmanager
async def open_proxy(target_address, transform, delay_s=0):
    """Yield the address of a TCP proxy that forwards each chunk as `transform(is_from_dialer, data)` after a delay."""

    async def copy_stream(reader, writer, is_from_dialer):
        with suppress(ConnectionError):
            while (data := await reader.read(2**16)) and not writer.is_closing():
                await asyncio.sleep(delay_s)
                writer.write(transform(is_from_dialer, data))
        writer.close()

    async def handle_client(client_reader, client_writer):
        target_reader, target_writer = await asyncio.open_connection(*parse_address(target_address))
        await asyncio.gather(
            copy_stream(client_reader, target_writer, True), copy_stream(target_reader, client_writer, False)
        )

    server = await asyncio.start_server(handle_client, "127.0.0.1", 0)
    try:
        yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
    finally:
        server.close()

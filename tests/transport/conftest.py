import socket
from contextlib import AsyncExitStack

import pytest
import uvloop

from stagewire.transport.environment import open_environment
from stagewire.transport.keys import generate_cluster_key, parse_cluster_keys
from stagewire.transport.line_writer import LineWriter
from tests.support.transport import EventReader, RecordingNode


def pytest_asyncio_loop_factories(config, item):
    return {"uvloop": uvloop.new_event_loop}


@pytest.fixture
def cluster_keys():
    return parse_cluster_keys(generate_cluster_key())


@pytest.fixture
def events(capfd, monkeypatch):
    """Waits for each write, because `capfd` loses what a thread writes while it reads."""
    write_line = LineWriter.write_line
    monkeypatch.setattr(LineWriter, "write_line", lambda writer, line: (write_line(writer, line), writer.flush(30)))
    return EventReader(capfd)


@pytest.fixture
async def start_node(cluster_keys, events):
    async with AsyncExitStack() as cleanup:

        async def start_node(listen="127.0.0.1:0", advertise=None, keys=cluster_keys):
            return RecordingNode(await cleanup.enter_async_context(open_environment(listen, advertise, keys)))

        yield start_node


@pytest.fixture
def bound_socket():
    """A TCP socket that holds a port and refuses connections until the test calls `listen`."""
    with socket.socket() as stream_socket:
        stream_socket.bind(("127.0.0.1", 0))
        yield stream_socket


@pytest.fixture
def bound_address(bound_socket):
    return f"127.0.0.1:{bound_socket.getsockname()[1]}"

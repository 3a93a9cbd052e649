"""`stagewire drain` with a DNS name that has several IP addresses."""

import asyncio
import contextlib
import socket
import sys

import pytest

from stagewire.cli.drain import _drain_node
from stagewire.config import Config
from stagewire.errors import UsageError
from stagewire.launcher.processes import PortAllocator
from stagewire.node.stage_node import StageNode
from stagewire.transport.environment import open_environment
from stagewire.transport.keys import CLUSTER_KEY_VARIABLE, generate_cluster_key

pytestmark = [pytest.mark.extended, pytest.mark.skipif(sys.platform != "linux", reason="needs 127.0.0.2")]

IP_ADDRESSES = ["127.0.0.1", "127.0.0.2"]


@pytest.fixture
def port(monkeypatch):
    get_address_info = socket.getaddrinfo

    def resolve_host(host, *arguments, **options):
        hosts = IP_ADDRESSES if host == "nodes.test" else [host]
        return [row for each in hosts for row in get_address_info(each, *arguments, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_host)
    monkeypatch.setenv(CLUSTER_KEY_VARIABLE, generate_cluster_key())
    with contextlib.closing(PortAllocator()) as allocator:
        yield allocator.allocate_port()


@contextlib.asynccontextmanager
async def open_node(address):
    async with open_environment(address) as environment:
        node = StageNode(environment, Config(), seeds=[address])
        try:
            yield node
        finally:
            await node.stop()


async def test_name_of_two_nodes_is_refused(port):
    async with open_node(f"127.0.0.1:{port}") as first, open_node(f"127.0.0.2:{port}") as second:
        with pytest.raises(UsageError, match=f"2 nodes: give one of 127.0.0.1:{port}, 127.0.0.2:{port}"):
            await _drain_node(f"nodes.test:{port}", [], None)
        assert not first.control.drain_requested.is_set() and not second.control.drain_requested.is_set()


async def test_name_with_an_unused_address_drains_its_node(port):
    async with open_node(f"127.0.0.1:{port}") as node:
        command = asyncio.create_task(_drain_node(f"nodes.test:{port}", [], None))
        await node.control.drain_requested.wait()
        node.control.report_drain_finished()
    await command

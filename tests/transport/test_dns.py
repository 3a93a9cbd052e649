"""Names whose lookups hang, or whose results have expired."""

import asyncio
import socket
import threading

import pytest

from stagewire.transport import resolver
from stagewire.transport.address import parse_address
from stagewire.transport.interface import CloseReason


@pytest.fixture
def name_resolver():
    return resolver.Resolver(socket.AF_INET, lambda event, **fields: None)


async def test_lookups_that_hang_delay_no_other_name(monkeypatch, name_resolver):
    has_ended = threading.Event()

    def get_address_info(host, *arguments):
        if host != "healthy.invalid":
            has_ended.wait()
            raise socket.gaierror(socket.EAI_AGAIN, "temporary failure")
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", 0))]

    monkeypatch.setattr(socket, "getaddrinfo", get_address_info)
    lookups = [asyncio.create_task(name_resolver.resolve_host(f"lost-{index}.invalid")) for index in range(64)]
    try:
        assert await asyncio.wait_for(name_resolver.resolve_host("healthy.invalid"), 20) == ["127.0.0.1"]
    finally:
        has_ended.set()
    assert not any(await asyncio.gather(*lookups))


async def test_datagram_for_an_expired_result_also_goes_to_the_new_address(monkeypatch, name_resolver):
    results, destinations = iter(["127.0.0.1", "127.0.0.1", "127.0.0.2"]), []

    async def look_up_host(host):
        return [next(results)]

    monkeypatch.setattr(resolver, "look_up_host", look_up_host)
    monkeypatch.setattr(resolver, "CACHE_LIFETIME_S", 0)
    for _ in range(3):
        destinations.append([])
        name_resolver.call_when_resolved("node.invalid", destinations[-1].extend)
        await name_resolver.resolve_host("node.invalid")
    assert destinations == [["127.0.0.1"], ["127.0.0.1"], ["127.0.0.1", "127.0.0.2"]]


@pytest.mark.parametrize(
    ("listen", "reason"), [("127.0.0.1:0", CloseReason.MISDIRECTED), ("localhost:0", CloseReason.WRONG_RECIPIENT)]
)
async def test_only_a_node_that_advertises_the_dialed_name_is_a_wrong_recipient(start_node, listen, reason):
    client, server = await start_node(), await start_node(listen)
    _, handler = client.dial_address(f"localhost:{parse_address(server.address)[1]}", recipient_id="0" * 16)
    assert await handler.wait_for_close() is reason

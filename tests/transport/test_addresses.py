import errno
import os
import socket

import pytest

from stagewire.errors import UsageError
from stagewire.transport import resolver, sockets
from stagewire.transport.address import format_address, parse_address
from tests.support.transport import wait_until


@pytest.mark.parametrize(("text", "expected"), [("a-1.example:7", ("a-1.example", 7)), ("[::1]:0", ("::1", 0))])
def test_address_round_trip(text, expected):
    assert parse_address(text) == expected
    assert format_address(*expected) == text


@pytest.mark.parametrize("text", ["", "host", ":7", "host:", "host:65536", "::1:7", "[x]:7", "http://a:7", "a:7\n"])
def test_invalid_address_is_rejected(text):
    with pytest.raises(UsageError, match="invalid address"):
        parse_address(text)


@pytest.mark.parametrize("socket_type", [socket.SOCK_STREAM, socket.SOCK_DGRAM])
async def test_port_in_use_is_named(start_node, socket_type):
    with socket.socket(type=socket_type) as occupant:
        occupant.bind(("127.0.0.1", 0))
        with pytest.raises(UsageError, match="already in use"):
            await start_node(format_address(*occupant.getsockname()))


def test_wildcard_needs_an_unambiguous_advertised_address(monkeypatch):
    interface_addresses = ["192.0.2.1"]
    monkeypatch.setattr(sockets, "_list_interface_addresses", lambda family: interface_addresses)
    assert sockets.choose_advertised_address("0.0.0.0:0", None, 7) == "192.0.2.1:7"
    interface_addresses.append("192.0.2.2")
    assert sockets.choose_advertised_address("0.0.0.0:7", "name:8", 7) == "name:8"
    with pytest.raises(UsageError, match=r"needs --advertise.*192.0.2.1, 192.0.2.2"):
        sockets.choose_advertised_address("0.0.0.0:7", None, 7)
    with pytest.raises(UsageError, match="is a wildcard"):
        sockets.choose_advertised_address("0.0.0.0:7", "0.0.0.0:7", 7)


async def test_first_datagram_and_connection_reach_a_dns_name(start_node):
    client, server = await start_node(), await start_node("localhost:0")
    assert server.address.startswith("localhost:")
    client.network.send_datagram(server.address, b"payload")
    connection, _ = client.dial_address(server.address)
    await wait_until(lambda: server.datagrams and connection.peer_id)
    assert server.datagrams == [(client.node_id, client.address, b"payload")]


async def test_resolver_follows_changes_and_keeps_its_result_during_an_outage(monkeypatch):
    results = iter([None, ["192.0.2.1"], None, ["192.0.2.2"]])

    async def look_up_host(host):
        if result := next(results):
            return result
        raise socket.gaierror(socket.EAI_AGAIN, "temporary failure")

    monkeypatch.setattr(resolver, "look_up_host", look_up_host)
    monkeypatch.setattr(resolver, "CACHE_LIFETIME_S", 0)
    logged_events = []
    name_resolver = resolver.Resolver(socket.AF_INET, lambda event, **fields: logged_events.append(event))
    resolved = [await name_resolver.resolve_host("seed") for _ in range(4)]
    assert resolved == [[], ["192.0.2.1"], ["192.0.2.1"], ["192.0.2.2"]]
    assert logged_events == ["dns_lookup_failed"] * 2


@pytest.mark.parametrize(
    ("address", "bound_host", "expected"),
    [
        ("192.0.2.1:31000", "0.0.0.0", ("10.0.0.2:7",)),
        ("192.0.2.1:31000", "10.0.0.3", ("10.0.0.3:7",)),
        ("10.0.0.2:7", "0.0.0.0", ()),
        ("localhost:8", "0.0.0.0", ()),
        ("192.0.2.1:31000", "127.0.0.1", ()),
    ],
)
async def test_own_addresses_are_alternatives_only_behind_a_router(monkeypatch, address, bound_host, expected):
    monkeypatch.setattr(sockets, "_list_interface_addresses", lambda family: ["10.0.0.2"])
    assert await sockets.list_alternative_addresses(address, [], bound_host, 7) == expected


async def test_advertise_takes_several_addresses(start_node):
    node = await start_node(advertise="127.0.0.2:8,127.0.0.3:9")
    assert (node.address, node.network.alternative_addresses) == ("127.0.0.2:8", ("127.0.0.3:9",))
    with pytest.raises(UsageError, match="exceed 100 bytes"):
        await start_node(advertise=f"127.0.0.2:8,{'a' * 100}:9")


async def test_unsolicited_datagram_comes_from_another_port(start_node):
    node = await start_node()
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind(("127.0.0.1", 0))
        receiver.settimeout(5)
        source_addresses = []
        for send in (node.network.send_datagram, node.network.send_unsolicited_datagram):
            send(format_address(*receiver.getsockname()), b"")
            source_addresses.append(format_address(*receiver.recvfrom(2000)[1]))
    assert source_addresses[0] == node.address != source_addresses[1]


@pytest.fixture
def require_ipv6():
    try:
        with socket.socket(socket.AF_INET6) as stream_socket:
            stream_socket.bind(("::1", 0))
    except OSError:
        pytest.skip("this machine has no IPv6 loopback address")


@pytest.mark.parametrize("listen_addresses", [("127.0.0.1:0", "[::1]:0"), ("[::1]:0", "localhost:0")])
async def test_ipv4_and_ipv6_nodes_reach_each_other(require_ipv6, start_node, events, listen_addresses):
    first, second = [await start_node(address) for address in listen_addresses]
    connections = []
    for sender, recipient in ((first, second), (second, first)):
        sender.network.send_datagram(recipient.address, b"payload")
        connections.append(sender.dial_address(recipient.address)[0])
    await wait_until(lambda: first.datagrams and second.datagrams and all(c.peer_id for c in connections))
    assert first.datagrams == [(second.node_id, second.address, b"payload")]
    assert not events.find_events("address_unreachable")


async def test_an_address_family_that_the_host_lacks_is_logged(start_node, events, monkeypatch):
    node = await start_node()

    def create_socket(family, socket_type):
        raise OSError(errno.EAFNOSUPPORT, os.strerror(errno.EAFNOSUPPORT))

    with monkeypatch.context() as patches:
        patches.setattr(socket, "socket", create_socket)
        node.network.send_datagram("[::1]:7", b"payload")
    (event,) = events.find_events("address_unreachable", address="[::1]:7")
    assert "IPv6" in event["detail"]
    assert os.strerror(errno.EAFNOSUPPORT) in event["detail"]


async def test_port_check_needs_no_answer_from_the_process(start_node, events, bound_socket, bound_address):
    node, peer = await start_node(), await start_node()
    results = []
    node.network.check_port(peer.address, results.append).cancel()
    node.network.check_port(bound_address, results.append)
    await wait_until(lambda: results)
    bound_socket.listen()  # Nothing accepts the connection, as in a frozen process.
    for address in (bound_address, peer.address):
        node.network.check_port(address, results.append)
    await wait_until(lambda: len(results) == 3)
    assert results == [False, True, True]
    assert not events.find_events("connection_rejected")

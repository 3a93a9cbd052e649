"""The `reason` of `advertise_unreachable`, on real sockets."""

import contextlib

from stagewire.membership import Membership
from stagewire.transport import sockets
from stagewire.transport.address import format_address
from stagewire.transport.environment import open_environment
from tests.support.transport import open_proxy, wait_until


async def test_unreachable_advertised_address_is_reported(cluster_keys, start_node, events, bound_address):
    async def start_member(listen="127.0.0.1:0", advertise=None, role="stage"):
        environment = await cleanup.enter_async_context(open_environment(listen, advertise, cluster_keys))
        member = Membership(environment, role=role, seeds=seeds)
        member.start()
        cleanup.callback(member.stop)
        return member

    other_node, seeds = await start_node(), []
    stream_socket, datagram_socket = await sockets.bind_sockets("127.0.0.1:0")
    forwarded_address = format_address(*stream_socket.getsockname())
    async with (
        open_proxy(forwarded_address, lambda is_from_dialer, data: data) as proxy_address,
        contextlib.AsyncExitStack() as cleanup,
    ):
        stream_socket.close()
        datagram_socket.close()
        seeds.append((await start_member(role="entry")).local_record.address)
        await start_member(forwarded_address, advertise=proxy_address)
        await start_member(advertise=bound_address)
        await start_member(advertise=other_node.address)
        await wait_until(lambda: len(events.find_events("advertise_unreachable")) >= 3)
    assert {event["address"]: event["reason"] for event in events.find_events("advertise_unreachable")} == {
        proxy_address: "udp_blocked",
        bound_address: "refused",
        other_node.address: "wrong_recipient",
    }

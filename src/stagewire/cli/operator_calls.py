"""What the commands that call nodes with the cluster key have in common."""

import contextlib
import socket
from contextlib import AbstractAsyncContextManager
from typing import TypeVar

from stagewire.errors import UsageError
from stagewire.node.control import ControlError, ControlMessage, FoundMember, call_node
from stagewire.transport.address import format_address, parse_address
from stagewire.transport.environment import open_environment
from stagewire.transport.interface import Address, Environment
from stagewire.transport.resolver import look_up_host

T = TypeVar("T")


class _NullEventLog:
    """A command is not a node: it reports a failed connection as one error line."""

    def write_event(self, event: str, /, **fields: object) -> None:
        pass


def open_operator_environment() -> AbstractAsyncContextManager[Environment]:
    return open_environment("127.0.0.1:0", log=_NullEventLog())


async def resolve_address(address: Address) -> Address:
    """Replace a name that has only IPv6 addresses, which the network of a command would not find."""
    host, port = parse_address(address)
    with contextlib.suppress(OSError):
        ip_addresses = await look_up_host(host, socket.AF_UNSPEC)
        if all(":" in ip_address for ip_address in ip_addresses):
            return format_address(ip_addresses[0], port)
    return address


async def call_entry_node(seeds: list[Address], request: ControlMessage, reply_type: type[T], timeout_s: float) -> T:
    """Return the reply of the first entry node that answers. Raises `ControlError` or `UsageError`."""
    errors, candidates = [], list(seeds)
    async with open_operator_environment() as environment:
        for candidate in candidates:  # A stage node adds an entry node.
            try:
                _, reply = await call_node(
                    environment.network, await resolve_address(candidate), None, request, timeout_s
                )
            except ControlError as error:
                errors.append(error)
                continue
            if isinstance(reply, reply_type):
                return reply
            if isinstance(reply, FoundMember) and reply.member and reply.member.address not in candidates:
                candidates.append(reply.member.address)
    raise errors[0] if errors else UsageError("the nodes in --seeds know no live entry node: start one")

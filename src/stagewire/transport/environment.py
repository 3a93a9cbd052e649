"""Assembles the `Environment` of a real process."""

import asyncio
import secrets
from collections.abc import AsyncIterator, Coroutine
from contextlib import AsyncExitStack, asynccontextmanager, closing
from random import Random
from typing import Any, TypeVar

import uvloop

from stagewire.transport.allocator import configure_allocator
from stagewire.transport.clock import SystemClock
from stagewire.transport.event_log import RateLimitedLog, StderrEventLog, list_error_locations
from stagewire.transport.interface import Address, Environment, EventLog
from stagewire.transport.keys import ClusterKeys, load_cluster_keys
from stagewire.transport.network import SocketNetwork
from stagewire.transport.sockets import (
    bind_sockets,
    choose_advertised_address,
    list_alternative_addresses,
    raise_descriptor_limit,
)

_Result = TypeVar("_Result")


def run_event_loop(coroutine: Coroutine[Any, Any, _Result]) -> _Result:
    return uvloop.run(coroutine)


@asynccontextmanager
async def open_environment(
    listen: Address, advertise: Address | None = None, keys: ClusterKeys | None = None, *, log: EventLog | None = None
) -> AsyncIterator[Environment]:
    """Listen on `listen` with a new node id. `keys` defaults to those in the process environment, `log` to stderr.

    `advertise` may list several addresses, separated by commas. The first identifies the node.
    Raises `UsageError` for missing or invalid keys and for an unusable address.
    """
    keys = keys or load_cluster_keys()
    node_id = secrets.token_hex(8)
    raise_descriptor_limit()
    configure_allocator()

    def count_event(event: str, **fields: Any) -> None:
        rate_limited_log.count_event(event, **fields)

    async with AsyncExitStack() as cleanup:
        log = log or cleanup.enter_context(closing(StderrEventLog(node_id)))
        stream_socket, datagram_socket = await bind_sockets(listen)
        cleanup.enter_context(stream_socket)
        cleanup.enter_context(datagram_socket)
        bound_host, bound_port = stream_socket.getsockname()[:2]
        advertised, *further = advertise.split(",") if advertise else [""]
        address = choose_advertised_address(listen, advertised, bound_port)
        further = [choose_advertised_address(listen, each, bound_port) for each in further]
        alternatives = await list_alternative_addresses(address, further, bound_host, bound_port)
        network = SocketNetwork(node_id, address, keys, stream_socket, datagram_socket, count_event, alternatives)
        environment = Environment(node_id, SystemClock(), Random(), network, log)
        rate_limited_log = RateLimitedLog(environment)
        cleanup.callback(rate_limited_log.flush)
        cleanup.push_async_callback(network.close)
        await network.start()
        yield environment


def get_cluster_keys(environment: Environment) -> ClusterKeys:
    """Return the current keys of an environment from `open_environment`."""
    assert isinstance(environment.network, SocketNetwork)
    return environment.network.keys


def set_cluster_keys(environment: Environment, keys: ClusterKeys) -> None:
    """Replace the keys of an environment from `open_environment`."""
    assert isinstance(environment.network, SocketNetwork)
    environment.network.set_keys(keys)


def log_unhandled_exceptions(environment: Environment) -> None:
    """Report the running loop's unhandled exceptions as events, without their messages, which may quote a prompt."""

    def handle_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        error = context.get("exception")
        if error is None:
            environment.log.write_event("event_loop_warning", detail=context["message"])
            return
        environment.log.write_event(
            "unhandled_exception", error_type=type(error).__name__, traceback=list_error_locations(error)
        )

    asyncio.get_running_loop().set_exception_handler(handle_exception)

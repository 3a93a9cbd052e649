"""`stagewire drain`: drains a node from any machine that has the cluster key."""

import asyncio
import contextlib
import socket
import sys
import time
from typing import Annotated

import typer

from stagewire.cli.node_options import parse_seeds
from stagewire.cli.operator_calls import open_operator_environment, resolve_address
from stagewire.errors import UsageError
from stagewire.membership.records import MemberRecord
from stagewire.node.control import ControlError, DrainFinished, FindMember, FoundMember, StartDrain, call_node
from stagewire.transport.address import format_address, parse_address
from stagewire.transport.environment import run_event_loop
from stagewire.transport.interface import Address, Network, NodeId
from stagewire.transport.resolver import look_up_host

LOOKUP_TIMEOUT_S = 5.0
EXIT_TIMEOUT_S = 30.0
DELAY_NOTICE_INTERVAL_S = 5.0


def run_drain(
    target: Annotated[
        str, typer.Argument(help="A node's --listen address, a node id, or a name such as pipeline/17/stage/3.")
    ],
    seeds: Annotated[
        str | None, typer.Option(metavar="HOST:PORT,...", help="The --listen addresses of some nodes.")
    ] = None,
    timeout: Annotated[
        float | None,
        typer.Option(
            metavar="SECONDS", help="Reset an entry node's remaining streams after this time. Default: never."
        ),
    ] = None,
) -> None:
    """Move a node's work elsewhere, and wait until it has stopped. Requires STAGEWIRE_CLUSTER_KEY.

    A node id or a name is looked up through --seeds.
    """
    if timeout is not None and not timeout >= 0:
        raise UsageError(f"--timeout must be at least 0 seconds, but is {timeout:g}")
    seed_addresses = [] if seeds is None else parse_seeds(seeds)
    if _is_address(target):
        parse_address(target)
    elif not seed_addresses:
        raise UsageError(f"{target!r} is not HOST:PORT, so --seeds is required to look it up")
    try:
        run_event_loop(_drain_node(target, seed_addresses, timeout))
    except ControlError as error:
        raise SystemExit(f"error: {error}") from error


def _is_address(target: str) -> bool:
    return ":" in target


async def _drain_node(target: str, seeds: list[Address], stream_timeout_s: float | None) -> None:
    notice_at = time.monotonic() + DELAY_NOTICE_INTERVAL_S

    def print_delay(reason: str) -> None:
        nonlocal notice_at
        if time.monotonic() >= notice_at:
            notice_at = time.monotonic() + DELAY_NOTICE_INTERVAL_S
            print(f"Still serving: {reason}. SIGTERM stops the node within 25 s.", file=sys.stderr)

    async with open_operator_environment() as environment:
        address = dial_address = target
        node_id, request = None, StartDrain(None, stream_timeout_s)
        if _is_address(target):
            await _check_single_node(environment.network, target)
        else:
            dial_address, member = await _find_member(environment.network, target, seeds)
            address = member.qualified_address
            if member.routes.accepts_connections:
                dial_address, node_id = member.address, member.node_id
            else:
                request = StartDrain(member.node_id, stream_timeout_s)
        _, reply = await call_node(
            environment.network, await resolve_address(dial_address), node_id, request, EXIT_TIMEOUT_S, print_delay
        )
    assert isinstance(reply, DrainFinished)
    if reply.incomplete_reason is not None:
        raise SystemExit(
            f"error: node {reply.node_id} at {address} stopped before its drain was complete, "
            f"so keep its data directory, if it has one: {reply.incomplete_reason}"
        )
    print(f"Node {reply.node_id} at {address} has drained and stopped.")


async def _check_single_node(network: Network, address: Address) -> None:
    """Raise `UsageError` if different nodes answer at the IP addresses of the host in `address`."""
    host, port = parse_address(address)
    node_addresses: dict[NodeId | None, Address] = {}

    async def identify_node(candidate: Address) -> None:
        with contextlib.suppress(ControlError):
            reply = await call_node(network, candidate, None, FindMember(""), LOOKUP_TIMEOUT_S)
            node_addresses[reply.sender_id] = candidate

    with contextlib.suppress(OSError):
        if len(ip_addresses := await look_up_host(host, socket.AF_UNSPEC)) > 1:
            await asyncio.gather(*(identify_node(format_address(ip_address, port)) for ip_address in ip_addresses))
    if len(node_addresses) > 1:
        choices = ", ".join(sorted(node_addresses.values()))
        raise UsageError(f"{address} resolves to {len(node_addresses)} nodes: give one of {choices}")


async def _find_member(network: Network, target: str, seeds: list[Address]) -> tuple[Address, MemberRecord]:
    """Return the seed that knows `target`, and its record."""
    errors = []
    for seed in seeds:
        try:
            _, reply = await call_node(network, await resolve_address(seed), None, FindMember(target), LOOKUP_TIMEOUT_S)
        except ControlError as error:
            errors.append(error)
            continue
        if isinstance(reply, FoundMember) and reply.member is not None:
            return seed, reply.member
    if len(errors) == len(seeds):
        raise errors[0]
    raise UsageError(f"no live node has the id or name {target!r}: see `stagewire status`")

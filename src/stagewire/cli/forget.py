"""`stagewire forget`: lets the request log continue without entry nodes that are gone for good."""

import re
from typing import Annotated

import typer

from stagewire.cli.node_options import parse_seeds
from stagewire.cli.operator_calls import call_entry_node
from stagewire.errors import UsageError
from stagewire.node.control import ControlError, ForgetFinished, ForgetStores
from stagewire.transport.address import parse_address
from stagewire.transport.environment import run_event_loop

FORGET_TIMEOUT_S = 60.0
STORE_ID_PATTERN = "[0-9a-f]{16}"  # Format 1 saved no addresses, so `status` names its stores by id.


def run_forget(
    addresses: Annotated[
        list[str], typer.Argument(metavar="ADDRESS...", help="The --listen addresses that `stagewire status` names.")
    ],
    seeds: Annotated[str, typer.Option(metavar="HOST:PORT,...", help="The --listen addresses of some live nodes.")],
) -> None:
    """Declare entry nodes and their data directories gone for good. Requires STAGEWIRE_CLUSTER_KEY.

    Never forget a node that is only cut off: the requests, cancels and deletes that only it knows are missing until
    it returns, and a request may end differently on each side.
    """
    for address in addresses:
        if not re.fullmatch(STORE_ID_PATTERN, address):
            parse_address(address)
    try:
        request = ForgetStores(list(dict.fromkeys(addresses)))
        reply = run_event_loop(call_entry_node(parse_seeds(seeds), request, ForgetFinished, FORGET_TIMEOUT_S))
    except ControlError as error:
        raise SystemExit(f"error: {error}") from error
    for address, group_count in reply.group_counts.items():
        print(f"Forgot {address}, a member of {group_count} group{'' if group_count == 1 else 's'}.")
    if reply.errors:
        raise UsageError("; ".join(reply.errors))
    if reply.missing_addresses:
        raise SystemExit(f"error: some groups still lack a majority, without {', '.join(reply.missing_addresses)}")

"""`stagewire resize`: declares the size that the cluster should have, so that scaling in is no fault."""

from typing import Annotated

import typer

from stagewire.cli.node_options import parse_seeds
from stagewire.cli.operator_calls import call_entry_node
from stagewire.entry.size_setting import DeclaredSize
from stagewire.errors import UsageError
from stagewire.node.control import ControlError, DeclareSize, SizeDeclared
from stagewire.transport.environment import run_event_loop

RESIZE_TIMEOUT_S = 10.0
AUTOMATIC = "auto"
MAX_COUNT = 2**24


def run_resize(
    seeds: Annotated[str, typer.Option(metavar="HOST:PORT,...", help="The --listen addresses of some live nodes.")],
    pipelines: Annotated[str | None, typer.Option(metavar="COUNT|auto", help="The expected pipelines.")] = None,
    entry_nodes: Annotated[str | None, typer.Option(metavar="COUNT|auto", help="The expected entry nodes.")] = None,
) -> None:
    """Set the size below which the cluster is degraded. It starts and stops no node. Requires STAGEWIRE_CLUSTER_KEY.

    `auto`, the default, expects the highest count of the last 24 hours. Without a count, print the setting.
    """
    options = {"pipeline_count": ("--pipelines", pipelines), "entry_count": ("--entry-nodes", entry_nodes)}
    changes = {field: _parse_count(name, text) for field, (name, text) in options.items() if text is not None}
    try:
        reply = run_event_loop(
            call_entry_node(parse_seeds(seeds), DeclareSize(changes), SizeDeclared, RESIZE_TIMEOUT_S)
        )
    except ControlError as error:
        raise SystemExit(f"error: {error}") from error
    print(_describe_size(reply.size))


def _parse_count(option_name: str, text: str) -> int | None:
    if text == AUTOMATIC:
        return None
    if not (text.isascii() and text.isdigit() and len(text) < 9 and 1 <= int(text) <= MAX_COUNT):
        raise UsageError(
            f"{option_name} must be an integer from 1 to {MAX_COUNT} or {AUTOMATIC!r}, but is {text!r:.40}"
        )
    return int(text)


def _describe_size(size: DeclaredSize) -> str:
    pipelines, entry_nodes = size.pipeline_count or AUTOMATIC, size.entry_count or AUTOMATIC
    return f"Expected pipelines: {pipelines}. Expected entry nodes: {entry_nodes}."

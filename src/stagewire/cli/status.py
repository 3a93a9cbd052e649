"""`stagewire status`: one entry node's view of the cluster."""

import json
import time
from collections import Counter
from typing import Annotated, Any

import typer
from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.table import Column, Table
from rich.text import Text

from stagewire.client import Client, ClientError, StatusError
from stagewire.errors import UsageError
from stagewire.pipeline.names import ENTRY_ROLE, STAGE_ROLE
from stagewire.transport.keys import read_secret

WATCH_INTERVAL_S = 1.0
_STAGE_SYMBOLS = {"alive": ("#", "green"), "suspect": ("?", "yellow")}
_VACANT_SYMBOL = (".", "red")

Json = dict[str, Any]


def run_status(
    entries: Annotated[
        str, typer.Option(metavar="URL,...", help="The entry nodes' HTTP addresses.")
    ] = "http://127.0.0.1:8000",
    watch: Annotated[bool, typer.Option("--watch", help="Refresh every second until Ctrl-C.")] = False,
    members: Annotated[bool, typer.Option("--members", help="List every member, not only unhealthy ones.")] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print each view as one line of JSON.")] = False,
) -> None:
    """Show each pipeline, and why it is not ready. The API key is read from STAGEWIRE_API_KEY."""
    console = Console(markup=False, emoji=False, highlight=False)
    if not console.is_terminal:
        console.width = 1000  # Keeps each row on one line.
    with Client(entries, read_secret("STAGEWIRE_API_KEY")) as client:
        if watch and console.is_terminal and not as_json:
            with Live(console=console, auto_refresh=False) as live:
                while True:
                    live.update(render_view(_fetch_view(client, watch), members), refresh=True)
                    time.sleep(WATCH_INTERVAL_S)
        while True:
            view = _fetch_view(client, watch)
            if as_json:
                print(json.dumps(view), flush=True)
            else:
                console.print(render_view(view, members))
            if not watch:
                return
            time.sleep(WATCH_INTERVAL_S)


def _fetch_view(client: Client, is_watching: bool) -> Json:
    """Return the body of /v1/cluster. While watching, an outage is returned as `{"error": MESSAGE}`."""
    try:
        return client.get_cluster()
    except ClientError as error:
        if isinstance(error, StatusError) and error.status == 401:
            raise UsageError("the entry nodes require a valid API key in STAGEWIRE_API_KEY") from error
        if is_watching:
            return {"error": str(error)}
        raise SystemExit(f"error: {error}") from error


def render_view(view: Json, lists_all_members: bool) -> RenderableType:
    if "error" in view:
        return Text(f"error: {view['error']}", "red")
    sections: list[RenderableType] = [Text(_summarize_cluster(view), "bold")]
    if view["pipelines"]:
        sections += ["", _render_pipelines(view), Text("Stages: # alive, ? suspect, . vacant", "dim")]
    else:
        sections.append(f"No pipeline has formed: one needs {view['stage_count']} stage nodes with this [model] table.")
    members = [member for member in view["members"] if lists_all_members or member["status"] in ("suspect", "dead")]
    if members:
        sections += ["", _render_members(members)]
    return Group(*sections)


def _summarize_cluster(view: Json) -> str:
    live_members = [member for member in view["members"] if member["status"] in ("alive", "suspect")]
    role_counts = Counter(member["role"] for member in live_members)
    spare_count = sum(member["role"] == STAGE_ROLE and member["name"] is None for member in live_members)
    ready_count = sum(pipeline["ready"] for pipeline in view["pipelines"])
    return (
        f"Model {view['model']}: {ready_count} of {len(view['pipelines'])} pipelines ready. "
        f"Nodes: {role_counts[STAGE_ROLE]} stage ({spare_count} spare), {role_counts[ENTRY_ROLE]} entry."
    )


def _render_pipelines(view: Json) -> Table:
    symbols = {member["node_id"]: _STAGE_SYMBOLS.get(member["status"]) for member in view["members"]}
    table = _create_table("PIPELINE", "STATE", "STAGES", "STREAMS", "TOKEN TIME", "EPOCH", "REASON")
    # Pipelines that are not ready come first, so that they are visible in a terminal with fewer rows than pipelines.
    for pipeline in sorted(view["pipelines"], key=lambda pipeline: (pipeline["ready"], pipeline["pipeline"])):
        table.add_row(
            str(pipeline["pipeline"]),
            Text("ready", "green") if pipeline["ready"] else Text("not ready", "red"),
            Text.assemble(*(symbols.get(node_id) or _VACANT_SYMBOL for node_id in pipeline["stages"])),
            str(pipeline["sequence_count"]),
            f"{pipeline['token_time_s'] * 1000:.1f} ms" if pipeline["ready"] else "-",
            str(pipeline["epoch"]),
            pipeline["reason"],
        )
    return table


def _render_members(members: list[Json]) -> Table:
    table = _create_table("NODE ID", "ADDRESS", "ROLE", "STATUS", "NAME", "SITE")
    for member in sorted(members, key=lambda member: (member["role"], member["name"] or "", member["address"])):
        table.add_row(*(member[key] or "-" for key in ("node_id", "address", "role", "status", "name", "site")))
    return table


def _create_table(*headers: str) -> Table:
    """Return a borderless table in which only the last column wraps."""
    columns = [Column(header, no_wrap=header != headers[-1], overflow="fold") for header in headers]
    return Table(*columns, box=None, pad_edge=False)

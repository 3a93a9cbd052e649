"""`stagewire status`: prints the body of `GET /v1/cluster`, in which the entry node has diagnosed the cluster."""

import json
import time
from typing import Annotated, Any

import typer
from rich.console import Console, Group, RenderableType
from rich.filesize import decimal as format_bytes
from rich.live import Live
from rich.table import Column, Table
from rich.text import Text

from stagewire.api.api_keys import load_client_key
from stagewire.client import Client, ClientError, StatusError
from stagewire.errors import UsageError

WATCH_INTERVAL_S = 1.0
LISTED_EVENT_COUNT = 5
_HEALTH_STYLES = {"healthy": "bold green", "degraded": "bold yellow", "down": "bold red"}
_SEVERITY_STYLES = {"critical": "red", "warning": "yellow", "notice": "cyan"}
_STAGE_SYMBOLS = {"unresponsive": ("?", "yellow"), "failed": ("!", "red"), "blocked": ("~", "magenta")}
_SLOW_SYMBOL = "s", "yellow"
_BOTTLENECKS = {"tokens": "output tokens", "prompts": "prompts", "kv_memory": "KV memory"}
_ALIVE_SYMBOL, _VACANT_SYMBOL = ("#", "green"), (".", "red")
_LEGEND = "Stages: # alive, s slow, ? no answer, ! cannot work, ~ blocked link, . vacant"
_MEMBER_FIELDS = ("node_id", "address", "role", "name", "site", "version", "fingerprint")

Json = dict[str, Any]


def run_status(
    entries: Annotated[
        str, typer.Option(metavar="URL,...", help="The entry nodes' HTTP addresses.")
    ] = "http://127.0.0.1:8000",
    watch: Annotated[bool, typer.Option("--watch", help="Refresh every second until Ctrl-C.")] = False,
    members: Annotated[bool, typer.Option("--members", help="List every member, not only unhealthy ones.")] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print each view as one line of JSON.")] = False,
) -> None:
    """Show the cluster's state, and each problem with its remedy. The API key is read from STAGEWIRE_API_KEY."""
    console = Console(markup=False, emoji=False, highlight=False)
    if not console.is_terminal:
        console.width = 1000  # Keeps each row on one line.
    with Client(entries, load_client_key()) as client:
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
                console.print(render_view(view, members), crop=False)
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
    if "health" not in view:
        raise UsageError("the entry node runs an older release: use that release's `stagewire status`, or --json")
    sections: list[RenderableType] = [_render_summary(view), Text(_summarize_activity(view["activity"]))]
    if load := view.get("load"):
        sections.insert(1, Text(_summarize_load(load)))
    if (drafts := view.get("drafts")) and (count := drafts["proposed_count"]):
        sections.append(Text(f"Draft tokens in 30 s: {count}, {drafts['accepted_count'] / count:.0%} accepted."))
    if kv_cache := view.get("kv_cache"):
        sections.append(Text(summarize_kv_cache(kv_cache)))
    for problem in view["problems"]:
        severity = (f"{problem['severity'].capitalize()}: ", _SEVERITY_STYLES[problem["severity"]])
        sections += ["", Text.assemble(severity, problem["message"], f"\n  Remedy: {problem['remedy']}")]
        if command := problem.get("command"):
            sections.append(Text(f"  $ {command}", no_wrap=True, overflow="ignore"))  # A line break would split it.
    if view["pipelines"]:
        sections += ["", _render_pipelines(view), Text(_LEGEND, "dim")]
    hidden_states = () if lists_all_members else ("serving", "spare", "left")
    if members := [
        member for member in view["members"] if member["state"] not in hidden_states or member.get("slowness")
    ]:
        sections += ["", _render_members(members)]
    if view["events"]:
        sections += ["", _render_events(view["events"][:LISTED_EVENT_COUNT])]
    return Group(*sections)


def _render_summary(view: Json) -> Text:
    totals = view["totals"]
    stage_counts = ", ".join(
        f"{count} {state.replace('_', ' ')}"
        for state, count in totals["stage_nodes"].items()
        if state in ("serving", "spare") or (count and state != "left")
    )
    versions = sorted({str(member["version"]) for member in view["members"] if member["status"] == "alive"})
    urls = sorted(member["url"] for member in view["members"] if member.get("url") and member["status"] == "alive")
    return Text.assemble(
        (view["health"].capitalize(), _HEALTH_STYLES[view["health"]]),
        (f": {totals['ready_pipelines']} of {totals['expected_pipelines']} pipelines ready.\n", "bold"),
        f"{_describe_models(view)} Version {', '.join(versions)}.\n",
        f"Stage nodes: {stage_counts}. Entry nodes: {totals['entry_nodes']}.",
        f"\nEntry URLs: {','.join(urls)}" if urls else "",
    )


def _describe_models(view: Json) -> str:
    labelled_models = zip(["Model", "Previous model"], view.get("models", [view]), strict=False)
    return " ".join(
        f"{label} {model['model']}, fingerprint {model['fingerprint']}." for label, model in labelled_models
    )


def _summarize_load(load: Json) -> str:
    utilization = "-" if load["utilization"] is None else f"{load['utilization']:.0%}"
    bottleneck = f", mostly by {_BOTTLENECKS[load['bottleneck']]}" if load["bottleneck"] else ""
    needed = f"Pipelines needed: {load['pipelines_needed']} (for at most {load['target_utilization']:.0%})."
    return f"Utilization: {utilization}{bottleneck}. {needed}"


def _summarize_activity(activity: Json) -> str:
    latencies = (
        f" {label}: {quantiles['median'] * 1000:.0f} ms, p99 {quantiles['p99'] * 1000:.0f} ms."
        for label, quantiles in [("First token", activity["first_token_s"]), ("Next token", activity["inter_token_s"])]
        if quantiles["median"] is not None
    )
    return (
        f"Requests: {activity['running_request_count']} running, {activity['waiting_request_count']} waiting. "
        f"{activity['tokens_per_s']:.0f} tokens/s. Failovers: {activity['failover_count']}.{''.join(latencies)}"
    )


def summarize_kv_cache(cache: Json) -> str:
    memory, budget, disk = (format_bytes(cache[f"{name}_bytes"]) for name in ("memory", "budget", "disk"))
    text = f"KV cache: {memory} of {budget} in memory, {disk} on disk."
    text += f" Conversations without a copy: {cache['conversations_without_copy']}."
    if cache["hit_rate"] is not None:
        misses = "".join(f", {rate:.1%} {cause.replace('_', ' ')}" for cause, rate in cache["miss_rates"].items())
        text += f"\nPrompt tokens in {cache['window_s'] / 60:g} min: {cache['hit_rate']:.1%} cached{misses}."
    return text


def _render_pipelines(view: Json) -> Table:
    symbols = {
        member["node_id"]: _STAGE_SYMBOLS.get(
            member["state"], _SLOW_SYMBOL if member.get("slowness") else _ALIVE_SYMBOL
        )
        for member in view["members"]
    }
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
    table = _create_table("NODE ID", "ADDRESS", "ROLE", "NAME", "SITE", "VERSION", "FINGERPRINT", "ROUTE", "STATE")
    for member in sorted(members, key=lambda member: (member["role"], member["name"] or "", member["address"])):
        state = member["description"] + (f", slow: {member['slowness']}" if member.get("slowness") else "")
        table.add_row(*(member[key] or "-" for key in _MEMBER_FIELDS), _describe_route(member), state)
    return table


def _describe_route(member: Json) -> str:
    route = member.get("route", {"kind": "direct"})
    text = route["kind"].replace("_", " ").replace("tcp", "TCP")
    if route["kind"] == "outbound_only":
        gateway = f" from {route['gateway_host']}" if route["gateway_host"] else ""
        text += f"{gateway}, relays {' '.join(node_id[:8] for node_id in route['relay_ids'])}"
    return str(text)


def _render_events(events: list[Json]) -> Table:
    table = _create_table("TIME", "EVENT")
    for event in events:
        table.add_row(time.strftime("%H:%M:%S", time.localtime(event["time"])), event["message"])
    return table


def _create_table(*headers: str) -> Table:
    """Return a borderless table in which only the last column wraps."""
    columns = [Column(header, no_wrap=header != headers[-1], overflow="fold") for header in headers]
    return Table(*columns, box=None, pad_edge=False)

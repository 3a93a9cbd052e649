"""Options and functions that the commands for load tests share."""

import math
import time
from pathlib import Path
from typing import Annotated

import typer

from stagewire.testing.workloads import WorkloadName

_WORKLOAD = "Workload"


def check_finite(value: float | None) -> float | None:
    if value is not None and not math.isfinite(value):
        raise typer.BadParameter(f"{value} is not a finite number")
    return value


OutputOption = Annotated[
    Path | None,
    typer.Option("--output", help="Directory for the history and the report. Default: a new one in ./stagewire-runs."),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print the result as JSON.")]
LogsOption = Annotated[
    list[Path] | None, typer.Option("--logs", help="An event log (also .gz), or a directory of them. Repeatable.")
]
FaultListOption = Annotated[
    Path | None,
    typer.Option(
        "--fault-list", help="JSON Lines from your own fault injector: time, kind, node and optionally ended_at."
    ),
]
SeedOption = Annotated[int | None, typer.Option(min=0, max=2**63 - 1, help="Seed of the run. Default: random.")]
WorkloadOption = Annotated[
    WorkloadName, typer.Option("--workload", help="The traffic to send.", rich_help_panel=_WORKLOAD)
]
StreamsOption = Annotated[
    int | None,
    typer.Option(
        "--streams",
        min=1,
        max=100_000,
        help="Concurrent streams. Default: 15 for each pipeline.",
        rich_help_panel=_WORKLOAD,
    ),
]
ConversationsOption = Annotated[
    int | None,
    typer.Option(
        "--conversations",
        min=1,
        max=100_000,
        help="Long conversations of the agent workload. Default: one for each pipeline.",
        rich_help_panel=_WORKLOAD,
    ),
]
RateOption = Annotated[
    float | None,
    typer.Option(
        "--rate",
        min=0.001,
        callback=check_finite,
        help="Instead of --streams: the trace's arrivals, scaled to this many requests/s.",
        rich_help_panel=_WORKLOAD,
    ),
]
TraceOption = Annotated[
    str | None,
    typer.Option(
        "--trace",
        metavar="FILE",
        help="CSV with arrival_s, prompt_tokens and output_tokens.",
        rich_help_panel=_WORKLOAD,
    ),
]
PromptTokensOption = Annotated[
    int | None, typer.Option(min=1, help="A fixed prompt length.", rich_help_panel=_WORKLOAD)
]
OutputTokensOption = Annotated[
    int | None, typer.Option(min=1, help="A fixed output length.", rich_help_panel=_WORKLOAD)
]
HeavyUserOption = Annotated[
    float,
    typer.Option(
        min=0, max=1, callback=check_finite, help="Share of requests from one extra user.", rich_help_panel=_WORKLOAD
    ),
]
WarmupOption = Annotated[
    float,
    typer.Option(
        "--warmup", min=0, callback=check_finite, help="Seconds of load before measuring.", rich_help_panel=_WORKLOAD
    ),
]
CancelOption = Annotated[
    bool,
    typer.Option(
        "--cancel-at-end",
        help="After the measurement, cancel each open stream at its next token instead of awaiting its end.",
        rich_help_panel=_WORKLOAD,
    ),
]
WorkersOption = Annotated[
    int | None,
    typer.Option(
        "--workers",
        min=1,
        max=256,
        help="Load generator processes. Default: one for 150 streams.",
        rich_help_panel=_WORKLOAD,
    ),
]


def choose_output_directory(output_directory: Path | None, command: str, seed: int) -> Path:
    return output_directory or Path("stagewire-runs", f"{command}-{time.strftime('%Y%m%d-%H%M%S')}-{seed}")

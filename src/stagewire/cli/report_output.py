"""Print the progress, the report and the verdicts of a load test."""

import contextlib
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import msgspec
from rich import box
from rich.console import Console, RenderableType
from rich.live import Live
from rich.progress import track
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from stagewire.launcher.event_logs import Event
from stagewire.testing.history import History
from stagewire.testing.load import LoadRun
from stagewire.testing.promises import PromiseResult, verify_promises
from stagewire.testing.reference_comparison import compare_streams
from stagewire.testing.report import Distribution, Report

MAX_PRINTED_VIOLATIONS = 10
SATURATED_UTILIZATION = 0.8
_STATUS_STYLES = {"pass": "green", "fail": "bold red", "untested": "yellow"}

progress_console = Console(stderr=True, markup=False, highlight=False, emoji=False, soft_wrap=True)


class RunResult(msgspec.Struct, omit_defaults=True):
    report: Report
    verdicts: list[PromiseResult] = []
    errors: list[str] = []


@contextlib.contextmanager
def show_load_progress(load: LoadRun, expected_duration_s: float) -> Iterator[None]:
    """Show a progress bar during the block, and afterwards until the open streams have ended."""

    def render_progress() -> RenderableType:
        elapsed_s, progress = time.time() - load.started_at, load.get_progress()
        grid = Table.grid(padding=(0, 1))
        grid.add_row(
            ProgressBar(expected_duration_s, elapsed_s, width=20),
            f"{elapsed_s:.0f}/{expected_duration_s:.0f} s, {progress.request_count:,} requests, "
            f"{progress.open_stream_count:,} open, {progress.token_count:,} tokens",
        )
        return grid

    with Live(get_renderable=render_progress, console=progress_console, transient=True):
        yield
        load.stop_sending()
        while not load.is_finished():
            time.sleep(0.1)


def verify_with_progress(history: History, events: Sequence[Event], clock_skew_s: float = 0.0) -> list[PromiseResult]:
    streams = history.accepted_streams
    mismatches = track(
        compare_streams(streams, history.config),
        "Running the reference",
        len(streams),
        console=progress_console,
        transient=True,
    )
    return verify_promises(history, events, clock_skew_s=clock_skew_s, mismatches=mismatches)


def print_result(result: RunResult, is_json: bool, output_directory: Path | None = None) -> None:
    """Also save `result` as report.json in `output_directory`."""
    document = msgspec.json.format(msgspec.json.encode(result)).decode()
    if output_directory:
        (output_directory / "report.json").write_text(document + "\n", encoding="utf-8")
        progress_console.print(f"Saved the history and the report in {output_directory}")
    if is_json:
        print(document)
        return
    console = Console(markup=False, highlight=False, emoji=False)
    if not console.is_terminal:
        console.width = 120
    summary = Table.grid(padding=(0, 2))
    for label, value in _describe_report(result.report):
        summary.add_row(Text(label, "bold"), value)
    console.print(summary, _build_latency_table(result.report))
    for verdict in result.verdicts:
        status = Text(f"{verdict.status.upper():8}", _STATUS_STYLES[verdict.status])
        console.print(status, f"{verdict.promise:10} {verdict.evidence}", soft_wrap=True)
        for violation in verdict.violations[:MAX_PRINTED_VIOLATIONS]:
            console.print(f"    {violation}", soft_wrap=True)
        if len(verdict.violations) > MAX_PRINTED_VIOLATIONS:
            console.print(f"    and {len(verdict.violations) - MAX_PRINTED_VIOLATIONS} more; --json lists all")
    for error in result.errors:
        console.print(Text("ERROR   ", "bold red"), error, soft_wrap=True)


def _format_counts(counts: Mapping[str, float]) -> str:
    return ", ".join(f"{count:,.0f} {name}" for name, count in counts.items()) or "none"


def _describe_report(report: Report) -> Iterator[tuple[str, str]]:
    yield (
        "Workload",
        f"{report.workload}, {report.window_s:.1f} s measured, {report.ready_pipelines:.1f} pipelines ready",
    )
    yield "Requests", f"{_format_counts(report.outcomes)} ({report.rejected_share:.1%} rejected)"
    if report.error_codes:
        yield "Errors", _format_counts(report.error_codes)
    yield "Throughput", f"{report.tokens_per_s:,.0f} tokens/s, {report.accepted_per_s:,.1f} prompts/s"
    hits = "" if report.cache_hit_share is None else f", {report.cache_hit_share:.1%} of the reusable ones"
    yield "Cached", f"{report.cached_share:.1%} of prompt tokens{hits}"
    if report.roofline_share is not None:
        bounds = _format_counts(report.bounds_tokens_per_s)
        yield "Roofline", f"{report.roofline_share:.1%} of the {report.binding_bound} bound (tokens/s: {bounds})"
    if report.cpu_us_per_hop is not None:
        yield "CPU per hop", f"{report.cpu_us_per_hop:,.1f} us"
        yield "Peak RSS", f"stage {report.max_stage_rss_mib:.0f} MiB, entry node {report.max_entry_rss_mib:.0f} MiB"
    warning = "; it may limit the result, so raise --workers" * (report.max_worker_utilization > SATURATED_UTILIZATION)
    yield "Load generator", f"{report.max_worker_utilization:.0%} of a core in the busiest process{warning}"
    for kind, summary in report.faults.items():
        if summary.recovered_rate_share is not None:
            yield f"Rate after {kind}", f"{summary.recovered_rate_share:.0%} of the earlier rate, 5 to 10 s later"
    if events := report.events:
        yield "Attempts", _format_counts(events.attempts_by_reason)
        if events.extra_work_share is not None:
            yield "Repeated work", f"{events.extra_work_share:.1%}"
        yield (
            "Wiring",
            f"{events.rewiring_count} new epochs; rejected activations: {_format_counts(events.rejected_activations)}",
        )
        yield "False deaths", str(events.false_death_count)


def _build_latency_table(report: Report) -> Table:
    rows: dict[str, Distribution | None] = {
        **({"First token, all": report.overall_time_to_first_token} if report.faults else {}),
        **({"First token, later turns": report.later_turn_first_token} if report.later_turn_first_token else {}),
        "First token, no fault": report.time_to_first_token,
        "Token time, no fault": report.token_time,
        "Token gap, no fault": report.token_gap,
        "Longest gap of a stream, no fault": report.longest_gap,
    }
    if report.time_to_rejection:
        rows["Rejection"] = report.time_to_rejection
    for kind, summary in report.faults.items():
        failures = f", {summary.failed_count} streams failed" if summary.failed_count else ""
        rewired = f", {summary.rewired_count} streams rewired" if summary.rewired_count else ""
        rows[f"Fault gap, {summary.fault_count} x {kind}{rewired}{failures}"] = summary.gap
        if summary.time_to_first_token:
            rows[f"  first token, {kind}"] = summary.time_to_first_token
    if report.other_gap:
        rows["Longest other gap of a touched stream"] = report.other_gap
    if report.events and report.events.death_detection:
        rows["Death declared"] = report.events.death_detection
    table = Table("Milliseconds", box=box.SIMPLE)
    for header in ("count", "p50", "p90", "p99", "max"):
        table.add_column(header, justify="right")
    for label, row in rows.items():
        values = (row.p50_ms, row.p90_ms, row.p99_ms, row.max_ms) if row else ()
        table.add_row(label, f"{row.count if row else 0:,}", *(f"{value:,.1f}" for value in values))
    return table

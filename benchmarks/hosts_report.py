"""Merge the hosts' output of `compare_hosts.py`, and print the figures of each run."""

import dataclasses
import gzip
import json
import re
import shutil
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial

import msgspec
import numpy as np
from hosts_runner import LOG_FILE_NAME, RESULT_FILE_NAME, HostResult
from hosts_timetable import Run
from hosts_timing import count_new_positions, describe_timing, list_placements

from stagewire.errors import UsageError
from stagewire.launcher.event_logs import load_event_logs, select_events
from stagewire.launcher.processes import get_core_count
from stagewire.testing.cache_reuse import compute_hit_share, count_reusable_positions
from stagewire.testing.history import COMPACT_HISTORY_FILE_NAME, FaultRecord, load_history
from stagewire.testing.report import build_report, summarize_durations

CLOCK_SKEW_MS = 100
MAX_ERROR_COUNT = 5  # Printed for each run.
VERIFY_CONCURRENCY = 4  # Each verification computes the reference in several processes.


@dataclasses.dataclass
class WindowFigures:
    """Tokens and first tokens that arrive in a window, and gaps that begin in it. Durations are seconds."""

    token_count: int = 0
    prompt_position_count: int = 0
    first_tokens: list = dataclasses.field(default_factory=list)
    gaps: list = dataclasses.field(default_factory=list)
    longest_gaps: list = dataclasses.field(default_factory=list)


@dataclasses.dataclass
class RunSummary:
    run: Run
    tokens_per_s: float = 0.0
    columns: dict = dataclasses.field(default_factory=dict)
    details: list = dataclasses.field(default_factory=list)


def format_percentiles(distribution, *names):
    return "/".join(f"{getattr(distribution, f'{name}_ms'):.0f}" for name in names) if distribution else "-"


def format_durations(durations_s, *names):
    return format_percentiles(summarize_durations(durations_s), *(names or ("p50", "p99")))


def format_range(values):
    return f"{min(values):.0f}-{max(values):.0f}" if len(values) else "-"


def measure_window(streams, start, end):
    figures = WindowFigures()
    for stream in streams:
        if not stream.token_times or stream.ended_at < start or stream.token_times[0] >= end:
            continue
        times = np.array(stream.token_times)
        is_inside = (start <= times) & (times < end)
        figures.token_count += int(is_inside.sum())
        if is_inside[0]:
            figures.first_tokens.append(times[0] - stream.sent_at)
            figures.prompt_position_count += count_new_positions(stream)
        if not stream.is_successful:
            times = np.append(times, np.inf)
        if gaps := np.diff(times)[is_inside[: len(times) - 1]].tolist():
            figures.gaps += gaps
            figures.longest_gaps.append(max(gaps))
    return figures


def add_window_columns(summary, figures, results):
    duration_s = summary.run.options.duration
    summary.tokens_per_s = figures.token_count / duration_s
    cpu_s, position_count, busy_shares = Counter(), 0, defaultdict(list)
    for result in results:
        first, last = result.counters
        busy_s, total_s = last.machine_busy_s - first.machine_busy_s, last.machine_total_s - first.machine_total_s
        busy_shares[result.role].append(100 * busy_s / max(total_s, 1e-9))
        cpu_s[result.role] += last.process_cpu_s - first.process_cpu_s
        if first.metrics and last.metrics:
            position_count += last.metrics["positions_processed_total"] - first.metrics["positions_processed_total"]
    useful_count = (figures.token_count + figures.prompt_position_count) * summary.run.stage_count
    summary.columns |= {
        "prompt/s": f"{figures.prompt_position_count / duration_s:.0f}",
        "first": format_durations(figures.first_tokens),
        "gap": format_durations(figures.gaps),
        "longest": format_durations(figures.longest_gaps),
        "cpu_us": f"{1e6 * cpu_s['stage'] / (position_count or useful_count or np.nan):.0f}"
        f"/{1e6 * cpu_s.total() / (useful_count or np.nan):.0f}",
        "busy%": "/".join(f"{np.median(shares):.0f}" for _, shares in sorted(busy_shares.items(), reverse=True)),
        "entry_cores": f"{cpu_s['entry'] / duration_s:.1f}",
    }


def summarize_bare_run(summary, results, directories):
    figures, ring_rates = WindowFigures(), []
    for directory in directories:
        if (output := gzip.decompress((directory / LOG_FILE_NAME).read_bytes())).startswith(b"{"):
            ring = json.loads(output)
            ring_rates.append(ring["token_count"] / summary.run.options.duration)
            for name, value in ring.items():
                setattr(figures, name, getattr(figures, name) + value)
    add_window_columns(summary, figures, results)
    summary.columns["pipe_tok/s"] = format_range(ring_rates)
    if len(ring_rates) < summary.run.pipeline_count:
        summary.details.append(f"ERROR only {len(ring_rates)} of {summary.run.pipeline_count} rings reported")


def add_pipeline_columns(summary, streams, placements):
    """Streams are counted once a second, on the pipeline of their latest attempt."""
    run = summary.run
    sample_times = np.arange(run.window_start, run.window_end)
    stream_counts, token_counts = defaultdict(lambda: np.zeros(len(sample_times))), Counter()
    for stream in streams:
        for pipeline, started_at, ended_at in list_placements(stream, placements):
            start, end = max(started_at, run.window_start), min(ended_at, run.window_end)
            if start < end:
                stream_counts[pipeline] += (start <= sample_times) & (sample_times < end)
                token_counts[pipeline] += np.ptp(np.searchsorted(stream.token_times, [start, end]))
    idle_counts = [0] * (run.pipeline_count - len(token_counts))
    summary.columns["pipe_streams"] = format_range(np.concatenate([idle_counts, *stream_counts.values()]))
    rates = [count / run.options.duration for count in token_counts.values()]
    summary.columns["pipe_tok/s"] = format_range(idle_counts + rates)


def describe_events(run, events):
    def count_between(start, end):
        selected = [event for event in events if start <= event["time"] < end]
        reasons = Counter(event["reason"] for event in select_events(selected, "attempt_started"))
        epochs = {(event["pipeline"], event["epoch"]) for event in select_events(selected, "epoch_started")}
        dead_ids = {event["member_id"] for event in select_events(selected, "member_dead")}
        attempts = " ".join(f"{reason}={count}" for reason, count in reasons.most_common())
        return f"attempts {attempts or 0}; epochs {len(epochs)}; dead {len(dead_ids)}"

    def format_times(*names):
        seconds = {int(event["time"] - run.started_at) for event in select_events(events, *names)}
        return ",".join(str(second) for second in sorted(seconds) if second < run.window_end - run.started_at) or "-"

    startup = (
        f"start-up, s: load {run.options.startup:.0f}; epochs {format_times('epoch_started')}; "
        f"survey done {format_times('link_rates_measured')}, rejected {format_times('link_groups_rejected')}"
    )
    return startup, count_between


def describe_phases(run, history, events, count_between):
    if not run.phases:
        return
    report = build_report(history, events)
    faults = report.faults
    yield f"gaps that no fault is charged with: {format_percentiles(report.other_gap, 'p50', 'p99', 'max')}"
    for phase in run.phases:
        figures = measure_window(history.streams, phase.start, phase.end)
        touched = ""
        if (fault := faults.get(phase.kind)) and phase.kind != "external":
            gaps = format_percentiles(fault.gap, "p50", "p99", "max")
            touched = f"GAP {gaps} ({fault.touched_count} touched, {fault.failed_count} failed); "
        yield (
            f"{phase.kind} x{phase.count}: {touched}all streams "
            f"{format_durations(figures.longest_gaps, 'p50', 'p99', 'max')}; "
            f"first p99 {format_durations(figures.first_tokens, 'p99')}; "
            f"{figures.token_count / (phase.end - phase.start):.0f} tok/s; {count_between(phase.start, phase.end)}"
        )


def describe_conversations(run, history):
    """Yield the reuse and the waits of the later turns that were open in each period."""
    reusable_counts = count_reusable_positions(history.accepted_streams)
    turns = [
        item for item in history.accepted_streams if "session_id" in item.body and reusable_counts[item.request_id]
    ]
    periods = [("fault-free", run.window_start, run.window_end)]
    for name, start, end in periods + [(phase.kind, phase.start, phase.end) for phase in run.phases]:
        sent = [turn for turn in turns if start <= turn.sent_at < end]
        waits_s = [(turn.token_times or [turn.ended_at])[0] - turn.sent_at for turn in sent]
        hit_share = compute_hit_share([turn for turn in sent if turn.outcome == "completed"], reusable_counts)
        gaps = format_durations(measure_window(turns, start, end).longest_gaps, "p50", "max")
        yield (
            f"later turns, {name}: {len(sent)} sent; reuse {'-' if hit_share is None else f'{hit_share:.1%}'}; "
            f"first p50/max {format_durations(waits_s, 'p50', 'max')}; longest gap p50/max {gaps}"
        )


def describe_worst_streams(run, history, events, placements, count):
    """Times are seconds after the start of the run."""
    hosts = {event["node_id"]: event["address"].rpartition(":")[0] for event in select_events(events, "node_started")}
    members = {
        (event["pipeline"], event["epoch"]): event["members"] for event in select_events(events, "epoch_started")
    }
    worst = []
    for stream in history.accepted_streams:
        times = np.array([*stream.token_times, stream.ended_at])
        if (gaps := np.diff(times) * (times[:-1] >= run.window_start)).any():
            worst.append((gaps.max(), int(gaps.argmax()), stream))
    for gap_s, index, stream in sorted(worst, key=lambda item: -item[0])[:count]:
        gap_at = stream.token_times[index]
        steps = [(stream.sent_at, f"sent {stream.prompt_tokens} prompt tokens"), (stream.token_times[0], "first token")]
        steps += [(gap_at, f"GAP after token {index}"), (stream.ended_at, stream.error_code or stream.outcome)]
        steps += [(item.opened_at, f"connected {item.url}") for item in stream.connections]
        steps += [
            (fault.time, f"FAULT {fault.kind} {fault.nodes[0]}")
            for fault in history.faults
            if fault.nodes and fault.time < gap_at + gap_s and gap_at < fault.ended_at + run.options.restart
        ][:MAX_ERROR_COUNT]
        for event in placements.get(stream.request_id, []):
            wiring = event["pipeline"], event["epoch"]
            ring = " ".join(hosts.get(node_id, "?") for node_id in members.get(wiring, ()))
            reason = event["reason"] if event["event"] == "attempt_started" else event["event"]
            steps.append((event["time"], f"{reason} by {hosts.get(event['node_id'])} on p{wiring[0]} [{ring}]"))
        yield f"{1000 * gap_s:.0f} ms {stream.request_id}"
        yield from (f"  {at - run.started_at:8.3f} {text}" for at, text in sorted(steps))


def load_results(directories):
    paths = (directory / RESULT_FILE_NAME for directory in directories)
    return [msgspec.json.decode(gzip.decompress(path.read_bytes()), type=HostResult) for path in paths]


def list_history_paths(directories):
    return [path for directory in directories if (path := directory / COMPACT_HISTORY_FILE_NAME).exists()]


def list_fault_records(results):
    faults = [fault for result in results for fault in result.faults]
    phases = [phase for phase in results[0].run.phases if phase.kind == "external"]
    faults += [FaultRecord(phase.start, phase.kind, [], phase.end) for phase in phases]
    return sorted(faults, key=lambda fault: fault.time)


def summarize_run(directories, worst_count, has_timing):
    results = load_results(directories)
    summary = RunSummary(run := results[0].run)
    errors = [f"ERROR {result.host}: {error}" for result in results for error in result.errors]
    summary.details += errors[:MAX_ERROR_COUNT]
    expected_count = run.pipeline_count * run.stage_count if run.is_bare else run.host_count
    if len(results) < expected_count or len(errors) > MAX_ERROR_COUNT:
        summary.details.append(f"ERROR {len(results)} of {expected_count} hosts reported, with {len(errors)} errors")
    if run.is_bare:
        summarize_bare_run(summary, results, directories)
        return summary
    try:
        history = load_history(list_history_paths(directories))
    except UsageError as error:
        summary.details.append(f"ERROR {error}")
        return summary
    if not history.starts:
        summary.details.append("ERROR no host has a history")
        return summary
    history.faults = list_fault_records(results)
    events = load_event_logs(directory / LOG_FILE_NAME for directory in directories)
    placements = defaultdict(list)
    for event in select_events(events, "attempt_started", "hedge_abandoned"):
        placements[event["request_id"]].append(event)
    add_window_columns(summary, measure_window(history.streams, run.window_start, run.window_end), results)
    add_pipeline_columns(summary, history.accepted_streams, placements)
    rejected = [stream for stream in history.streams if stream.http_status == 429]
    warmup_count = sum(stream.sent_at < run.window_start for stream in rejected)
    summary.columns["429"] = f"{warmup_count}+{len(rejected) - warmup_count}"
    failures = Counter(
        stream.error_code or stream.outcome
        for stream in history.streams
        if not stream.is_successful and stream.http_status != 429
    )
    summary.columns["failed"] = " ".join(f"{name}={count}" for name, count in failures.items()) or "0"
    startup, count_between = describe_events(run, events)
    summary.details += [startup, f"fault-free: {count_between(run.window_start, run.window_end)}"]
    summary.details += describe_phases(run, history, events, count_between)
    if status_counts := sum((Counter(result.status_counts) for result in results), Counter()):
        summary.details.append("status clients: " + ", ".join(f"{name} {n}" for name, n in status_counts.items()))
    if run.options.conversations:
        summary.details += describe_conversations(run, history)
    summary.details += describe_worst_streams(run, history, events, placements, worst_count)
    if has_timing:
        summary.details += describe_timing(run, results, history, events, placements)
    return summary


def verify_run(directories, merged_directory):
    """Write one history with the faults, and the logs beside it. Return whether it passed, and the verdicts."""
    (merged_directory / "logs").mkdir(parents=True, exist_ok=True)
    fault_lines = b"".join(
        msgspec.json.encode(fault) + b"\n" for fault in list_fault_records(load_results(directories))
    )
    gzip_members = [*(path.read_bytes() for path in list_history_paths(directories)), gzip.compress(fault_lines)]
    (merged_directory / COMPACT_HISTORY_FILE_NAME).write_bytes(b"".join(gzip_members))
    for directory in directories:
        shutil.copy(directory / LOG_FILE_NAME, merged_directory / "logs" / f"{directory.parent.name}.log.gz")
    command = [sys.executable, "-m", "stagewire", "verify", merged_directory, f"--clock-skew-ms={CLOCK_SKEW_MS}"]
    process = subprocess.run([*command, "--json"], capture_output=True, text=True)
    if not process.stdout:
        return False, process.stderr.strip()
    verdicts = json.loads(process.stdout)["verdicts"]
    texts = [" ".join([verdict["promise"], verdict["status"], *verdict["violations"][:1]]) for verdict in verdicts]
    return process.returncode == 0, "; ".join(texts)


def compute_bare_share(summary, summaries):
    """Compare with the nearest earlier and later bare runs, among those with the same seed if there are any."""
    run = summary.run
    bare = [item for item in summaries if item.run.is_bare and item.run.pipeline_count == run.pipeline_count]
    bare = [item for item in bare if item.run.options.seed == run.options.seed] or bare
    earlier = [item.tokens_per_s for item in bare if item.run.started_at < run.started_at]
    later = [item.tokens_per_s for item in bare if item.run.started_at > run.started_at]
    rates = earlier[-1:] + later[:1]
    return f"{100 * summary.tokens_per_s / np.mean(rates):.1f}" if any(rates) and not run.is_bare else "-"


def print_report(arguments):
    runs = defaultdict(dict)  # Directories by run and host. A later copy of a host's output replaces an earlier one.
    for directory in arguments.directories:
        for path in sorted(directory.glob(f"*/*/{RESULT_FILE_NAME}")):
            if re.search(arguments.match, path.parent.name):
                runs[path.parent.name][path.parent.parent.name] = path.parent
    if not runs:
        raise UsageError(f"found no HOST/RUN/{RESULT_FILE_NAME} whose RUN matches {arguments.match!r}")
    runs = {name: list(directories.values()) for name, directories in sorted(runs.items())}
    with ProcessPoolExecutor(min(len(runs), get_core_count())) as pool:
        summaries = list(
            pool.map(partial(summarize_run, worst_count=arguments.worst, has_timing=arguments.timing), runs.values())
        )
    rows = [
        {"run": name, "seed": str(item.run.options.seed), "tok/s": f"{item.tokens_per_s:.0f}"}
        | {"%bare": compute_bare_share(item, summaries)}
        | item.columns
        for name, item in zip(runs, summaries, strict=True)
    ]
    headers = {name: name for row in sorted(rows, key=len, reverse=True) for name in row}
    widths = {name: max(len(row.get(name, "")) for row in [headers, *rows]) for name in headers}
    print("Times: p50/p99[/max] in ms. cpu_us: stages per processed position/all nodes per useful position and stage.")
    print("busy%: median stage/entry/client machine. 429: warm-up+later.")
    for row in [headers, *rows]:
        print("  ".join(row.get(name, "-").ljust(width) for name, width in widths.items()).rstrip())
    for name, summary in zip(runs, summaries, strict=True):
        if summary.details:
            print("\n  ".join([name, *summary.details]))
    if not arguments.verify:
        return 0
    names = [name for name, summary in zip(runs, summaries, strict=True) if not summary.run.is_bare]
    exit_code = 0
    with ThreadPoolExecutor(VERIFY_CONCURRENCY) as pool:
        outcomes = pool.map(lambda name: verify_run(runs[name], arguments.directories[0] / "merged" / name), names)
        for name, (is_verified, text) in zip(names, outcomes, strict=True):
            print(f"verify {name}: {'PASS' if is_verified else 'FAIL'}: {text}")
            exit_code |= not is_verified
    return exit_code

"""Where the time of one run of `compare_hosts.py` goes: the limit, each phase's tail, and the machines' shares."""

from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from stagewire.config import Config
from stagewire.launcher.event_logs import select_events

COMPUTE = Config().compute
TOKEN_S, POSITION_S = COMPUTE.delay_ms / 1000, COMPUTE.prefill_delay_ms / 1000
TAIL_SHARE = 0.1  # Of the pipelines.
SLOW_REQUEST_SHARE = 0.01


@dataclass
class PipelineUse:
    """One pipeline's means over the fault-free window."""

    hosts: list  # The `HostUse` of each stage.
    token_rate: float = 0.0
    position_rate: float = 0.0
    decoding_count: float = 0.0
    prefilling_count: float = 0.0

    @property
    def link_s(self):
        """The time of one activation on the slowest link, as the stages estimate it at the end of the window."""
        return max(host.link_s for host in self.hosts)


class HostUse:
    """One host's shares of the fault-free window, and its rates."""

    def __init__(self, result):
        (first, last), duration_s = result.counters, result.run.options.duration

        def get_rate(name):
            return (getattr(last, name) - getattr(first, name)) / duration_s

        def get_metric_rate(name):
            return (last.metrics.get(name, np.nan) - first.metrics.get(name, np.nan)) / duration_s

        core_count = max(get_rate("machine_total_s"), 1e-9)
        self.role, self.link_s = result.role, last.metrics.get("link_activation_seconds", np.nan)
        self.shares = {
            "decode": get_metric_rate("decode_seconds_total"),
            "prefill": get_metric_rate("prefill_seconds_total"),
            "link backlog": get_metric_rate("link_backlog_seconds_total"),
            "process core": get_rate("process_cpu_s"),
            "machine busy": get_rate("machine_busy_s") / core_count,
            "steal": get_rate("machine_steal_s") / core_count,
            "disk wait": get_rate("machine_disk_wait_s") / core_count,
        }
        self.byte_rates = {"sent": get_rate("sent_bytes"), "written": get_rate("written_bytes")}


def format_tail(values):
    return "/".join(f"{value:.2f}" for value in np.percentile(values, [50, 90, 100])) if len(values) else "-"


def format_hosts(hosts):
    shares = {name: 100 * np.mean([host.shares[name] for host in hosts]) for name in hosts[0].shares}
    rates = {name: np.mean([host.byte_rates[name] for host in hosts]) / 1e6 for name in hosts[0].byte_rates}
    texts = [f"{name} {share:.1f}%" for name, share in shares.items() if not np.isnan(share)]
    return ", ".join(texts + [f"{name} {rate:.1f} MB/s" for name, rate in rates.items()])


def count_new_positions(stream):
    """A stream that did not complete has no usage, so its whole prompt counts."""
    return stream.prompt_tokens - stream.cached_tokens


def list_placements(stream, placements):
    """Yield each pipeline of the stream, with the start and the end of its stay."""
    events = placements.get(stream.request_id, [])
    ends = [*(event["time"] for event in events[1:]), stream.ended_at]
    for event, ended_at in zip(events, ends, strict=False):
        yield event["pipeline"], event["time"], ended_at


def measure_pipelines(run, hosts, streams, events, placements):
    names = {event["node_id"]: event["address"].rpartition(":")[0] for event in select_events(events, "node_started")}
    pipelines = {
        event["pipeline"]: PipelineUse([hosts[names[node_id]] for node_id in event["members"]])
        for event in select_events(events, "epoch_started")
        if event["time"] < run.window_end and all(names.get(node_id) in hosts for node_id in event["members"])
    }
    for stream in streams:
        first_at = stream.token_times[0] if stream.token_times else stream.ended_at
        for number, started_at, ended_at in list_placements(stream, placements):
            start, end = max(started_at, run.window_start), min(ended_at, run.window_end)
            if start < end and (use := pipelines.get(number)):
                use.token_rate += np.ptp(np.searchsorted(stream.token_times, [start, end])) / run.options.duration
                use.position_rate += (start <= first_at < end) * count_new_positions(stream) / run.options.duration
                use.prefilling_count += max(0.0, min(end, first_at) - start) / run.options.duration
                use.decoding_count += max(0.0, end - max(start, first_at)) / run.options.duration
    return pipelines


def describe_pipelines(label, uses):
    def get_mean(name):
        return np.mean([getattr(use, name) for use in uses])

    backlog = np.mean([max(host.shares["link backlog"] for host in use.hosts) for use in uses])
    link_s = np.median([use.link_s for use in uses])
    yield (
        f"{label} ({len(uses)}): {get_mean('token_rate'):.0f} tokens/s and {get_mean('position_rate'):.0f} prompt "
        f"positions/s each; {get_mean('decoding_count'):.1f} streams decode and {get_mean('prefilling_count'):.1f} "
        f"await a first token; slowest link {1 / link_s:.0f} activations/s, backlogged {100 * backlog:.0f}%"
    )
    yield "  " + format_hosts([host for use in uses for host in use.hosts])


def describe_phases(run, history, events, placements):
    """Times are p50/p90/max in seconds. A gap belongs to the phase in which it ends."""
    first_epochs, last_epochs = {}, {}
    for event in select_events(events, "epoch_started"):
        if event["time"] < run.window_start:
            last_epochs[event["node_id"]] = event["time"] - run.started_at
            first_epochs.setdefault(event["node_id"], last_epochs[event["node_id"]])
    yield (
        f"start, p50/p90/max s: first epoch {format_tail(list(first_epochs.values()))}; "
        f"final epoch {format_tail(list(last_epochs.values()))}"
    )
    for phase in run.phases:
        gaps = defaultdict(list)
        for stream in history.accepted_streams:
            times = np.array(stream.token_times)
            is_inside = (times[1:] >= phase.start) & ((times[1:] < phase.end) | (phase is run.phases[-1]))
            if is_inside.any():
                moves = [event["time"] for event in placements.get(stream.request_id, [])[1:]]
                moves += [connection.opened_at for connection in stream.connections[1:]]
                has_moved = any(phase.start <= moved_at < phase.end for moved_at in moves)
                gaps[has_moved].append(np.diff(times)[is_inside].max())
        yield (
            f"{phase.kind}, longest gap p50/p90/max s: {len(gaps[True])} moved streams {format_tail(gaps[True])}; "
            f"the others {format_tail(gaps[False])}"
        )


def describe_first_tokens(label, streams, all_streams, pipelines, placements):
    """Split the wait into the prompt's own time on the slowest link, and that of the prompts that preceded it."""
    rows = []
    for stream in streams:
        first_at = stream.token_times[0]
        stays = [stay for stay in list_placements(stream, placements) if stay[1] < first_at]
        if stays and (use := pipelines.get(stays[-1][0])):
            other_count = sum(
                count_new_positions(other)
                for other in all_streams
                if stays[-1][1] < other.token_times[0] < first_at
                and any(
                    number == stays[-1][0] and start < other.token_times[0] <= end
                    for number, start, end in list_placements(other, placements)
                )
            )
            counts = count_new_positions(stream), other_count, len(stays) > 1
            rows.append((first_at - stream.sent_at, stays[0][1] - stream.sent_at, use.link_s, *counts))
    if rows:
        wait_s, admission_s, link_s, own_count, other_count, has_moved = np.array(rows).T
        yield (
            f"first token, {label} ({len(rows)}), means: {wait_s.mean():.2f} s, of which admission "
            f"{admission_s.mean():.2f}, {own_count.mean():.0f} own positions {(own_count * link_s).mean():.2f} and "
            f"{other_count.mean():.0f} of other prompts {(other_count * link_s).mean():.2f} on the slowest link; "
            f"the device alone needs {own_count.mean() * POSITION_S:.2f}; {100 * has_moved.mean():.0f}% moved"
        )


def describe_requests(run, streams, pipelines, placements):
    started = [stream for stream in streams if stream.token_times]
    measured = [stream for stream in started if run.window_start <= stream.token_times[0] < run.window_end]
    measured.sort(key=lambda stream: stream.token_times[0] - stream.sent_at)
    count = max(1, round(len(measured) * SLOW_REQUEST_SHARE))
    middle = measured[len(measured) * 9 // 20 : len(measured) * 11 // 20 + 1]
    yield from describe_first_tokens("middle tenth", middle, started, pipelines, placements)
    yield from describe_first_tokens("slowest 1%", measured[-count:], started, pipelines, placements)
    token_times = [
        np.diff(times).mean()
        for stream in started
        if len(times := [at for at in stream.token_times if run.window_start <= at < run.window_end]) > 1
    ]
    if token_times:
        typical_ms, slowest_ms = 1000 * np.percentile(token_times, [50, 99])
        lap_ms = 1000 * run.stage_count * TOKEN_S
        yield f"a stream's mean token time, ms: p50 {typical_ms:.0f}, p99 {slowest_ms:.0f}; an idle lap {lap_ms:.0f}"


def describe_timing(run, results, history, events, placements):
    hosts = {result.host: HostUse(result) for result in results}
    pipelines = measure_pipelines(run, hosts, history.accepted_streams, events, placements)
    uses = sorted(pipelines.values(), key=lambda use: use.token_rate * TOKEN_S + use.position_rate * POSITION_S)
    if not uses:
        return
    device_share = np.mean([use.token_rate * TOKEN_S + use.position_rate * POSITION_S for use in uses])
    link_share = sum(use.token_rate + use.position_rate for use in uses) / sum(1 / use.link_s for use in uses)
    yield (
        f"the work of {run.options.duration:.0f} s needs {device_share * run.options.duration:.1f} s of the devices, "
        f"and {link_share * run.options.duration:.1f} s of the pipelines' slowest links"
    )
    yield from describe_phases(run, history, events, placements)
    tail_count = max(1, round(len(uses) * TAIL_SHARE))
    yield from describe_pipelines("busiest pipelines", uses[tail_count:] or uses)
    yield from describe_pipelines("least busy pipelines", uses[:tail_count])
    for role in ("entry", "client"):
        yield f"{role} machines: {format_hosts([host for host in hosts.values() if host.role == role])}"
    yield from describe_requests(run, history.accepted_streams, pipelines, placements)

"""Lose one of three distant sites on saturated cores, replace it with empty disks, and then cut off another.

    sudo .venv/bin/python benchmarks/congested_sites.py --cores 17  # 105 processes, up to 100 GiB
    sudo .venv/bin/python benchmarks/congested_sites.py --source old --pipelines 1 --cores 4

Each site has two entry nodes and a spare. Each pipeline has 15 `chat` streams and one long conversation. The delay
relays share the nodes' cores, so bulk traffic queues in them. The last line of the output is JSON, in which times are
seconds, and points in time count from the loss. The exit code is 1 unless every accepted stream succeeded, no gap
exceeded 30 s, and `verify` passed.
"""

import argparse
import json
import math
import os
import random
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from trial import parse_source

from stagewire.cli.cluster_options import interrupt_on_termination
from stagewire.config import Config, ModelConfig, StageConfig
from stagewire.entry.request_log.ids import parse_request_id
from stagewire.launcher.event_logs import select_events
from stagewire.launcher.local_cluster import SEED_COUNT
from stagewire.launcher.processes import get_core_count
from stagewire.testing.checks import MAX_STALL_S
from stagewire.testing.delay_relay import LinkConditions
from stagewire.testing.history import Hardware
from stagewire.testing.promises import verify_promises
from stagewire.testing.scenario import load_results, open_scenario
from stagewire.testing.workloads import WorkloadSpec

SITES = STABLE_SITE, CUT_SITE, LOST_SITE = "a", "b", "c"
# One relay delays all of a site's links. `LOST_SITE` has none, so the others' relays also cover its new addresses.
ROUND_TRIPS_S = {STABLE_SITE: 0.2, CUT_SITE: 0.085}
ENTRIES_PER_SITE = 2
REPLACEMENT_DELAY_S = 40.0
CUT_DELAY_S = 10.0  # After the replacement.
CUT_DURATION_S = 12.0
MAX_VIOLATION_CHARACTERS = 140
MAX_TIMELINE_EVENTS = 14
TIMELINE_MARGIN_S = 2.0  # The first attempt starts before the acceptance.
PERIOD_S = 20
REQUEST_EVENTS = ("attempt_started", "attempt_attached", "hedge_abandoned", "request_taken_over")
MAX_SUMMARY_CHARACTERS = 180
# The other host's kernel refuses the connection, so no process of the cluster delays the answer.
PROBE_PROGRAM = """
import socket, sys, time
while True:
    started_at = time.time()
    with socket.socket() as probe:
        probe.connect_ex((sys.argv[1], 9))
    print(started_at, time.time() - started_at, flush=True)
    time.sleep(0.5)
"""


class Wait(NamedTuple):
    duration_s: float
    started_at: float


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--source", type=parse_source, help="the nodes' version: a checkout, or its src directory")
    parser.add_argument("--pipelines", type=int, default=4, help="of each site")
    parser.add_argument("--cores", type=int, help="use only this many of the cores in the affinity mask")
    parser.add_argument("--context-tokens", type=int, default=30_000, help="of a conversation's first prompt")
    parser.add_argument("--activation-bytes", type=int, default=32_768)
    parser.add_argument("--kv-bytes", type=int, default=4096, help="of a position on one stage")
    parser.add_argument("--warmup", type=float, default=30, help="seconds of load before the loss")
    parser.add_argument("--timeout", type=float, default=60, help="seconds after the cut until streams count as open")
    parser.add_argument("--seed", type=int, default=random.getrandbits(31))
    parser.add_argument("--output-directory", type=Path, help="keeps the history and the logs")
    return parser.parse_args()


def create_config(options):
    context_tokens = max(2 * options.context_tokens, ModelConfig().max_context_tokens)
    model = ModelConfig(
        activation_bytes=options.activation_bytes,
        kv_bytes_per_token=options.kv_bytes,
        max_context_tokens=context_tokens,
    )
    return Config(model=model, stage=StageConfig(4 * context_tokens * options.kv_bytes / 2**20, kv_disk_mib=0))


def get_probe_path(directory, site):
    return directory / f"round-trips-{site}.txt"


def start_sites(scenario, options):
    """The links are delayed before any node starts, so that no node has measured a shorter round trip."""
    cluster, network = scenario.cluster, scenario.injector.network
    specs = [cluster.create_entry_spec(site) for site in SITES * ENTRIES_PER_SITE]
    seeds = [spec.address for spec in specs[:SEED_COUNT]]
    stages_per_site = options.pipelines * cluster.config.model.stage_count + 1
    specs += [cluster.create_stage_spec(site=site) for site in SITES * stages_per_site]
    for site, round_trip_s in ROUND_TRIPS_S.items():
        probe_host = network.create_host()
        hosts = [probe_host, *(spec.host for spec in specs if spec.site == site)]
        network.delay_hosts(hosts, LinkConditions(round_trip_s, round_trip_s, 0.0), is_one_site=True)
        command = [*probe_host.command_prefix, sys.executable, "-c", PROBE_PROGRAM, network.create_host().ip_address]
        with get_probe_path(cluster.root_directory, site).open("wb") as output_file:
            cluster.process_group.start_process(command, stdout=output_file)
    for spec in specs:
        cluster.start_node(spec, seeds=seeds)
    cluster.wait_until_ready(len(SITES) * options.pipelines)


def select_site_nodes(cluster, site):
    return [node for node in cluster.entries + cluster.stages if node.spec.site == site]


def sleep_until(deadline):
    time.sleep(max(0.0, deadline - time.time()))


def inject_faults(scenario):
    cluster, injector = scenario.cluster, scenario.injector
    loss = injector.lose_nodes_silently(select_site_nodes(cluster, LOST_SITE))
    sleep_until(loss.record.time + REPLACEMENT_DELAY_S)
    loss.heal()
    sleep_until(loss.record.time + REPLACEMENT_DELAY_S + CUT_DELAY_S)
    cut = injector.partition_nodes(select_site_nodes(cluster, CUT_SITE))
    time.sleep(CUT_DURATION_S)
    cut.heal()


def run_scenario(directory, options):
    """Save the history and the logs in `directory`, and return the figures that only the running cluster has."""
    launched_at = time.time()
    with open_scenario(
        directory,
        create_config(options),
        has_network=True,
        pipeline_count=0,
        entry_count=0,
        environment={"PYTHONPATH": str(options.source)} if options.source else {},
    ) as scenario:
        start_sites(scenario, options)
        ready_s = round(time.time() - launched_at, 1)
        print(f"{len(scenario.cluster.nodes)} processes: ready after {ready_s} s", file=sys.stderr)
        with scenario.run_load(
            WorkloadSpec(name="agent", prompt_tokens=options.context_tokens, seed=options.seed),
            hardware=Hardware(),
            should_cancel_at_stop=True,
            stop_timeout_s=options.timeout,
        ):
            time.sleep(options.warmup)
            inject_faults(scenario)
        return {"ready_s": ready_s, "unexpected_exits": scenario.cluster.find_unexpected_exits()}


def find_longest_gap(stream):
    """Return the longest wait after a token, which may be the wait for the end."""
    return max((Wait(end - start, start) for start, end in list(stream.get_waits())[1:]), default=Wait(0.0, 0.0))


def get_first_wait(stream):
    start, end = next(stream.get_waits())
    return Wait(end - start, start)


def describe_worst_stream(streams, get_wait, events, lost_at):
    """`timeline` has the events of the longest wait. A hedge that wins also counts as a move."""
    stream = max(streams, key=get_wait)
    wait, events = get_wait(stream), [event for event in events if event.get("request_id") == stream.request_id]
    reasons = [event["reason"] for event in select_events(events, "attempt_started") if event["reason"] != "new"]
    timeline = [
        f"{event['time'] - lost_at:.0f} {event.get('reason', event['event'])} {event.get('pipeline', '')}".strip()
        for event in select_events(events, *REQUEST_EVENTS)
        if -TIMELINE_MARGIN_S <= event["time"] - wait.started_at <= wait.duration_s
    ]
    summary = next((event["summary"] for event in select_events(events, "request_finished")), None) or ""
    return {
        "duration_s": round(wait.duration_s, 1),
        "start_s": round(wait.started_at - lost_at),
        "is_for_end": wait.started_at >= max(stream.token_times, default=math.inf),  # No token followed it.
        "prompt_tokens": stream.prompt_tokens,
        "move_count": len(reasons) - len(select_events(events, "hedge_abandoned")),
        "hedge_count": reasons.count("silence"),
        "timeline": ", ".join(timeline[:MAX_TIMELINE_EVENTS]),
        "summary": summary[:MAX_SUMMARY_CHARACTERS],
    }


def count_false_deaths(history, events):
    """Return the number of nodes that were declared dead although they were neither lost nor behind the cut."""
    loss, cut = history.faults

    def is_explained(event):
        is_across_cut = (event["member_id"] in cut.nodes) != (event["node_id"] in cut.nodes)
        return (event["member_id"] in loss.nodes and event["time"] > loss.time) or (
            is_across_cut and event["time"] > cut.time
        )

    return len({event["member_id"] for event in select_events(events, "member_dead") if not is_explained(event)})


def measure_cpu_share(history, lost_at):
    """Return the share of the cores that the nodes used before the loss. It omits the relays and the clients."""
    first, *_, last = (sample for sample in history.resource_samples if sample.time < lost_at)
    return round((last.cpu_seconds - first.cpu_seconds) / (last.time - first.time) / get_core_count(), 2)


def get_period_start(offset_s):
    return math.floor(offset_s / PERIOD_S) * PERIOD_S


def summarize_round_trips(path, lost_at):
    """Return the longest round trip through a relay, by the start of its period. It includes resends after a drop."""
    round_trips_s = {}
    for line in path.read_text().splitlines():
        started_at, round_trip_s = map(float, line.split())
        period_start = get_period_start(started_at - lost_at)
        round_trips_s[period_start] = max(round(round_trip_s, 1), round_trips_s.get(period_start, 0.0))
    return round_trips_s


def summarize_run(directory):
    history, events = load_results(directory)
    streams, lost_at = history.accepted_streams, history.faults[0].time
    view_changes = select_events(events, "request_log_view_changed")
    group_ids = {event["group_id"] for event in view_changes}
    group_ids |= {parse_request_id(stream.request_id)[1] for stream in streams}
    refusal_counts = Counter()
    for event in select_events(events, "request_refused"):
        if event["status"] == 503:
            refusal_counts[get_period_start(event["time"] - lost_at)] += event["count"]
    unreachable_ids = {event["node_id"] for event in select_events(events, "advertise_unreachable")}
    return {
        "node_cpu_share": measure_cpu_share(history, lost_at),
        "round_trips_s": {
            site: summarize_round_trips(get_probe_path(directory, site), lost_at) for site in ROUND_TRIPS_S
        },
        "accepted_count": len(streams),
        "longest_gap": describe_worst_stream(streams, find_longest_gap, events, lost_at),
        "longest_first_token": describe_worst_stream(streams, get_first_wait, events, lost_at),
        "late_count": sum(find_longest_gap(stream).duration_s > MAX_STALL_S for stream in streams),
        "open_count": sum(stream.outcome == "unfinished" for stream in streams),
        "failures": Counter(stream.error_code or stream.outcome for stream in streams if not stream.is_successful),
        "group_count": len(group_ids),  # Of those that accepted a request or changed their view.
        "early_view_change_count": sum(0 < event["time"] - lost_at < MAX_STALL_S for event in view_changes),
        "status_503_counts": refusal_counts,  # By the start of their period.
        "false_death_count": count_false_deaths(history, events),
        "advertise_unreachable_count": len(unreachable_ids),
        "verdicts": {
            verdict.promise: [verdict.status, *(text[:MAX_VIOLATION_CHARACTERS] for text in verdict.violations[:1])]
            for verdict in verify_promises(history, events)
        },
    }


def main():
    options = parse_options()
    interrupt_on_termination()
    if options.cores:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-options.cores :])
    with tempfile.TemporaryDirectory(prefix="stagewire-") as temporary_directory:
        directory = options.output_directory or Path(temporary_directory)
        figures = run_scenario(directory, options)
        figures |= summarize_run(directory)
    print(json.dumps({"seed": options.seed, "core_count": get_core_count(), **figures}, separators=(",", ":")))
    has_violation = any(status == "fail" for status, *_ in figures["verdicts"].values())
    return int(any([has_violation, figures["late_count"], figures["failures"], figures["unexpected_exits"]]))


if __name__ == "__main__":
    sys.exit(main())

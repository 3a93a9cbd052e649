"""Count false deaths, rewirings and hedges on slow links and saturated cores, then time the detection of crashes.

Needs root. With fewer cores than stages, several stages share a core and its two busy loops. Linux schedules a process
promptly even then, so one pipeline's stages are also starved as on an oversubscribed host: they run for 20 ms between
stalls of up to 4 s. Exits with 1 after a false death, a change of holder or a broken promise, as with --plain-swim.

    python benchmarks/flapping.py OUTPUT_DIRECTORY [--plain-swim] [--cores 24 25 26 27]
    python benchmarks/flapping.py OUTPUT_DIRECTORY --relay-share 0 --no-saturation --starved 0 --crashes 12
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import statistics
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from stagewire.config import ComputeConfig, Config
from stagewire.launcher.event_logs import select_events
from stagewire.launcher.local_cluster import DEFAULT_NODE_COMMAND
from stagewire.testing.degradation import DutyCycle
from stagewire.testing.faults import BUSY_LOOP_COUNT
from stagewire.testing.load import LoadRun
from stagewire.testing.promises import is_verified, verify_promises
from stagewire.testing.report import build_report
from stagewire.testing.scenario import load_results, open_scenario
from stagewire.testing.workloads import WorkloadSpec

PLAIN_SWIM_COMMAND = (sys.executable, str(Path(__file__).with_name("plain_swim_node.py")))
DETECTION_TIMEOUT_S = 60
SPARE_COUNT = 2
RUN_INTERVAL_S, MEAN_STALL_S, MAX_STALL_S = 0.02, 1.0, 4.0


def saturate_cores(cluster, cores):
    cores = cores[: len(cluster.stages)]
    for core in cores * BUSY_LOOP_COUNT:
        cluster.process_group.start_process(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])
    for node, core in zip(cluster.stages, itertools.cycle(cores)):
        subprocess.run(["taskset", "-apc", str(core), str(node.process.pid)], check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def starve_nodes(injector, nodes, seed):
    def generate_cycles(generator):
        while True:
            yield DutyCycle(min(generator.expovariate(1 / MEAN_STALL_S), MAX_STALL_S), RUN_INTERVAL_S)

    with contextlib.ExitStack() as stack:
        for index, node in enumerate(nodes):
            stack.callback(
                injector.pause_repeatedly("pause", node, generate_cycles(random.Random(f"{seed}/{index}"))).heal
            )
        yield


def sample_load_averages(duration_s):
    deadline, samples = time.monotonic() + duration_s, [os.getloadavg()[0]]
    while time.monotonic() < deadline:
        time.sleep(1)
        samples.append(os.getloadavg()[0])
    return samples


@contextlib.contextmanager
def run_unverified_load(cluster, workload):
    """Send `workload` during the block, and abandon the open streams at its end."""
    history_path = cluster.root_directory / "crash-history.jsonl"
    load = LoadRun(cluster.entry_urls, workload, history_path, config=cluster.config, api_key=cluster.api_key)
    with contextlib.suppress(InterruptedError), load:
        yield
        raise InterruptedError  # Without an exception, `LoadRun` waits for the open streams.


def measure_detection(scenario, node):
    """Return the seconds from a silent loss of `node` to the first declaration of its death."""
    cluster = scenario.cluster
    fault = scenario.injector.lose_node_silently(node)

    def is_dead_in_entry_view():
        view = cluster.fetch_json(cluster.entries[0], "/v1/cluster") or {"members": []}
        return any(member["node_id"] == node.node_id and member["status"] == "dead" for member in view["members"])

    def find_declaration():
        deaths = select_events(cluster.read_events(), "member_dead")
        return next(
            (death for death in deaths if death["member_id"] == node.node_id and death["time"] > fault.record.time),
            None,
        )

    declaration = cluster.wait_until(
        lambda: is_dead_in_entry_view() and find_declaration(), "a declaration of death", DETECTION_TIMEOUT_S
    )
    return round(declaration["time"] - fault.record.time, 2)


def summarize_load(history, events):
    report, verdicts = build_report(history, events), verify_promises(history, events)
    during_load = [event for event in events if event["time"] >= history.starts[0].time]
    deaths = select_events(during_load, "member_dead")
    return {
        "suspicions": len(select_events(during_load, "member_suspected")),
        "false_death_declarations": len(deaths),
        "falsely_dead_members": len({death["member_id"] for death in deaths}),
        "holder_changes": len(select_events(during_load, "name_claimed")),
        "released_names": Counter(event["reason"] for event in select_events(during_load, "name_released")),
        "rewirings": report.events.rewiring_count,
        "aborted_epochs": Counter(event["reason"] for event in select_events(during_load, "epoch_aborted")),
        "attempts": report.events.attempts_by_reason,
        # The prompt length of an unfinished stream is unknown, so all of its work would count as extra.
        "extra_work_share": None if "unfinished" in report.outcomes else report.events.extra_work_share,
        "outcomes": report.outcomes,
        "tokens_per_s": round(report.tokens_per_s, 1),
        "longest_wait_s": round(max(end - start for stream in history.streams for start, end in stream.get_waits()), 1),
        "verdicts": {verdict.promise: verdict.violations[:3] or verdict.status for verdict in verdicts},
        "is_verified": is_verified(verdicts),
    }


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--plain-swim", action="store_true", help="fixed timeouts, without Lifeguard")
    parser.add_argument("--duration", type=float, default=600, help="seconds of load before the first crash")
    parser.add_argument("--pipelines", type=int, default=4)
    parser.add_argument("--streams", type=int, help="of the closed loop (default: 15 for each pipeline)")
    parser.add_argument("--output-tokens", type=int, help="of each request (default: the lengths of `chat`)")
    parser.add_argument("--relay-share", type=float, default=0.25, help="share of stages behind 200 to 400 ms links")
    parser.add_argument("--saturation", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--cores", type=int, nargs="+", default=sorted(os.sched_getaffinity(0)), help="to saturate")
    parser.add_argument("--starved", type=int, default=1, help="pipelines whose stages are starved")
    parser.add_argument("--crashes", type=int, default=6, help="stages to crash, one after another")
    parser.add_argument("--seed", type=int, default=0)
    return parser.parse_args()


def main():
    options = parse_arguments()
    with open_scenario(
        options.output_directory,
        Config(compute=ComputeConfig(mode="spin")) if options.saturation else Config(),
        has_network=True,
        pipeline_count=options.pipelines,
        spare_count=SPARE_COUNT,
        seed=options.seed,
        node_command=PLAIN_SWIM_COMMAND if options.plain_swim else DEFAULT_NODE_COMMAND,
    ) as scenario:
        stages = scenario.cluster.stages
        relayed = random.Random(options.seed).sample(stages, round(options.relay_share * len(stages)))
        if relayed:
            scenario.injector.delay_nodes(relayed)
        if options.saturation:
            saturate_cores(scenario.cluster, options.cores)
        starved = [node for node in stages if node.spec.pipeline in range(options.starved)]
        workload = WorkloadSpec(stream_count=options.streams, output_tokens=options.output_tokens, seed=options.seed)
        with (
            scenario.run_load(workload),
            starve_nodes(scenario.injector, starved, options.seed),
        ):
            load_averages = sample_load_averages(options.duration)
        history, events = load_results(options.output_directory)

        # The crashes have their own load, so that their replays do not count as the work of hedges.
        direct = [node for node in stages if node not in relayed]
        alternating = filter(None, itertools.chain.from_iterable(itertools.zip_longest(relayed, direct)))
        detection_times = {"relayed": [], "direct": []}
        with run_unverified_load(scenario.cluster, WorkloadSpec(stream_count=len(stages), seed=options.seed + 1)):
            for node in itertools.islice(alternating, options.crashes):
                detection_times["relayed" if node in relayed else "direct"].append(measure_detection(scenario, node))
    result = summarize_load(history, events) | {
        "detection_s": detection_times,
        "load_average": {"mean": round(statistics.mean(load_averages), 1), "max": round(max(load_averages), 1)},
    }
    print(json.dumps(result, indent=2))
    sys.exit(not result["is_verified"] or result["false_death_declarations"] > 0 or result["holder_changes"] > 0)


if __name__ == "__main__":
    main()

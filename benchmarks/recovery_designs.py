"""Compare three recovery designs, by killing one stage of a local cluster under the `chat` workload.

Each run prints one JSON line. Every stream is compared with the reference. Needs root.
Example: python benchmarks/recovery_designs.py --pipelines 1 --round-trip-ms 300
"""

import argparse
import itertools
import json
import os
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any, get_args

from prometheus_client.parser import text_string_to_metric_families

from stagewire.config import ClusterConfig, Config, ModelConfig, RecoveryDesign, StageConfig
from stagewire.testing.delay_relay import LinkConditions
from stagewire.testing.event_logs import select_events
from stagewire.testing.node_process import NodeProcess
from stagewire.testing.promises import verify_promises
from stagewire.testing.report import build_report
from stagewire.testing.scenario import Scenario, load_results, open_scenario
from stagewire.testing.workloads import WorkloadSpec

STAGE_COUNT = 4
STREAMS_PER_PIPELINE = 6
WARMUP_S = 15.0
SCRAPE_DELAY_S = 0.25  # Limits the load that polling puts on the stages.
MIB = 2**20
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def sum_metrics(nodes: Sequence[NodeProcess]) -> Counter[str]:
    time.sleep(SCRAPE_DELAY_S)
    totals: Counter[str] = Counter()
    for node in nodes:
        with HTTP_OPENER.open(f"http://{node.spec.metrics_address}/metrics", timeout=60) as response:
            for family in text_string_to_metric_families(response.read().decode()):
                totals.update({sample.name.removeprefix("stagewire_"): int(sample.value) for sample in family.samples})
    return totals


def replace_stage(scenario: Scenario, stage_index: int, round_trip_s: float) -> tuple[NodeProcess, dict[str, Any]]:
    """Kill a stage of pipeline 0 and replace it. Return the replacement, and the costs before and after the fault."""
    cluster, injector = scenario.cluster, scenario.injector
    victim, process_count = cluster.find_stage(0, stage_index), len(cluster.stages)
    steady, victim_metrics = sum_metrics(cluster.stages), sum_metrics([victim])
    fault = injector.kill_node(victim)
    time.sleep(1 if cluster.pipeline_count > 1 else 10)  # After 10 s, the stage has been declared dead.
    spec = cluster.create_stage_spec(stage_index, 0)
    conditions = LinkConditions(round_trip_s, round_trip_s, loss_probability=0.0)
    remove_delay = injector.network.delay_hosts([spec.host], conditions) if round_trip_s else lambda: None
    replacement = cluster.start_node(spec)
    fault.record.ended_at = replacement.started_at
    cluster.wait_until_ready()
    for _ in range(3):  # The gauge is briefly 0 while another entry node takes a stream over.
        time.sleep(1.5)
        cluster.wait_until(lambda: not sum_metrics(cluster.stages)["sequences_recovering"], "streams to resume", 240)
    recovery = sum_metrics(cluster.stages) + victim_metrics - steady
    remove_delay()
    return replacement, {
        "load_average": round(os.getloadavg()[0]),
        "lost_positions": victim_metrics["positions_live"],
        "copied_bytes_per_position": round(steady["kv_copied_bytes_total"] / steady["positions_processed_total"]),
        "live_positions_per_stage": round(steady["positions_live"] / process_count),
        "extra_mib_per_stage": round(steady["recovery_memory_bytes"] / process_count / MIB, 1),
        "rss_mib_per_stage": round(steady["process_resident_memory_bytes"] / process_count / MIB),
        "recovery_mib": round(recovery["recovery_bytes_total"] / MIB, 1),
        "replayed_positions": recovery["positions_replayed_total"],
    }


def measure_design(directory: Path, config: Config, round_trip_s: float, seed: int) -> dict[str, Any]:
    pipeline_count = config.cluster.pipeline_count or 1
    workload = WorkloadSpec(stream_count=STREAMS_PER_PIPELINE * pipeline_count, seed=seed)
    options: dict[str, Any] = {"pipeline_count": pipeline_count, "entry_count": 2, "has_metrics": True, "seed": seed}
    with open_scenario(directory, config, has_network=True, **options) as scenario, scenario.run_load(workload):
        time.sleep(WARMUP_S)
        replacement, figures = replace_stage(scenario, seed % STAGE_COUNT, round_trip_s)
    history, events = load_results(directory)
    report, started_at = build_report(history, events), replacement.started_at
    resume_times = [
        next(arrival for arrival in stream.token_times if arrival > started_at)
        for stream in history.accepted_streams
        if stream.token_times and stream.token_times[0] < started_at < stream.token_times[-1]
    ]
    gap = report.faults["kill"].gap
    return figures | {
        "gap_ms": gap and [round(gap.p50_ms, 0), round(gap.max_ms, 0)],
        "wired_s": round(select_events(replacement.read_events(), "epoch_started")[0]["time"] - started_at, 2),
        "resume_s": round(max(resume_times) - started_at, 2),
        "attempts": report.events and report.events.attempts_by_reason,
        "outcomes": report.outcomes,
        "verdicts": {verdict.promise: verdict.status for verdict in verify_promises(history, events)},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pipelines", type=int, default=3)
    parser.add_argument("--round-trip-ms", type=float, default=0.0, help="of the replacement's link")
    parser.add_argument("--kv-bytes", type=int, nargs="+", default=[256, 65536])
    parser.add_argument("--designs", nargs="+", choices=get_args(RecoveryDesign), default=get_args(RecoveryDesign))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="each also selects the stage index")
    arguments = parser.parse_args()
    for seed, kv_bytes, design in itertools.product(arguments.seeds, arguments.kv_bytes, arguments.designs):
        model = ModelConfig(stage_count=STAGE_COUNT, kv_bytes_per_token=kv_bytes)
        config = Config(ClusterConfig(arguments.pipelines), model, stage=StageConfig(recovery=design))
        with tempfile.TemporaryDirectory() as directory:
            figures = measure_design(Path(directory), config, arguments.round_trip_ms / 1000, seed)
        print(json.dumps({"design": design, "kv_bytes": kv_bytes, "seed": seed, **figures}), flush=True)


if __name__ == "__main__":
    main()

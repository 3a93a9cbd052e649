"""Run a local cluster under load and churn for a long time, to find resources that grow without bound.

One entry node and a third of the stages are only ever paused, so that a leak accumulates in them. Each line of output
is one JSON sample of those processes. The last line reports on the streams, which are all compared with the reference.
Example: python benchmarks/soak.py stagewire-runs/soak --duration 3600
"""

import argparse
import itertools
import json
import os
import random
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import msgspec
import psutil

from stagewire.config import ClusterConfig, ComputeConfig, Config, EntryConfig, ModelConfig
from stagewire.launcher.node_process import NodeProcess
from stagewire.testing.promises import is_verified, verify_promises
from stagewire.testing.report import build_report
from stagewire.testing.scenario import Scenario, load_results, open_scenario
from stagewire.testing.workloads import WorkloadSpec

PIPELINE_COUNT = 3
FAULT_INTERVAL_S = 16.0
FAULT_KINDS = ("kill", "pause", "drain", "entry-kill", "kill", "pause", "drain", "entry-drain")
# Small activations and doubled delays keep the cluster within about 3 cores.
CONFIG = Config(
    ClusterConfig(PIPELINE_COUNT),
    ModelConfig(activation_bytes=1024),
    ComputeConfig(delay_ms=10.0, prefill_delay_ms=0.1),
    EntryConfig(retention_s=300.0),
)
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def sample_node(node: NodeProcess) -> dict[str, float]:
    """Return the node's gauges, and its resources as the operating system counts them."""
    process = psutil.Process(node.process.pid)
    sample = {
        "rss_mib": round(node.get_rss_bytes() / 2**20, 2),
        "socket_count": len(process.net_connections()),
        "descriptor_count": process.num_fds(),
    }
    if directory := node.spec.data_directory:
        sample["request_log_mib"] = round(sum(path.stat().st_size for path in directory.iterdir()) / 2**20, 2)
    with HTTP_OPENER.open(f"http://{node.spec.metrics_address}/metrics", timeout=60) as response:
        for line in response.read().decode().splitlines():
            name, _, value = line.rpartition(" ")
            if not line.startswith("#") and "{" not in name and not name.endswith(("_total", "_sum", "_created")):
                sample[name] = float(value)
    return sample


def inject_fault(scenario: Scenario, kind: str, permanent_nodes: Sequence[NodeProcess], seed: int) -> None:
    """Inject one fault, heal it, and wait until every pipeline is ready again."""
    cluster, injector, generator = scenario.cluster, scenario.injector, random.Random(seed)
    if kind == "pause":
        fault = injector.pause_node(generator.choice(cluster.stages + cluster.entries))
    else:
        nodes = cluster.entries if kind.startswith("entry-") else cluster.stages
        node = generator.choice([node for node in nodes if node not in permanent_nodes])
        fault = injector.kill_node(node) if kind.endswith("kill") else injector.drain_node(node)
    time.sleep(generator.uniform(1, 11))  # Spans the time after which a paused node is declared dead.
    fault.heal()
    cluster.wait_until_ready()


def run_churn(scenario: Scenario, duration_s: float, seed: int) -> None:
    cluster, started_at = scenario.cluster, time.monotonic()
    permanent_nodes = {"entry": cluster.entries[0]} | {
        f"stage-{stage_index}": cluster.find_stage(stage_index % PIPELINE_COUNT, stage_index)
        for stage_index in range(CONFIG.model.stage_count)
    }
    for fault_index, kind in enumerate(itertools.cycle(FAULT_KINDS)):
        sampled_at = time.monotonic()
        sample = {
            "elapsed_s": round(sampled_at - started_at),
            "load_average": round(os.getloadavg()[0], 1),
            "cpu_s": round(cluster.get_cpu_seconds()),
            "nodes": {label: sample_node(node) for label, node in permanent_nodes.items()},
        }
        print(json.dumps(sample), flush=True)
        if sampled_at - started_at >= duration_s:
            return
        inject_fault(scenario, kind, list(permanent_nodes.values()), seed + fault_index)
        time.sleep(max(0.0, sampled_at + FAULT_INTERVAL_S - time.monotonic()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="keeps the history and the logs")
    parser.add_argument("--duration", type=float, default=3600.0, help="in seconds")
    parser.add_argument("--seed", type=int, default=random.getrandbits(31))
    arguments = parser.parse_args()
    directory, seed = arguments.output_directory, arguments.seed
    with (
        open_scenario(directory, CONFIG, pipeline_count=PIPELINE_COUNT, has_metrics=True, seed=seed) as scenario,
        scenario.run_load(WorkloadSpec(name="multi-turn", seed=seed)),
    ):
        run_churn(scenario, arguments.duration, seed)
    history, events = load_results(directory)
    verdicts = verify_promises(history, events)
    fault_counts = Counter(record.kind for record in scenario.injector.records)
    result = {"seed": seed, "fault_counts": fault_counts, "verdicts": verdicts, "report": build_report(history, events)}
    print(msgspec.json.encode(result).decode())
    sys.exit(0 if is_verified(verdicts) else 1)


if __name__ == "__main__":
    main()

"""Measures what relaying costs, on loopback. A stage that advertises a closed port has no inbound port.

Each case sends long prompts through one pipeline, and meanwhile times `/health` at every entry node.
"""

import dataclasses
import statistics
import sys
import tempfile
import time
from pathlib import Path

from stagewire.config import ComputeConfig, Config, ModelConfig
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.launcher.node_process import NodeSpec
from stagewire.launcher.processes import PortAllocator
from stagewire.testing.faults import FaultInjector
from stagewire.testing.scenario import Scenario, load_results
from stagewire.testing.workloads import WorkloadSpec

DURATION_S = 10.0
CONFIG = Config(model=ModelConfig(stage_count=2), compute=ComputeConfig(delay_ms=0.0, prefill_delay_ms=0.0))
WORKLOADS = {
    "prefill": WorkloadSpec(stream_count=4, prompt_tokens=1000, output_tokens=1),
    "decode": WorkloadSpec(stream_count=1, prompt_tokens=8, output_tokens=200),
}
CASES = {"direct": None, "relay nodes": 2, "entry nodes": 0}  # The number of nodes that only relay.
PORTS = PortAllocator()


class HiddenSpec(NodeSpec):
    def build_arguments(self):
        return [*super().build_arguments(), "--advertise", f"127.0.0.1:{PORTS.allocate_port()}"]


class HiddenCluster(LocalCluster):
    def create_stage_spec(self, *arguments, **options):
        spec = super().create_stage_spec(*arguments, **options)
        return HiddenSpec(**{field.name: getattr(spec, field.name) for field in dataclasses.fields(spec)})

    def start_node(self, spec, *, seeds):
        """A stage among the seeds could be dialed at its real address."""
        return super().start_node(spec, seeds=seeds[: self.entry_count])


def measure_case(relay_count, workload):
    cluster_type = LocalCluster if relay_count is None else HiddenCluster
    with tempfile.TemporaryDirectory() as directory:
        options = {"pipeline_count": 1, "entry_count": 2, "relay_count": relay_count or 0, "directory": Path(directory)}
        options["ready_timeout_s"] = 30
        with cluster_type(CONFIG, **options) as cluster:
            time.sleep(2)
            with Scenario(cluster, FaultInjector(cluster)).run_load(workload, warmup_s=2, worker_count=1) as load:
                load.wait_for_warmup()
                nodes, latencies, started_at = cluster.relays or cluster.entries, [], time.time()
                start_cpu_s = [node.get_cpu_seconds() for node in nodes]
                while time.time() < started_at + DURATION_S:
                    for entry in cluster.entries:
                        sent_at = time.perf_counter()
                        cluster.fetch_json(entry, "/health")
                        latencies.append(time.perf_counter() - sent_at)
                    time.sleep(0.02)
                cpu_s = max(node.get_cpu_seconds() - start for node, start in zip(nodes, start_cpu_s, strict=True))
        streams = [each for each in load_results(Path(directory))[0].streams if each.outcome == "completed"]
    count = sum(started_at < stream.ended_at < started_at + DURATION_S for stream in streams)
    return (
        f"{count * (workload.prompt_tokens + workload.output_tokens) / DURATION_S:.0f} positions/s,"
        f" busiest {nodes[0].spec.role} node at {cpu_s / DURATION_S:.0%} of a core,"
        f" /health p99 {statistics.quantiles(latencies, n=100)[-1] * 1000:.1f} ms"
    )


if __name__ == "__main__":
    for workload_name in sys.argv[1:] or WORKLOADS:
        for name, relay_count in CASES.items():
            print(f"{workload_name}, {name}: {measure_case(relay_count, WORKLOADS[workload_name])}", flush=True)

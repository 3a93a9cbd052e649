"""Measure the stage data path end to end: through HTTP, with default safety settings and verified output.

    python benchmarks/data_path.py throughput --peers DIRECTORY
    python benchmarks/data_path.py chat --source old/src --source src --repeat 3

Each measurement prints one JSON line. `slow-link`, `distant-stage` and the Ray peers need root on Linux.
"""

import argparse
import asyncio
import contextlib
import json
import socket
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from stagewire.client import AsyncClient
from stagewire.config import ComputeConfig, Config, ModelConfig
from stagewire.testing.history import StreamRecord
from stagewire.testing.promises import is_verified, verify_promises
from stagewire.testing.recording import record_stream
from stagewire.testing.reference_comparison import compare_streams
from stagewire.testing.report import build_report, summarize_durations
from stagewire.testing.scenario import HISTORY_FILE_NAME, load_results, open_scenario
from stagewire.testing.workloads import Workload, WorkloadSpec

DEFAULT_DELAYS = Config()
NO_DELAY = Config(compute=ComputeConfig(delay_ms=0, prefill_delay_ms=0))
LARGE_KV_ROWS = Config(model=ModelConfig(kv_bytes_per_token=65536))
DECODE = WorkloadSpec(name="decode")
SLOW_LINK = "tbf rate 400mbit burst 128k limit 16m"  # 760 activations/s, with a deep queue.
# Copies are not optional in the product, so the comparison removes them from the node processes.
NODE_WITHOUT_COPIES = """
from stagewire.cli.main import main
from stagewire.pipeline.kv_cache.block_transfer import BlockTransfer
assert BlockTransfer.schedule_copy
BlockTransfer.schedule_copy = lambda self, sequence: None
main()
"""


@dataclass
class Trial:
    """Starts clusters from one source tree. After `open_cluster`, `history` and `report` describe its load."""

    source: Path | None
    duration_s: float
    seed: int

    @contextlib.contextmanager
    def open_cluster(self, config, pipeline_count=1, **options):
        environment = {"PYTHONPATH": str(self.source.resolve())} if self.source else {}
        with tempfile.TemporaryDirectory(prefix="stagewire-") as name:
            directory = Path(name)
            with open_scenario(
                directory, config, pipeline_count=pipeline_count, environment=environment, **options
            ) as scenario:
                yield scenario
            if (directory / HISTORY_FILE_NAME).exists():
                self.history, events = load_results(directory)
                if not is_verified(verdicts := verify_promises(self.history, events)):
                    raise SystemExit(f"verification failed: {verdicts}")
                self.report = build_report(self.history, events)
                if set(self.report.outcomes) != {"completed"}:
                    raise SystemExit(f"not every stream completed: {self.report.outcomes}")

    def run_workload(self, config, workload, warmup_s=2.0, **options):
        with self.open_cluster(config, **options) as scenario, scenario.run_load(workload, warmup_s=warmup_s):
            time.sleep(warmup_s + self.duration_s)
        return self.report

    def send_prompt(self, cluster, prompt_tokens):
        """Return the record of a request for one token after a unique prompt."""
        workload = Workload(WorkloadSpec(prompt_tokens=prompt_tokens, output_tokens=1), cluster.config.model)

        async def send_request():
            async with AsyncClient(cluster.entry_urls, cluster.api_key) as client:
                record = StreamRecord({"model": await client.get_model_id(), **workload.create_request()}, time.time())
                await record_stream(client, record)
                return record

        return asyncio.run(send_request())


def verify_records(records):
    differences = list(filter(None, compare_streams(records, DEFAULT_DELAYS)))
    if differences or any(record.outcome != "completed" or record.cached_tokens for record in records):
        raise SystemExit(f"a request failed, hit the prefix cache or differs from the reference: {differences}")


def summarize_chat(report):
    return {
        "tokens_per_s": report.tokens_per_s,
        "cpu_us_per_hop": report.cpu_us_per_hop,
        "request_count": report.time_to_first_token.count,
        "first_token_p50_ms": report.time_to_first_token.p50_ms,
        "first_token_p99_ms": report.time_to_first_token.p99_ms,
        "gap_p50_ms": report.token_gap.p50_ms,
        "gap_p99_ms": report.token_gap.p99_ms,
        "stage_rss_mib": report.max_stage_rss_mib,
    }


def measure_throughput(trial):
    report = trial.run_workload(NO_DELAY, DECODE, warmup_s=1.0)
    return {"tokens_per_s": report.tokens_per_s, "cpu_us_per_hop": report.cpu_us_per_hop}


def measure_prefill(trial):
    report = trial.run_workload(NO_DELAY, WorkloadSpec(prompt_tokens=1000, output_tokens=1, stream_count=3), 1.0)
    return {"positions_per_s": 1000 * report.tokens_per_s, "cpu_us_per_hop": report.cpu_us_per_hop}


def measure_roofline(trial):
    report = trial.run_workload(DEFAULT_DELAYS, DECODE)
    return {"roofline_percent": 100 * report.roofline_share, "cpu_us_per_hop": report.cpu_us_per_hop}


def measure_single_stream(trial):
    report = trial.run_workload(DEFAULT_DELAYS, WorkloadSpec(name="decode", stream_count=1))
    return {"gap_p50_ms": report.token_gap.p50_ms}


def measure_first_token(trial, prompt_tokens=1000, request_count=10, is_distant=False):
    records = []
    with trial.open_cluster(DEFAULT_DELAYS, has_network=is_distant) as scenario:
        if is_distant:
            scenario.injector.network.delay_hosts([scenario.cluster.find_stage(0, 3).spec.host])
            time.sleep(3)
        for _ in range(request_count):
            time.sleep(0.5)  # Longer than TCP's idle timeout for the congestion window.
            records.append(trial.send_prompt(scenario.cluster, prompt_tokens))
    verify_records(records)
    durations = summarize_durations(record.token_times[0] - record.sent_at for record in records)
    return {"first_token_p50_ms": durations.p50_ms, "first_token_max_ms": durations.max_ms}


def measure_chat(trial):
    return summarize_chat(trial.run_workload(DEFAULT_DELAYS, WorkloadSpec(seed=trial.seed), 8.0, pipeline_count=8))


def measure_idle(trial):
    with trial.open_cluster(DEFAULT_DELAYS, pipeline_count=2) as scenario:
        stages = scenario.cluster.stages
        time.sleep(3)
        initial_s = np.array([node.get_cpu_seconds() for node in stages])
        time.sleep(trial.duration_s)
        percentages = 100 * ([node.get_cpu_seconds() for node in stages] - initial_s) / trial.duration_s
        return {
            "mean_cpu_percent": percentages.mean(),
            "max_cpu_percent": percentages.max(),
            "stage_rss_mib": max(node.get_rss_bytes() for node in stages) / 2**20,
        }


def measure_prompts_under_load(trial, prompt_lengths, queue_discipline=None):
    """Send each prompt in turn to a pipeline that decodes 15 streams. Each list has one value for each prompt."""
    records, rss_mib = [], []
    with trial.open_cluster(DEFAULT_DELAYS, has_network=bool(queue_discipline)) as scenario:
        if queue_discipline:  # This thread is now in the network namespace of the scenario's router.
            for device in (name for _, name in socket.if_nameindex() if name.startswith("veth")):
                subprocess.run(["tc", "qdisc", "add", "dev", device, "root", *queue_discipline.split()], check=True)
        with scenario.run_load(DECODE, warmup_s=2.0):
            time.sleep(5)
            for prompt_tokens in prompt_lengths:
                records.append(trial.send_prompt(scenario.cluster, prompt_tokens))
                rss_mib.append(max(node.get_rss_bytes() for node in scenario.cluster.stages) / 2**20)
    verify_records(records)
    gaps = np.concatenate([stream.get_token_gaps() for stream in trial.history.streams])
    gap_ends = np.concatenate([stream.token_times[1:] for stream in trial.history.streams])
    before = summarize_durations(gaps[gap_ends < records[0].sent_at])
    during = summarize_durations(gaps[(gap_ends >= records[0].sent_at) & (gap_ends - gaps < records[-1].ended_at)])
    return {
        "prompt_tokens": prompt_lengths,
        "first_token_s": [record.token_times[0] - record.sent_at for record in records],
        "stage_rss_mib": rss_mib,
        "gap_before_p50_ms": before.p50_ms,
        "gap_p50_ms": during.p50_ms,
        "gap_p99_ms": during.p99_ms,
        "gap_max_ms": during.max_ms,
    }


def measure_kv_copies(trial, config, workload):
    figures = {}
    for name, options in {"with": {}, "without": {"node_command": (sys.executable, "-c", NODE_WITHOUT_COPIES)}}.items():
        report = trial.run_workload(config, workload, pipeline_count=2, **options)
        figures |= {f"tokens_per_s_{name}": report.tokens_per_s, f"cpu_us_per_hop_{name}": report.cpu_us_per_hop}
    return figures


CASES = {
    "throughput": measure_throughput,
    "prefill": measure_prefill,
    "roofline": measure_roofline,
    "single-stream": measure_single_stream,
    "first-token": measure_first_token,
    "distant-stage": lambda trial: measure_first_token(trial, 4000, 2, is_distant=True),
    "chat": measure_chat,
    "long-prompt": lambda trial: measure_prompts_under_load(trial, [8000, 16000, 32000]),
    "slow-link": lambda trial: measure_prompts_under_load(trial, [1000, 1000, 4000], SLOW_LINK),
    "idle": measure_idle,
    "kv-copies": lambda trial: measure_kv_copies(trial, NO_DELAY, DECODE),
    "large-kv-copies": lambda trial: measure_kv_copies(
        trial, LARGE_KV_ROWS, WorkloadSpec(name="decode", output_tokens=128)
    ),
}
RING_OPTIONS = {"throughput": ["--sequences", "15"], "single-stream": ["--sequences", "1", "--delay-ms", "5"]}


def measure_ring(options, case, peer):
    """Run `floor_ring.py` or `peer_ring.py` of the directory `options.peers`."""
    script = ["floor_ring.py", "--protection", "aes-gcm"] if peer == "floor" else ["peer_ring.py", "--peer", peer]
    python = sys.executable if peer == "floor" else options.peer_python
    command = [python, options.peers / script[0], *script[1:], *RING_OPTIONS[case], "--seconds", str(options.duration)]
    if peer.startswith("ray"):  # Ray contacts cloud metadata addresses, so it gets only a loopback interface.
        command = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", *command]
    result = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.splitlines()[-1])
    return {
        "tokens_per_s": result["tokens_per_second"],
        "cpu_us_per_hop": result["cpu_us_per_hop"],
        "gap_p50_ms": result["latency_p50_ms"],
    }


def print_figures(case, subject, figures):
    rounded = {name: np.round(value, 2).tolist() for name, value in figures.items()}
    print(json.dumps({"case": case, "subject": subject, **rounded}, separators=(",", ":")), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--duration", type=float, default=10.0, help="seconds of measurement after the warm-up")
    parser.add_argument("--repeat", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0, help="of the first repetition's request lengths")
    parser.add_argument("--source", type=Path, action="append", help="a src directory to run the nodes from")
    parser.add_argument("--peers", type=Path, help="a directory with floor_ring.py and peer_ring.py")
    parser.add_argument("--peer", action="append", default=[], help="a peer of peer_ring.py, such as xoscar")
    parser.add_argument("--peer-python", default=sys.executable, help="an interpreter that has the peers installed")
    options = parser.parse_args()
    if options.peer and not options.peers:
        parser.error("--peer requires --peers")
    for source in options.source or ():
        if not (source / "stagewire").is_dir():
            parser.error(f"--source {source} has no stagewire package")
    for seed in range(options.seed, options.seed + options.repeat):
        for case in options.cases:
            for source in options.source or [None]:
                print_figures(case, str(source or "stagewire"), CASES[case](Trial(source, options.duration, seed)))
            for peer in ["floor", *options.peer] if options.peers and case in RING_OPTIONS else ():
                print_figures(case, peer, measure_ring(options, case, peer))


if __name__ == "__main__":
    main()

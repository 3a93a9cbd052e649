"""Measure throughput, latency and fault gaps on real processes, with default safety settings and verified output.

    python benchmarks/targets.py chat
    python benchmarks/targets.py load faults --side-by-side --source old/src --source src --repeat 3

Each case prints one JSON line, and a table follows. Cases with network faults or slow links, and Ray, need root.
"""

import argparse
import inspect
import json
import operator
import os
import random
import shlex
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

import fault_cases as faults
import load_cases as load
import psutil
from trial import Trial, parse_source, round_percent

from stagewire.cli.cluster_options import interrupt_on_termination
from stagewire.config import ModelConfig
from stagewire.testing.fault_schedule import FaultTiming


class Case(NamedTuple):
    measure: Callable[[Trial], dict]
    core_count: int  # With --side-by-side.
    duration_s: int  # Approximate. The longest cases start first.


LOAD_CASES = {
    "chat": Case(partial(load.measure_load, pipeline_count=8, duration_s=40), 24, 55),
    "mixed": Case(load.measure_mixed, 22, 55),
    "max-prompts": Case(load.measure_maximum_prompts, 10, 25),
    "long-prompts": Case(
        partial(load.measure_excess, pipeline_count=2, duration_s=25, warmup_s=12, prompt_tokens=8000), 10, 45
    ),
    "overload": Case(load.measure_overload, 12, 45),
    "multi-turn": Case(load.measure_multi_turn, 6, 65),
    "fast-stages": Case(partial(load.measure_stage_speed, delay_factor=0.1, pipeline_count=1, duration_s=10), 10, 20),
    # A token takes 8 s here, so the lengths are a tenth of those of `chat`.
    "slow-stages": Case(
        partial(
            load.measure_stage_speed,
            delay_factor=100,
            pipeline_count=2,
            duration_s=60,
            warmup_s=25,
            prompt_tokens=115,
            output_tokens=26,
        ),
        1,
        105,
    ),
    "one-slow-stage": Case(partial(load.measure_one_slow_stage, pipeline_count=2), 4, 50),
    "slow-links": Case(load.measure_slow_links, 2, 100),
    "no-delay-15": Case(partial(load.measure_no_delay, stream_count=15), 12, 30),
    "no-delay-120": Case(partial(load.measure_no_delay, stream_count=120), 12, 30),
    "first-token": Case(load.measure_idle_first_token, 10, 15),
}
LARGE_KV_MODEL = ModelConfig(activation_bytes=16384, kv_bytes_per_token=32768)
SPARSE_TIMING = FaultTiming(interval_s=6.0, replacement_delay_s=1.0)
measure_large_kv = partial(faults.measure_faults, kinds=["kill"], pipeline_count=3, timing=SPARSE_TIMING)
measure_partition = partial(faults.measure_mass_fault, pipeline_count=6, duration_s=60, entry_count=6)
FAULT_CASES = {
    "clean-faults": Case(partial(faults.measure_faults, kinds=["entry-kill", "kill", "drain", "rolling"]), 24, 135),
    "silent-faults": Case(
        partial(faults.measure_faults, kinds=["entry-silent-loss", "one-way-cut", "silent-loss", "pause"]), 24, 135
    ),
    "model-faults": Case(partial(faults.measure_faults, kinds=["forward-hang", "forward-error"]), 24, 65),
    # A spare takes each name before the pinned replacement joins.
    "late-join": Case(
        partial(
            faults.measure_faults,
            kinds=["kill"],
            pipeline_count=6,
            timing=FaultTiming(interval_s=4.0, replacement_delay_s=12.0),
            spare_count=4,
        ),
        16,
        55,
    ),
    "long-context": Case(
        partial(
            faults.measure_faults,
            kinds=["kill"],
            pipeline_count=4,
            timing=SPARSE_TIMING,
            workload_options={"prompt_tokens": 8000, "stream_count": 24, "warmup_s": 10},
        ),
        12,
        65,
    ),
    "large-kv": Case(partial(measure_large_kv, model=LARGE_KV_MODEL), 16, 60),
    "mass-loss": Case(
        partial(faults.measure_mass_fault, kind="mass-loss", pipeline_count=8, duration_s=15, placement="free"), 24, 45
    ),
    "site-cut": Case(partial(measure_partition, kind="pipeline-partition", sites=("a", "b", "c")), 16, 95),
    "third-cut": Case(partial(measure_partition, kind="pipeline-partition"), 16, 95),
    "random-cut": Case(partial(measure_partition, kind="random-partition", placement="free"), 16, 95),
    "slow": Case(partial(faults.measure_degradation, kind="slow", duration_s=12), 24, 150),
    "stutter": Case(partial(faults.measure_degradation, kind="stutter", duration_s=12), 24, 150),
    "flap": Case(partial(faults.measure_degradation, kind="flap", duration_s=27), 24, 255),
    "slow-with-spare": Case(faults.measure_slow_stage_with_spare, 2, 55),
    "only-kill": Case(partial(faults.measure_only_pipeline, kind="kill"), 2, 110),
    "only-silent": Case(partial(faults.measure_only_pipeline, kind="silent-loss"), 2, 130),
}
OTHER_CASES = {
    "decode": Case(partial(load.measure_load, pipeline_count=1, duration_s=10, name="decode"), 2, 20),
    "single-stream": Case(
        partial(load.measure_load, pipeline_count=1, duration_s=10, name="decode", stream_count=1), 2, 20
    ),
    "small-chat": Case(partial(load.measure_load, pipeline_count=3, duration_s=30), 8, 45),
    "bottleneck": Case(partial(load.measure_one_slow_stage, pipeline_count=1), 2, 50),
    # For comparing with release 0.2.0, which refuses the KV rows of large-kv.
    "equal-kv": Case(
        partial(measure_large_kv, model=ModelConfig(activation_bytes=16384, kv_bytes_per_token=16384)), 16, 60
    ),
    "idle": Case(load.measure_idle_cpu, 2, 20),
    "distant-replacement": Case(faults.measure_distant_replacement, 3, 70),
    "two-sites": Case(faults.measure_two_sites, 8, 40),
    "hedge-relay": Case(partial(faults.measure_hedge_cost, condition="relay"), 6, 60),
    "hedge-cpu": Case(partial(faults.measure_hedge_cost, condition="cpu"), 8, 60),
    **{
        kind: Case(partial(faults.measure_faults, kinds=[kind]), 24, 45)
        for kind in (
            *("kill", "drain", "rolling", "silent-loss", "pause", "one-way-cut", "large-packet-loss"),
            *("forward-error", "forward-hang", "entry-kill", "entry-silent-loss"),
        )
    },
}
CASES = LOAD_CASES | FAULT_CASES | OTHER_CASES
GROUPS = {"load": list(LOAD_CASES), "faults": list(FAULT_CASES), "all": [*LOAD_CASES, *FAULT_CASES]}
TABLE_HEADER = "case first_token_p50/p99_ms tokens/s roofline%:bound 429% further_attempts extra_work% verify | target"
MAX_TABLE_CHARACTERS = 1950  # So that the end of a log holds the whole table.


class Job(NamedTuple):
    case: str
    source: Path | None
    seed: int


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=[*GROUPS, *CASES], metavar="CASE", help="%(choices)s")
    parser.add_argument("--source", type=parse_source, action="append", help="the nodes' checkout; repeatable")
    parser.add_argument("--node-command", type=shlex.split, help="runs the nodes in place of `python -m stagewire`")
    parser.add_argument("--repeat", type=int, default=1)
    parser.add_argument("--seed", type=int, default=random.getrandbits(31), help="of the first repetition")
    parser.add_argument("--side-by-side", action="store_true", help="run cases at once, each on cores of its own")
    parser.add_argument("--duration-scale", type=float, default=1.0, help="multiplies each fault-free measurement")
    parser.add_argument("--pipelines", type=int, help="replaces the pipeline count, in cases that have several")
    parser.add_argument("--fault-count", type=int, default=7, help="of each kind")
    parser.add_argument("--peer-python", help="an interpreter with ray[cgraph] and psutil, to measure Ray")
    parser.add_argument("--output-directory", type=Path, help="keeps the histories, logs and results.jsonl")
    parser.add_argument("--job", type=json.loads, help=argparse.SUPPRESS)
    return parser.parse_args()


def read_cpu_seconds(cores):
    """Return the seconds for which `cores` ran, and those for which they waited for the hypervisor (steal time)."""
    times = [item for core, item in enumerate(psutil.cpu_times(percpu=True)) if core in cores]
    return sum(item.user + item.system + item.softirq for item in times), sum(item.steal for item in times)


def run_job(options, case, source, seed, directory, cores):
    """Measure one case in this process, and save its figures."""
    os.sched_setaffinity(0, cores)
    cluster_options = {"environment": {"PYTHONPATH": source}} if source else {}
    if options.node_command:
        cluster_options["node_command"] = options.node_command
    trial = Trial(
        Path(directory), cluster_options, seed, options.duration_scale, options.fault_count, options.peer_python
    )
    measure = CASES[case].measure
    if options.pipelines and "pipeline_count" in inspect.signature(measure).parameters:
        measure = partial(measure, pipeline_count=options.pipelines)
    initial_seconds = read_cpu_seconds(cores)
    target = measure(trial)
    busy_s, steal_s = map(operator.sub, read_cpu_seconds(cores), initial_seconds)
    trial.figures["steal_percent"] = round_percent(steal_s / (busy_s + steal_s))
    Path(directory, "figures.json").write_text(json.dumps({"target": target, **trial.figures}))


def run_jobs(jobs, options, root_directory):
    """Yield each job's result. A job is a child process, since it changes its cores and its network namespace."""
    all_cores = sorted(os.sched_getaffinity(0))
    free_cores, running = list(all_cores), {}
    if options.side_by_side:
        jobs = sorted(jobs, key=lambda job: -CASES[job.case].duration_s)
    pending = list(jobs)
    try:
        while pending or running:
            for job in list(pending):
                core_count = min(CASES[job.case].core_count if options.side_by_side else len(all_cores), len(all_cores))
                if core_count <= len(free_cores):
                    cores, free_cores = free_cores[:core_count], free_cores[core_count:]
                    directory = Path(tempfile.mkdtemp(prefix=f"{job.case}-{job.seed}-", dir=root_directory))
                    arguments = json.dumps([*job, directory, cores], default=str)
                    process = subprocess.Popen([sys.executable, *sys.argv, "--job", arguments])
                    running[process] = job, directory, cores, time.monotonic()
                    pending.remove(job)
            time.sleep(0.1)
            for process in [process for process in running if process.poll() is not None]:
                job, directory, cores, started_at = running.pop(process)
                free_cores = sorted(free_cores + cores)
                result = job._asdict() | {"core_count": len(cores), "wall_s": round(time.monotonic() - started_at)}
                if process.returncode:
                    yield result | {"verify": f"exit code {process.returncode}"}
                else:
                    yield result | json.loads((directory / "figures.json").read_text())
    finally:
        for process in running:
            process.terminate()
        for process in running:
            process.wait()


def format_value(value):
    if isinstance(value, list):
        return "/".join(map(format_value, value))
    return "-" if value is None else f"{value:g}" if isinstance(value, float) else str(value)


def format_row(result, has_names):
    if "target" not in result:
        return f"{result['case']} {result['verify']}"
    failed_count = sum(result["failed"].values())
    values = [
        result["case"],
        result["first_token_ms"],
        float(f"{result['tokens_per_s']:.4g}"),
        f"{format_value(result['roofline_percent'])}:{(result['bound'] or '-')[:3]}",
        result["status_429_percent"],
        sum(result["attempts"].values()) - result["accepted_count"],
        result["extra_work_percent"],
        result["verify"][:40] + (f",{failed_count}-failed" if failed_count else ""),
        "|",
        *(f"{name}={format_value(value)}" if has_names else value for name, value in result["target"].items()),
    ]
    return " ".join(map(format_value, values))


def print_table(results):
    """The names of the target figures are dropped if the table would be too long. The JSON lines have their order."""
    for has_names in (True, False):
        lines = [TABLE_HEADER]
        for source in dict.fromkeys(result["source"] for result in results):
            rows = [result for result in results if result["source"] == source]
            lines += [f"== {source}"] if source else []
            lines += [
                format_row(row, has_names) for row in sorted(rows, key=lambda row: list(CASES).index(row["case"]))
            ]
        if len(table := "\n".join(lines)) <= MAX_TABLE_CHARACTERS:
            break
    print(table)


def main():
    options = parse_options()
    interrupt_on_termination()
    if options.job:
        return run_job(options, *options.job)
    cases = dict.fromkeys(case for name in options.cases for case in GROUPS.get(name, [name]))
    jobs = [
        Job(case, source, seed)
        for seed in range(options.seed, options.seed + options.repeat)
        for case in cases
        for source in options.source or [None]
    ]
    results = []
    with tempfile.TemporaryDirectory(prefix="stagewire-") as temporary_directory:
        root_directory = options.output_directory or Path(temporary_directory)
        root_directory.mkdir(parents=True, exist_ok=True)
        with (root_directory / "results.jsonl").open("a") as results_file:
            for result in run_jobs(jobs, options, root_directory):
                results.append(result)
                for file in (sys.stdout, results_file):
                    print(json.dumps(result, separators=(",", ":"), default=str), file=file, flush=True)
    print_table(results)
    return int(any(result["verify"] != "pass" for result in results))


if __name__ == "__main__":
    sys.exit(main())

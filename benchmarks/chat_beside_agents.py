"""Compares the longest gaps of `chat` streams with and without long conversations on the same pipelines."""

import argparse
import itertools
import statistics
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from stagewire.config import StageConfig
from stagewire.testing.agent_workload import AGENT_CONFIG
from stagewire.testing.report import get_steady_window
from stagewire.testing.scenario import load_results, open_scenario
from stagewire.testing.workloads import WorkloadSpec


def measure_gaps(options, conversation_count):
    """The conversations add to the 15 `chat` streams of each pipeline."""
    config = replace(AGENT_CONFIG, stage=StageConfig(kv_budget_mib=16_384))
    name = "agent" if conversation_count else "chat"
    workload = WorkloadSpec(name=name, conversation_count=conversation_count, seed=options.seed)
    with tempfile.TemporaryDirectory() as directory:
        with (
            open_scenario(Path(directory), config, pipeline_count=options.pipelines) as scenario,
            scenario.run_load(workload, warmup_s=options.warmup, should_cancel_at_stop=True) as load,
        ):
            load.wait_for_warmup()
            time.sleep(options.duration)
        history, _ = load_results(Path(directory))
    start, end = get_steady_window(history)
    gaps, turn_count = [], 0
    for stream in history.accepted_streams:
        times = [item for item in stream.token_times if start <= item <= end]
        if str(stream.body.get("user")).startswith("agent-"):
            turn_count += start <= stream.sent_at <= end
        elif len(times) > 1:
            gaps.append(1000 * max(second - first for first, second in itertools.pairwise(times)))
    percentiles = statistics.quantiles(gaps, n=100, method="inclusive")
    figures = ", ".join(f"p{percent} {percentiles[percent - 1]:.0f}" for percent in (50, 90, 99))
    print(f"{name}: {turn_count} turns; longest gap of {len(gaps)} chat streams, in ms: {figures}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("conversations", type=int, nargs="+", help="The count for each run. 0 runs `chat` alone.")
    parser.add_argument("--pipelines", type=int, default=2)
    parser.add_argument("--warmup", type=float, default=35.0, help="It should cover the first turns.")
    parser.add_argument("--duration", type=float, default=40.0)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    for conversation_count in options.conversations:
        measure_gaps(options, conversation_count or None)


if __name__ == "__main__":
    main()

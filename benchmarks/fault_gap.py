"""Measure what faults cost clients, on a local cluster of real processes under the `chat` workload.

Each case prints one JSON line. Every stream is compared with the reference. The cases with a slow link need root.
`KIND_gap_ms` is the fault gap: the p50, p99 and maximum of each touched stream's longest wait. Two secondary figures
split it: `recovery_wait_ms` covers the waits in which a stream changed its attempt, `other_wait_ms` all the others.
Example: python benchmarks/fault_gap.py kill pause
"""

import argparse
import contextlib
import itertools
import json
import random
import shlex
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

from stagewire.config import ClusterConfig, Config, ModelConfig
from stagewire.launcher.event_logs import Event, select_events
from stagewire.launcher.local_cluster import DEFAULT_NODE_COMMAND
from stagewire.testing.delay_relay import LinkConditions
from stagewire.testing.fault_schedule import FaultTiming, ScheduleRunner, plan_faults
from stagewire.testing.history import History
from stagewire.testing.promises import verify_promises
from stagewire.testing.report import Distribution, build_report, summarize_durations
from stagewire.testing.scenario import Scenario, load_results, open_scenario
from stagewire.testing.workloads import WorkloadSpec

STAGE_COUNT = 8
WARMUP_S = 8.0
TOKEN_DELIVERY_S = 0.01  # A planned move starts before the client has received the preceding token.
LONG_LINK = LinkConditions(min_round_trip_s=0.3, max_round_trip_s=0.3, loss_probability=0.0)


def round_percentiles(durations: Distribution | None) -> list[float] | None:
    return [round(ms, 0) for ms in (durations.p50_ms, durations.p99_ms, durations.max_ms)] if durations else None


def summarize_waits(history: History, events: Sequence[Event]) -> dict[str, list[float] | None]:
    attempt_times = defaultdict(list)
    for event in select_events(events, "attempt_started"):
        attempt_times[event["request_id"]].append(event["time"])
    waits: dict[str, list[float]] = {"recovery_wait_ms": [], "other_wait_ms": []}
    for stream in history.accepted_streams:
        for start, end in itertools.pairwise(stream.token_times):
            is_recovery = any(
                start - TOKEN_DELIVERY_S < opened_at < end for opened_at in attempt_times[stream.request_id]
            )
            waits["recovery_wait_ms" if is_recovery else "other_wait_ms"].append(end - start)
    return {name: round_percentiles(summarize_durations(durations)) for name, durations in waits.items()}


@dataclass
class Run:
    directory: Path
    node_command: list[str]
    fault_count: int
    seed: int
    figures: dict[str, Any] = field(default_factory=dict)

    @contextlib.contextmanager
    def open_cluster(self, pipeline_count: int, kv_bytes_per_token: int = 256, **options: Any) -> Iterator[Scenario]:
        config = Config(ClusterConfig(pipeline_count), ModelConfig(kv_bytes_per_token=kv_bytes_per_token))
        options |= {"pipeline_count": pipeline_count, "node_command": self.node_command, "seed": self.seed}
        with open_scenario(self.directory, config, **options) as scenario:
            yield scenario
        self.history, self.events = load_results(self.directory)
        self.report = report = build_report(self.history, self.events)
        verdicts = verify_promises(self.history, self.events)
        self.figures |= {
            "broken_promises": [verdict.promise for verdict in verdicts if verdict.status == "fail"],
            "outcomes": report.outcomes,
            "tokens_per_s": round(report.tokens_per_s),
            "token_ms": report.token_time and round(report.token_time.p50_ms),
            "first_token_ms": round_percentiles(report.time_to_first_token),
            **summarize_waits(self.history, self.events),
        }
        for kind, summary in report.faults.items():
            self.figures |= {f"{kind}_gap_ms": round_percentiles(summary.gap), f"{kind}_touched": summary.touched_count}

    @contextlib.contextmanager
    def send_load(self, scenario: Scenario, warmup_s: float = WARMUP_S, **options: Any) -> Iterator[None]:
        with scenario.run_load(WorkloadSpec(seed=self.seed, **options), warmup_s=warmup_s):
            time.sleep(warmup_s)
            yield


def measure_faults(
    run: Run, kinds: Sequence[str], pipeline_count: int = 8, prompt_tokens: int | None = None, **options: Any
) -> None:
    """Inject `run.fault_count` faults of each kind, over all stage indexes. A lost node is replaced after 1 s."""
    timing = FaultTiming(interval_s=4.0 if pipeline_count >= 8 else 9.0, duration_s=3.0, replacement_delay_s=1.0)
    with (
        run.open_cluster(pipeline_count, has_network="silent-loss" in kinds, **options) as scenario,
        run.send_load(scenario, 30.0 if prompt_tokens else WARMUP_S, prompt_tokens=prompt_tokens),
    ):
        plan = plan_faults(kinds, run.fault_count * len(kinds), STAGE_COUNT, run.seed)
        ScheduleRunner(scenario.injector, plan, timing).run()


def measure_rolling_replacement(run: Run) -> None:
    """Replace every stage in turn: start the new process, then drain the old one."""
    with run.open_cluster(8) as scenario, run.send_load(scenario):
        cluster = scenario.cluster
        for stage in cluster.stages:
            cluster.start_node(cluster.create_stage_spec(stage.spec.stage_index, stage.spec.pipeline))
            cluster.wait_until_ready()
            fault = scenario.injector.drain_node(stage)
            stage.process.wait()
            fault.record.ended_at = time.time()


def measure_distant_replacement(run: Run) -> None:
    """The only pipeline loses a stage, and its replacement starts 10 s later behind a 300 ms link."""
    with run.open_cluster(1, has_network=True) as scenario, run.send_load(scenario):
        cluster, stage_index = scenario.cluster, run.seed % STAGE_COUNT
        fault = scenario.injector.kill_node(cluster.find_stage(0, stage_index))
        time.sleep(10)
        spec = cluster.create_stage_spec(stage_index, 0)
        remove_delay = scenario.injector.network.delay_hosts([spec.host], LONG_LINK)
        started_at = fault.record.ended_at = time.time()
        cluster.start_node(spec)
        time.sleep(45)
        remove_delay()
    stalled = [stream for stream in run.history.accepted_streams if stream.sent_at < started_at < stream.ended_at]
    delays = [min(arrival for arrival in stream.token_times if arrival > started_at) - started_at for stream in stalled]
    run.figures |= {"stage_index": stage_index, "resume_s": [round(min(delays), 1), round(max(delays), 1)]}


def measure_regrouping(run: Run) -> None:
    """Kill 10% of the nodes at once. They were started with --stage only, and there is no spare."""
    with run.open_cluster(8, placement="stage") as scenario, run.send_load(scenario):
        cluster, killed_at = scenario.cluster, time.time()
        for stage in random.Random(run.seed).sample(cluster.stages, 7):
            scenario.injector.kill_node(stage)
        expected_count = min(Counter(stage.spec.stage_index for stage in cluster.stages).values())
        time.sleep(1)
        intact_count = len(cluster.get_ready_pipelines())
        cluster.wait_until_ready(expected_count)
        run.figures |= {"pipelines": [intact_count, expected_count], "regroup_s": round(time.time() - killed_at, 1)}


def measure_two_sites(run: Run) -> None:
    """Free stages start in random order, half of them at a second site 300 ms away."""
    config = Config()
    options = {"pipeline_count": 0, "node_command": run.node_command}
    with open_scenario(run.directory, config, has_network=True, **options) as scenario:
        cluster = scenario.cluster
        specs = [cluster.create_stage_spec(site=site) for site in ("east", "west") * 4 * STAGE_COUNT]
        scenario.injector.network.delay_hosts([spec.host for spec in specs[1::2]], LONG_LINK, is_one_site=True)
        for spec in random.Random(run.seed).sample(specs, len(specs)):
            cluster.start_node(spec)
        started_at = time.time()

        def count_local_pipelines() -> int:
            return sum(len({node.spec.site for node in nodes}) == 1 for nodes in cluster.get_ready_pipelines().values())

        cluster.wait_until(lambda: count_local_pipelines() == 8, "8 pipelines that each lie within one site")
        run.figures |= {"local_pipelines": count_local_pipelines(), "ready_s": round(time.time() - started_at, 1)}


def measure_hedge_cost(run: Run, condition: str) -> None:
    """No fault for 60 s, with one stage of every pipeline on a relay link, or on a saturated core."""
    with run.open_cluster(8, has_network=condition == "relay") as scenario:
        stages = [nodes[pipeline] for pipeline, nodes in scenario.cluster.get_ready_pipelines().items()]
        injector = scenario.injector
        faults = [injector.delay_nodes(stages)] if condition == "relay" else list(map(injector.saturate_cpu, stages))
        with run.send_load(scenario):
            time.sleep(60)
            for fault in faults:
                fault.heal()
    if events := run.report.events:
        run.figures |= {"extra_work_share": events.extra_work_share, "attempts": events.attempts_by_reason}


def measure_overload(run: Run) -> None:
    """Arrivals at 3 times the capacity, half of them from one user. One pipeline then dies and is not replaced."""
    capacity_requests_per_s = 8 / 1.31  # A mean `chat` request occupies a pipeline for 1.31 s.
    with (
        run.open_cluster(8) as scenario,
        run.send_load(scenario, 45.0, requests_per_s=3 * capacity_requests_per_s, heavy_user_share=0.5),
    ):
        scenario.injector.kill_node(scenario.cluster.find_stage(0, run.seed % STAGE_COUNT))
        killed_at = time.time()
        time.sleep(60)
    streams = [stream for stream in run.history.streams if stream.sent_at > killed_at]
    request_counts = Counter(stream.body["user"] for stream in streams)
    groups = {
        "heavy": [stream for stream in streams if stream.body["user"] == "heavy"],
        "light": [stream for stream in streams if request_counts[stream.body["user"]] <= 2],
    }
    run.figures |= {
        "share_of_surviving_capacity": round(run.report.roofline_share or 0, 3),
        "rejections": Counter(stream.http_status for stream in streams if stream.accepted_at is None),
        "accepted_share": {
            name: round(sum(stream.accepted_at is not None for stream in group) / len(group), 2)
            for name, group in groups.items()
        },
    }


CASES: dict[str, Callable[[Run], None]] = {
    **{kind: partial(measure_faults, kinds=[kind]) for kind in ("kill", "pause", "silent-loss", "drain", "entry-kill")},
    "pause-and-silent-loss": partial(measure_faults, kinds=["pause", "silent-loss"]),
    "rolling": measure_rolling_replacement,
    "long-context": partial(measure_faults, kinds=["kill"], prompt_tokens=8000),
    "large-kv": partial(measure_faults, kinds=["kill"], pipeline_count=3, kv_bytes_per_token=65536),
    "distant-replacement": measure_distant_replacement,
    "regroup": measure_regrouping,
    "two-sites": measure_two_sites,
    "hedge-relay": partial(measure_hedge_cost, condition="relay"),
    "hedge-cpu": partial(measure_hedge_cost, condition="cpu"),
    "overload": measure_overload,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--fault-count", type=int, default=20)
    parser.add_argument("--node-command", type=shlex.split, default=DEFAULT_NODE_COMMAND, help="runs another version")
    parser.add_argument("--seed", type=int, default=random.getrandbits(31))
    parser.add_argument("--output-directory", type=Path, help="keeps the histories and logs")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        for case in arguments.cases:
            directory = (arguments.output_directory or Path(temporary_directory)) / case
            run = Run(directory, arguments.node_command, arguments.fault_count, arguments.seed)
            CASES[case](run)
            print(json.dumps({"case": case, **run.figures}), flush=True)


if __name__ == "__main__":
    main()

"""One measurement on a local cluster of real processes, and the figures that every case of `targets.py` reports."""

import argparse
import contextlib
import math
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from stagewire.config import Config
from stagewire.launcher.event_logs import select_events
from stagewire.testing.promises import is_verified, verify_promises
from stagewire.testing.report import build_report, get_steady_window
from stagewire.testing.scenario import load_results, open_scenario
from stagewire.testing.workloads import WorkloadSpec

WARMUP_S = 8.0  # A closed loop starts in its steady state, so this covers only the first prompts.
DEFAULT_CONFIG = Config()


def parse_source(text):
    """Return the directory that holds the `stagewire` package, given that directory or the root of its checkout."""
    for directory in (Path(text, "src"), Path(text)):
        if (directory / "stagewire" / "__init__.py").is_file():
            return directory.resolve()
    raise argparse.ArgumentTypeError(f"{text} has no stagewire package")


def round_percentiles(durations, *percents):
    """Return milliseconds. Percent 100 is the maximum, and a failed stream is "inf"."""
    if durations is None:
        return None
    values = [durations.max_ms if percent == 100 else getattr(durations, f"p{percent}_ms") for percent in percents]
    return [round(value) if math.isfinite(value) else "inf" for value in values]


def round_percent(share):
    return None if share is None else round(100 * share, 1)


@dataclass
class Trial:
    """After `open_cluster`, the attributes `history`, `events` and `report` describe its load."""

    directory: Path
    cluster_options: dict
    seed: int
    duration_scale: float
    fault_count: int
    peer_python: str | None
    figures: dict = field(default_factory=dict)

    @contextlib.contextmanager
    def open_cluster(self, pipeline_count, config=DEFAULT_CONFIG, **options):
        options |= {"pipeline_count": pipeline_count, "seed": self.seed, **self.cluster_options}
        with open_scenario(self.directory, config, **options) as scenario:
            yield scenario
            exits = scenario.cluster.find_unexpected_exits()
        self.history, self.events = load_results(self.directory)
        self.report = build_report(self.history, self.events)
        self._add_common_figures(exits)

    @contextlib.contextmanager
    def send_load(self, scenario, warmup_s=WARMUP_S, hardware=None, **workload_options):
        """The block starts after the warm-up. Afterwards each open stream is cancelled at its next token."""
        workload = WorkloadSpec(seed=self.seed, **workload_options)
        with scenario.run_load(workload, warmup_s=warmup_s, hardware=hardware, should_cancel_at_stop=True) as load:
            load.wait_for_warmup()
            yield load

    def measure_for(self, duration_s):
        time.sleep(duration_s * self.duration_scale)

    def select_sent_streams(self):
        """Return the requests that were sent during the measurement."""
        start, end = get_steady_window(self.history)
        return [stream for stream in self.history.streams if start <= stream.sent_at < end]

    def _add_common_figures(self, exits):
        report, sent = self.report, self.select_sent_streams()
        results = verify_promises(self.history, self.events)
        problems = [result.promise for result in results if not is_verified([result])] + exits
        failures = [stream for stream in self.history.accepted_streams if not stream.is_successful]
        attempts = Counter(event["reason"] for event in select_events(self.events, "attempt_started"))
        self.figures |= {
            "first_token_ms": round_percentiles(report.overall_time_to_first_token, 50, 99),
            "tokens_per_s": round(report.tokens_per_s, 1),
            "roofline_percent": round_percent(report.roofline_share),
            "bound": report.binding_bound,
            "status_429_percent": round_percent(sum(stream.http_status == 429 for stream in sent) / max(1, len(sent))),
            "attempts": attempts,
            "extra_work_percent": round_percent(report.events.extra_work_share),
            "verify": ",".join(problems) or "pass",
            "failed": Counter(stream.error_code or stream.outcome for stream in failures),
            "accepted_count": len(self.history.accepted_streams),
            "token_time_ms": round_percentiles(report.token_time, 50, 99),
            "longest_gap_ms": round_percentiles(report.longest_gap, 50, 99, 100),
            "other_gap_ms": round_percentiles(report.other_gap, 50, 99, 100),
            "cpu_us_per_hop": report.cpu_us_per_hop and round(report.cpu_us_per_hop),
            "peak_rss_mib": round(max(report.max_stage_rss_mib, report.max_entry_rss_mib)),
            "rewiring_count": report.events.rewiring_count,
            "false_death_count": report.events.false_death_count,
            "load_generator_percent": round_percent(report.max_worker_utilization),
        }

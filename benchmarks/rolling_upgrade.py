"""Upgrade a local cluster from a release with a compatible protocol, one node at a time, under `chat` load.

    python benchmarks/rolling_upgrade.py --old-source ../previous-release --order stages-first

An entry node drains, and restarts on its disk and address. A stage's replacement starts before that stage drains.
Prints one JSON line. Exits with 1 if a request failed, a node exited by itself or a promise was broken.
"""

import argparse
import json
import random
import sys
import tempfile
import time
from pathlib import Path

from fault_cases import summarize_gaps
from trial import Trial, parse_source

import stagewire
from stagewire.cli.cluster_options import interrupt_on_termination
from stagewire.launcher.event_logs import select_events
from stagewire.pipeline.names import ENTRY_ROLE
from stagewire.testing.checks import RESUME_DEADLINE_S
from stagewire.testing.faults import DRAIN_TIMEOUT_S

ERROR_EVENTS = ("actor_failed", "unhandled_exception", "http_handler_failed", "message_undecodable")
MIXED_PERIOD_S = 5.0  # After the last node of each role.


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--old-source", type=parse_source, required=True, help="a checkout, or its src directory")
    parser.add_argument("--new-source", type=parse_source, default=Path(stagewire.__file__).parents[1])
    parser.add_argument("--order", choices=["entries-first", "stages-first", "random"], default="entries-first")
    parser.add_argument("--pipelines", type=int, default=2)
    parser.add_argument("--entries", type=int, default=3)
    parser.add_argument("--placement", choices=["free", "stage", "pinned"], default="pinned")
    parser.add_argument("--streams", type=int, default=15, help="one pipeline must carry them during a drain")
    parser.add_argument("--interval", type=float, default=1.0, help="seconds of load after each node's upgrade")
    parser.add_argument("--seed", type=int, default=random.getrandbits(31))
    parser.add_argument("--output-directory", type=Path, help="keeps the history and the logs")
    return parser.parse_args()


def upgrade_node(scenario, node):
    cluster = scenario.cluster
    if node.spec.role == ENTRY_ROLE:
        record = scenario.injector.record_fault("entry-upgrade", [node])
        node.drain()
        cluster.wait_until(lambda: not node.is_running, f"{node.log_path.stem} to drain", DRAIN_TIMEOUT_S)
        cluster.restart_node(node)
        record.ended_at = time.time()
    else:
        scenario.injector.roll_node(node).heal()
    cluster.wait_until_ready(timeout_s=RESUME_DEADLINE_S)


def list_groups(cluster, options):
    """Return the nodes in their order. Stages are shuffled, so that every pipeline has both releases for long."""
    groups = {
        "entries-first": [cluster.entries, cluster.stages],
        "stages-first": [cluster.stages, cluster.entries],
        "random": [cluster.entries + cluster.stages],
    }[options.order]
    return [random.Random(options.seed).sample(nodes, len(nodes)) for nodes in groups]


def run_upgrade(options, directory):
    trial = Trial(directory, {"environment": {"PYTHONPATH": str(options.old_source)}}, options.seed, 1.0, 0, None)
    with (
        trial.open_cluster(options.pipelines, entry_count=options.entries, placement=options.placement) as scenario,
        trial.send_load(scenario, stream_count=options.streams),
    ):
        scenario.cluster.environment = {"PYTHONPATH": str(options.new_source)}
        for nodes in list_groups(scenario.cluster, options):
            for node in nodes:
                upgrade_node(scenario, node)
                time.sleep(options.interval)
            time.sleep(MIXED_PERIOD_S)
    summarize_gaps(trial)
    failed_streams = [stream for stream in trial.history.streams if not stream.is_successful]
    return trial.figures | {
        "failed_requests": [
            f"{stream.request_id}: {stream.outcome}: {stream.error_message}"
            for stream in failed_streams
            if stream.http_status != 429
        ],
        "error_events": select_events(trial.events, *ERROR_EVENTS)[:10],
    }


def main():
    options = parse_options()
    interrupt_on_termination()
    with tempfile.TemporaryDirectory(prefix="stagewire-") as temporary_directory:
        figures = run_upgrade(options, options.output_directory or Path(temporary_directory))
    print(json.dumps({"order": options.order, "seed": options.seed, **figures}))
    return int(figures["verify"] != "pass" or bool(figures["failed_requests"] or figures["error_events"]))


if __name__ == "__main__":
    sys.exit(main())

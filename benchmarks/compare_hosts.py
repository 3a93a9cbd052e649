"""Compare versions and the bare ring in turn, under closed-loop `chat` or `agent` on a list of hosts.

Start the same `run` command on every host, with only --host-index different, and the same COMPARE_HOSTS_SECRET in
the environment. Then copy each host's output to DIRECTORY/HOST, and run `report DIRECTORY`.

To test a power loss, cut an entry or stage host's power in an `external` phase, and start the same command there again.
It rejoins the current run with the node's data directory. The output directory must keep its content.
"""

import argparse
import json
import os
import signal
import sys
import time
from pathlib import Path

# The load generator and its subprocesses always come from this tree.
SOURCE_DIRECTORY = str(Path(__file__).resolve().parents[1] / "src")
sys.path.insert(1, SOURCE_DIRECTORY)
os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [SOURCE_DIRECTORY, os.environ.get("PYTHONPATH")]))
os.environ["OPENBLAS_NUM_THREADS"] = "1"

from hosts_report import print_report  # noqa: E402
from hosts_runner import HostRun, prepare_programs  # noqa: E402
from hosts_timetable import FAULT_SPACINGS_S, build_timetable, format_timetable  # noqa: E402
from link_ranking import get_ranking_duration, rank_hosts  # noqa: E402

from stagewire.errors import UsageError  # noqa: E402

SECRET_VARIABLE = "COMPARE_HOSTS_SECRET"
RUN_HELP = f"""The keys of --run and --defaults, with their defaults. Times are seconds.
  source=src      the directory that holds the nodes' stagewire package, or `bare`
  placement=free  or `pinned`, by link rate
  spares=false    whether the hosts beyond --pipelines take part
  startup=        before the load; by default it grows with the hosts, and includes the link survey if free
  warmup=15
  duration=40     of the fault-free window
  faults=none     KIND[:COUNT[:SPACING]]+..., in sequence after that window. Kinds and default spacings:
                  {", ".join(f"{kind} {spacing_s}" for kind, spacing_s in FAULT_SPACINGS_S.items())}
  restart=3       from a fault to its node's restart; a paused node is killed then
  stop=6          for the open streams after the load
  seed=0          of the requests and victims; each round adds 1
  conversations=0 of the `agent` workload, beside the `chat` streams. A multiple of --client-count
  status_clients=0  on each client host: they submit, cancel and delete during the faults, and check every status
  config.SECTION.KEY=VALUE  a setting of the nodes, with a TOML value
  env.NAME=VALUE  an environment variable of the nodes"""


def parse_hosts(text, host_count):
    if "{}" in text:
        return [text.format(index) for index in range(host_count)]
    return (Path(text[1:]).read_text() if text.startswith("@") else text).replace(",", " ").split()


def load_ranking(path, stage_hosts):
    if not path.exists() or sorted(ranked_hosts := json.loads(path.read_text())) != sorted(stage_hosts):
        raise UsageError(f"{path} has no link ranking of these hosts: add --rank-links on every host")
    return ranked_hosts


def execute_runs(arguments):
    hosts = arguments.hosts = parse_hosts(arguments.hosts, arguments.host_count)
    stage_hosts = arguments.stage_hosts = hosts[arguments.entry_count + arguments.client_count :]
    if not 0 <= arguments.host_index < len(hosts):
        raise UsageError(f"--host-index {arguments.host_index} is not an index of the {len(hosts)} hosts")
    if len(stage_hosts) < arguments.pipelines * arguments.stage_count:
        raise UsageError(f"{len(hosts)} hosts are too few for --entry-count, --client-count and --pipelines")
    host_ranges = hosts[: arguments.entry_count], stage_hosts
    arguments.sites = {
        host: index * arguments.site_count // len(members)
        for members in host_ranges
        for index, host in enumerate(members)
    }
    ranking_s = get_ranking_duration(len(stage_hosts)) if arguments.rank_links else 0
    runs = build_timetable(arguments, arguments.start_at + ranking_s)
    if arguments.host_index == 0 or arguments.dry_run:
        print(format_timetable(runs, arguments.start_at))
    if arguments.dry_run:
        return 0
    if not (secret := os.environ.get(SECRET_VARIABLE)):
        raise UsageError(f"set {SECRET_VARIABLE} to the same random text on every host")
    arguments.listen_host = hosts[arguments.host_index] if arguments.listen_on_host_address else "0.0.0.0"
    arguments.data_directory = arguments.data_directory.resolve()
    for directory in (arguments.data_directory, arguments.output_directory):
        directory.mkdir(parents=True, exist_ok=True)
    prepare_programs(runs, arguments.data_directory)
    ranking_path = arguments.data_directory / "link-ranking.json"
    if arguments.rank_links and time.time() < runs[0].started_at:
        ranking_path.write_text(json.dumps(rank_hosts(arguments)))
    is_ranking_needed = any(run.options.placement == "pinned" for run in runs) or ranking_path.exists()
    ranked_hosts = load_ranking(ranking_path, stage_hosts) if is_ranking_needed else stage_hosts
    error_count = 0
    for run_index, run in enumerate(runs):
        for error in HostRun(arguments, run, run_index, ranked_hosts, secret).execute():
            print(f"{run.directory_name}: {error}", file=sys.stderr)
            error_count += 1
    return int(error_count > 0)


def main():
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", epilog=RUN_HELP, formatter_class=formatter)
    run.set_defaults(function=execute_runs)
    run.add_argument("--hosts", required=True, help="A,B,..., @FILE, or a pattern with {} for the host index")
    run.add_argument("--host-count", type=int, default=0, help="for a pattern")
    run.add_argument("--host-index", type=int, required=True)
    run.add_argument("--start-at", type=float, required=True, help="Unix time; allow 10 s for preparation")
    run.add_argument("--output-directory", type=Path, required=True)
    run.add_argument("--data-directory", type=Path, required=True)
    run.add_argument("--entry-count", type=int, default=9, help="the first hosts run an entry node")
    run.add_argument("--client-count", type=int, default=6, help="the next hosts run the load")
    run.add_argument("--site-count", type=int, default=1, help="each role's hosts form this many equal ranges")
    run.add_argument("--pipelines", type=int, default=12)
    run.add_argument("--stage-count", type=int, default=8, help="fewer load the entry nodes alike with fewer hosts")
    run.add_argument("--run", action="append", default=[], metavar="NAME:KEY=VALUE,...")
    run.add_argument("--defaults", default="", metavar="KEY=VALUE,...", help="for every run")
    run.add_argument("--rounds", type=int, default=1, help="repetitions of the list of runs")
    run.add_argument("--rank-links", action="store_true", help="measure first; later commands reuse the ranking")
    run.add_argument("--fast-rate", type=float, default=1400, help="frames/s that only links within a group exceed")
    run.add_argument("--port", type=int, default=7100, help="the first of 61 ports")
    run.add_argument("--listen-on-host-address", action="store_true", help="instead of 0.0.0.0, for loopback hosts")
    run.add_argument("--dry-run", action="store_true", help="only print the timetable")
    report = commands.add_parser("report")
    report.set_defaults(function=print_report)
    report.add_argument("directories", type=Path, nargs="+", help="each holds HOST/RUN directories")
    report.add_argument("--match", default="", metavar="REGEX", help="only the runs whose directory name matches")
    report.add_argument("--verify", action="store_true", help="merge each run into DIRECTORY/merged, and verify it")
    report.add_argument("--worst", type=int, default=0, metavar="N", help="trace the N streams with the longest gaps")
    report.add_argument("--timing", action="store_true", help="show where the time goes, and why the last were last")
    arguments = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    try:
        sys.exit(arguments.function(arguments))
    except UsageError as error:
        parser.exit(2, f"error: {error}\n")


if __name__ == "__main__":
    main()

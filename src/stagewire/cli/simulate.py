"""The `simulate` command."""

import re
from concurrent.futures import ProcessPoolExecutor
from typing import Annotated

import typer
from rich.console import Console
from rich.progress import track

from stagewire.errors import UsageError
from stagewire.launcher.processes import get_core_count
from stagewire.testing.simulation.run import RunResult, SeededRun, run_seed
from stagewire.testing.simulation.timeline import format_timeline

MAX_SEED_COUNT = 1_000_000
_MAX_PRINTED_VIOLATIONS = 3


def run_simulate(
    seeds: Annotated[str, typer.Option(metavar="A:B", help="Run seeds A to B - 1, or the single seed A.")] = "0:100",
    jobs: Annotated[int | None, typer.Option(min=1, max=1024, help="Processes. Default: one per core.")] = None,
    events: Annotated[bool, typer.Option("--events", help="Print the shape and the event log of one seed.")] = False,
) -> None:
    """Run the production nodes on virtual time under seeded faults, and check the invariants.

    A seed selects the cluster's shape, the workload and the faults, and replays exactly. Exits with 1 if a seed fails.
    """
    seed_range = parse_seed_range(seeds)
    if events and len(seed_range) > 1:
        raise UsageError(f"--events needs a single seed, such as --seeds {seed_range[0]}")
    results = [_print_timeline(seed_range[0])] if events else _run_seeds(seed_range, jobs or get_core_count())
    failed_seeds = [result.seed for result in results if result.violations]
    print(
        f"{len(results) - len(failed_seeds)} of {len(results)} seeds passed: "
        f"{sum(result.fault_count for result in results)} faults, "
        f"{sum(result.token_count for result in results)} tokens, "
        f"{sum(result.duration_s for result in results):.0f} s of virtual time"
    )
    if failed_seeds:
        print(f"Replay with: stagewire simulate --seeds {failed_seeds[0]} --events")
        raise typer.Exit(1)


def parse_seed_range(text: str) -> range:
    match = re.fullmatch(r"(\d{1,18})(?::(\d{1,18}))?", text)
    if match is None:
        raise UsageError(f"--seeds must be A or A:B with non-negative integers, got {text!r}")
    seed_range = range(int(match[1]), int(match[2]) if match[2] else int(match[1]) + 1)
    if not 1 <= len(seed_range) <= MAX_SEED_COUNT:
        raise UsageError(f"--seeds {text} selects {len(seed_range)} seeds, expected 1 to {MAX_SEED_COUNT}")
    return seed_range


def _run_seeds(seed_range: range, job_count: int) -> list[RunResult]:
    results = []
    console = Console()
    with ProcessPoolExecutor(min(job_count, len(seed_range))) as executor:
        pending = executor.map(run_seed, seed_range)
        for result in track(pending, "Seeds", len(seed_range), transient=True, disable=not console.is_terminal):
            _print_violations(result)
            results.append(result)
    return results


def _print_timeline(seed: int) -> RunResult:
    run = SeededRun(seed)
    result = run.execute()
    print(run.shape, *format_timeline(run.cluster.world), sep="\n")
    _print_violations(result)
    return result


def _print_violations(result: RunResult) -> None:
    for violation in result.violations[:_MAX_PRINTED_VIOLATIONS]:
        print(f"seed {result.seed}: {violation}", flush=True)

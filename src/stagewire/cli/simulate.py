"""The `simulate` command."""

import re
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from typing import Annotated, Literal

import typer
from rich.console import Console
from rich.progress import track

from stagewire.errors import UsageError
from stagewire.launcher.processes import get_core_count
from stagewire.testing.simulation.agent_run import AgentResult, AgentRun, run_agent_seed
from stagewire.testing.simulation.run import RunResult, SeededRun, run_seed
from stagewire.testing.simulation.timeline import format_timeline

MAX_SEED_COUNT = 1_000_000
_MAX_PRINTED_VIOLATIONS = 3


def run_simulate(
    seeds: Annotated[str, typer.Option(metavar="A:B", help="Run seeds A to B - 1, or the single seed A.")] = "0:100",
    jobs: Annotated[
        int | None, typer.Option(min=1, max=1024, help="Processes. Default: one per core, but 1 for agent.")
    ] = None,
    events: Annotated[bool, typer.Option("--events", help="Print the shape and the event log of one seed.")] = False,
    workload: Annotated[
        Literal["chat", "agent"], typer.Option(help="agent: long conversations, with a stage loss every 15 s.")
    ] = "chat",
) -> None:
    """Run the production nodes on virtual time under seeded faults, and check the invariants.

    A seed selects the cluster's shape, the workload and the faults, and replays exactly. Exits with 1 if a seed fails.
    """
    seed_range = parse_seed_range(seeds)
    if events and len(seed_range) > 1:
        raise UsageError(f"--events needs a single seed, such as --seeds {seed_range[0]}")
    is_agent = workload == "agent"
    if events:
        results = [_print_timeline(AgentRun(seed_range[0]) if is_agent else SeededRun(seed_range[0]))]
    else:
        job_count = jobs or (1 if is_agent else get_core_count())
        results = _run_seeds(run_agent_seed if is_agent else run_seed, seed_range, job_count)
    failed_seeds = [result.seed for result in results if result.violations]
    print(
        f"{len(results) - len(failed_seeds)} of {len(results)} seeds passed: "
        f"{sum(result.fault_count for result in results)} faults, "
        f"{sum(result.token_count for result in results)} tokens, "
        f"{sum(result.duration_s for result in results):.0f} s of virtual time"
    )
    agent_results = [result for result in results if isinstance(result, AgentResult)]
    if reusable_count := sum(result.reusable_count for result in agent_results):
        reused_count = sum(result.reused_count for result in agent_results)
        print(f"{reused_count / reusable_count:.1%} of {reusable_count} reusable prompt tokens were reused")
    if failed_seeds:
        print(f"Replay with: stagewire simulate --seeds {failed_seeds[0]} --events{' --workload agent' * is_agent}")
        raise typer.Exit(1)


def parse_seed_range(text: str) -> range:
    match = re.fullmatch(r"(\d{1,18})(?::(\d{1,18}))?", text)
    if match is None:
        raise UsageError(f"--seeds must be A or A:B with non-negative integers, got {text!r}")
    seed_range = range(int(match[1]), int(match[2]) if match[2] else int(match[1]) + 1)
    if not 1 <= len(seed_range) <= MAX_SEED_COUNT:
        raise UsageError(f"--seeds {text} selects {len(seed_range)} seeds, expected 1 to {MAX_SEED_COUNT}")
    return seed_range


def _run_seeds(execute_seed: Callable[[int], RunResult], seed_range: range, job_count: int) -> list[RunResult]:
    results = []
    console = Console()
    with ProcessPoolExecutor(min(job_count, len(seed_range))) as executor:
        pending = executor.map(execute_seed, seed_range)
        for result in track(pending, "Seeds", len(seed_range), transient=True, disable=not console.is_terminal):
            _print_violations(result)
            results.append(result)
    return results


def _print_timeline(run: SeededRun | AgentRun) -> RunResult:
    result = run.execute()
    print(run.shape, *format_timeline(run.cluster.world), sep="\n")
    _print_violations(result)
    return result


def _print_violations(result: RunResult) -> None:
    for violation in result.violations[:_MAX_PRINTED_VIOLATIONS]:
        print(f"seed {result.seed}: {violation}", flush=True)

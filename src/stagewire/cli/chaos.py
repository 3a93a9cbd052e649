"""`stagewire chaos`."""

import random
import secrets
import shlex
import time
from typing import Annotated, Any

import typer

from stagewire.cli import load_options as options
from stagewire.cli.cluster_options import EntriesOption, PipelinesOption, SparesOption, interrupt_on_termination
from stagewire.cli.options import ConfigOption
from stagewire.cli.report_output import (
    RunResult,
    print_result,
    progress_console,
    show_load_progress,
    verify_with_progress,
)
from stagewire.config import load_config
from stagewire.errors import UsageError
from stagewire.launcher.local_cluster import DEFAULT_NODE_COMMAND, ClusterError, Placement
from stagewire.testing.agent_workload import AGENT_CONFIG
from stagewire.testing.checks import RESUME_DEADLINE_S
from stagewire.testing.degradation import SLOWDOWN_FACTOR
from stagewire.testing.delay_relay import LinkConditions
from stagewire.testing.fault_schedule import FAULT_KINDS, FaultTiming, ScheduleRunner, parse_fault_kinds, plan_faults
from stagewire.testing.faults import FaultInjector
from stagewire.testing.history import FaultRecord
from stagewire.testing.namespace_network import find_missing_requirement
from stagewire.testing.promises import is_verified
from stagewire.testing.report import build_report
from stagewire.testing.scenario import load_results, open_scenario
from stagewire.testing.workloads import WorkloadSpec

_KINDS_HELP = (
    f"Comma-separated: {', '.join(name for name, kind in FAULT_KINDS.items() if not kind.needs_network)}. "
    f"These need root: {', '.join(name for name, kind in FAULT_KINDS.items() if kind.needs_network)}. "
    "Groups: none, process, model, degraded, and with root churn, mass, relay and all, which omits relay."
)


def _create_fault_option(name: str, help_text: str, maximum: float | None = None, minimum: float = 0) -> Any:
    return typer.Option(
        name, min=minimum, max=maximum, callback=options.check_finite, help=help_text, rich_help_panel="Faults"
    )


def run_chaos(
    pipeline_count: PipelinesOption = 3,
    entry_count: EntriesOption = 3,
    spare_count: SparesOption = 2,
    placement: Annotated[
        Placement, typer.Option(help="Start stages with a name, a stage index or neither.")
    ] = "pinned",
    config_path: ConfigOption = None,
    duration_s: Annotated[
        float,
        typer.Option(
            "--duration",
            min=0,
            callback=options.check_finite,
            help="Minimum seconds to measure. The load lasts until every fault has ended.",
        ),
    ] = 20.0,
    fault_kinds: Annotated[str, typer.Option("--faults", help=_KINDS_HELP, rich_help_panel="Faults")] = "process",
    fault_count: Annotated[
        int | None, _create_fault_option("--count", "Number of faults. Default: one of each kind.", 100_000)
    ] = None,
    interval_s: Annotated[
        float, _create_fault_option("--interval", "Seconds between faults.")
    ] = FaultTiming.interval_s,
    fault_duration_s: Annotated[
        float, _create_fault_option("--fault-duration", "Seconds of a fault that loses no node.")
    ] = FaultTiming.duration_s,
    replacement_delay_s: Annotated[
        float, _create_fault_option("--replacement-delay", "Seconds until a lost node's replacement starts.")
    ] = FaultTiming.replacement_delay_s,
    slowdown_factor: Annotated[
        float, _create_fault_option("--slowdown", "How many times slower the slow fault makes a stage.", 1000, 1)
    ] = SLOWDOWN_FACTOR,
    relay_share: Annotated[
        float,
        _create_fault_option(
            "--relay-share", "Share of stages behind a 200 to 400 ms link for the whole run. Needs root.", 1
        ),
    ] = 0.0,
    outbound_only_share: Annotated[
        float,
        _create_fault_option(
            "--outbound-only-share", "Share of stages with no inbound port and a 200 to 400 ms link. Needs root.", 1
        ),
    ] = 0.0,
    relay_count: Annotated[int, typer.Option("--relays", min=0, max=64, help="Nodes that only relay.")] = 0,
    saturated_share: Annotated[
        float,
        _create_fault_option(
            "--saturated-share", "Share of stages that share a core with two busy loops for the whole run.", 1
        ),
    ] = 0.0,
    workload_name: options.WorkloadOption = "chat",
    stream_count: options.StreamsOption = None,
    conversation_count: options.ConversationsOption = None,
    requests_per_s: options.RateOption = None,
    trace_path: options.TraceOption = None,
    prompt_tokens: options.PromptTokensOption = None,
    output_tokens: options.OutputTokensOption = None,
    heavy_user_share: options.HeavyUserOption = 0.0,
    warmup_s: options.WarmupOption = 5.0,
    worker_count: options.WorkersOption = None,
    should_cancel: options.CancelOption = False,
    seed: options.SeedOption = None,
    node_command: Annotated[
        str | None, typer.Option(help="Runs the nodes in place of `stagewire`, to measure another version.")
    ] = None,
    output_directory: options.OutputOption = None,
    is_json: options.JsonOption = False,
) -> None:
    """Run a local cluster under load with a seeded fault schedule, then report and verify."""
    interrupt_on_termination()
    config, kinds = load_config(config_path), parse_fault_kinds(fault_kinds)
    if workload_name == "agent" and config_path is None:
        config = AGENT_CONFIG
    network_faults = [kind for kind in kinds if FAULT_KINDS[kind].needs_network] + ["--relay-share"] * (relay_share > 0)
    network_faults += ["--outbound-only-share"] * (outbound_only_share > 0)
    if any(FAULT_KINDS[kind].is_relay_fault for kind in kinds) and not outbound_only_share:
        raise UsageError("relay faults need --outbound-only-share, because no node uses a relay otherwise")
    if network_faults and (requirement := find_missing_requirement()):
        raise UsageError(f"network faults ({', '.join(network_faults)}) need {requirement}; --faults process does not")
    seed = secrets.randbits(32) if seed is None else seed
    output_directory = options.choose_output_directory(output_directory, "chaos", seed)
    plan = plan_faults(kinds, len(kinds) if fault_count is None else fault_count, config.model.stage_count, seed)
    timing = FaultTiming(interval_s, fault_duration_s, replacement_delay_s)
    workload = WorkloadSpec(
        name=workload_name,
        stream_count=stream_count,
        conversation_count=conversation_count,
        requests_per_s=requests_per_s,
        trace_path=trace_path,
        prompt_tokens=prompt_tokens,
        output_tokens=output_tokens,
        heavy_user_share=heavy_user_share,
        seed=seed,
    )
    errors = []
    progress_console.print(f"Seed {seed}, {len(plan)} faults, output in {output_directory}")
    with (
        open_scenario(
            output_directory,
            config,
            has_network=bool(network_faults),
            has_faulty_backend=any(FAULT_KINDS[kind].needs_faulty_backend for kind in kinds),
            outbound_only_share=outbound_only_share,
            relay_count=relay_count,
            pipeline_count=pipeline_count,
            entry_count=entry_count,
            spare_count=spare_count,
            placement=placement,
            seed=seed,
            node_command=shlex.split(node_command) if node_command else DEFAULT_NODE_COMMAND,
        ) as scenario,
        scenario.run_load(
            workload, warmup_s=warmup_s, worker_count=worker_count, should_cancel_at_stop=should_cancel
        ) as load,
        show_load_progress(load, warmup_s + max(duration_s, timing.estimate_total_s(plan))),
    ):

        def print_fault(record: FaultRecord) -> None:
            progress_console.print(f"{record.time - load.started_at:7.1f} s  {record.kind} ({record.description})")

        scenario.injector.slowdown_factor = slowdown_factor
        _apply_standing_faults(scenario.injector, relay_share, saturated_share, seed)
        load.wait_for_warmup()
        measured_until = time.time() + duration_s
        try:
            ScheduleRunner(scenario.injector, plan, timing, print_fault).run()
            time.sleep(max(0.0, measured_until - time.time()))
            scenario.cluster.wait_until_ready(timeout_s=RESUME_DEADLINE_S)
        except ClusterError as error:
            errors.append(str(error))
    errors += [message for message in scenario.cluster.find_unexpected_exits() if message not in errors]
    history, events = load_results(output_directory)
    verdicts = verify_with_progress(history, events)
    print_result(RunResult(build_report(history, events), verdicts, errors), is_json, output_directory)
    if errors or not is_verified(verdicts):
        raise typer.Exit(1)


def _apply_standing_faults(injector: FaultInjector, relay_share: float, saturated_share: float, seed: int) -> None:
    generator, stages = random.Random(seed), injector.cluster.stages
    if relayed := generator.sample(stages, round(relay_share * len(stages))):
        injector.delay_nodes(relayed, LinkConditions(seed=seed))
    for node in generator.sample(stages, round(saturated_share * len(stages))):
        injector.saturate_cpu(node)

"""`stagewire bench`."""

import secrets
import time
from typing import Annotated
from urllib.parse import urlsplit

import typer

from stagewire.api.api_keys import load_api_keys, load_client_key
from stagewire.cli import load_options as options
from stagewire.cli.cluster_options import interrupt_on_termination
from stagewire.cli.options import ConfigOption
from stagewire.cli.report_output import RunResult, print_result, show_load_progress, verify_with_progress
from stagewire.client.async_client import parse_entry_urls
from stagewire.config import Config, load_config
from stagewire.launcher.event_logs import load_event_logs
from stagewire.testing.history import COMPACT_HISTORY_FILE_NAME, HISTORY_FILE_NAME, Hardware, load_history
from stagewire.testing.load import LoadRun
from stagewire.testing.report import build_report
from stagewire.testing.roofline import measure_local_hardware
from stagewire.testing.workloads import WorkloadSpec


def run_bench(
    entries: Annotated[str, typer.Option(help="Comma-separated entry node URLs.")] = "http://127.0.0.1:8000",
    config_path: ConfigOption = None,
    duration_s: Annotated[
        float, typer.Option("--duration", min=0.1, callback=options.check_finite, help="Seconds to measure.")
    ] = 30.0,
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
    seed: options.SeedOption = None,
    core_count: Annotated[
        int | None, typer.Option("--cores", min=1, help="A remote cluster's cores, for the roofline.")
    ] = None,
    link_mbit: Annotated[
        float | None,
        typer.Option(
            min=0.001,
            callback=options.check_finite,
            help="Measured Mbit/s between two remote stages, for the roofline.",
        ),
    ] = None,
    fault_list_path: options.FaultListOption = None,
    log_paths: options.LogsOption = None,
    should_verify: Annotated[
        bool, typer.Option("--verify/--no-verify", help="Check every stream against the reference.")
    ] = True,
    should_cancel: options.CancelOption = False,
    is_compact: Annotated[
        bool, typer.Option("--compact", help="Save a gzipped history, with token times rounded to 0.1 ms.")
    ] = False,
    output_directory: options.OutputOption = None,
    is_json: options.JsonOption = False,
) -> None:
    """Send a workload to a running cluster, save its history, and report throughput, latency and fault gaps.

    --config must be the cluster's own configuration. The API key is read from STAGEWIRE_API_KEY.
    """
    interrupt_on_termination()
    config, entry_urls = load_config(config_path), parse_entry_urls(entries)
    seed = secrets.randbits(32) if seed is None else seed
    output_directory = options.choose_output_directory(output_directory, "bench", seed)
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
    load = LoadRun(
        entry_urls,
        workload,
        output_directory / (COMPACT_HISTORY_FILE_NAME if is_compact else HISTORY_FILE_NAME),
        config=config,
        api_key=load_client_key() or next((key.token for key in load_api_keys()), None),
        warmup_s=warmup_s,
        worker_count=worker_count,
        hardware=_describe_hardware(config, entry_urls, core_count, link_mbit),
        should_cancel_at_stop=should_cancel,
        should_poll_pipelines=bool(fault_list_path and not log_paths),
    )
    with load, show_load_progress(load, warmup_s + duration_s):
        load.wait_for_warmup()
        time.sleep(duration_s)
    history = load_history([load.history_path], [fault_list_path] if fault_list_path else [])
    events = load_event_logs(log_paths or [])
    verdicts = verify_with_progress(history, events) if should_verify else []
    print_result(RunResult(build_report(history, events), verdicts), is_json, output_directory)
    if any(verdict.status == "fail" for verdict in verdicts) or not any(stream.texts for stream in history.streams):
        raise typer.Exit(1)


def _describe_hardware(
    config: Config, entry_urls: list[str], core_count: int | None, link_mbit: float | None
) -> Hardware:
    """This machine's cores and loopback rate apply only to a cluster on loopback."""
    measured = measure_local_hardware(config.model)
    is_local = all(urlsplit(url).hostname in ("127.0.0.1", "localhost", "::1") for url in entry_urls)
    defaults = measured if is_local else Hardware()
    link_bytes_per_s = link_mbit * 1e6 / 8 if link_mbit else defaults.link_bytes_per_s
    return Hardware(core_count or defaults.core_count, link_bytes_per_s, measured.floor_cpu_s_per_hop)

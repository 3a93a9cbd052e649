"""`stagewire demo`."""

import asyncio
import itertools
import statistics
import threading
import time
from collections import Counter

import typer
from rich.console import Console
from rich.live import Live
from rich.table import Table

from stagewire.cli import load_options as options
from stagewire.cli.options import ConfigOption
from stagewire.client import AsyncClient
from stagewire.config import load_config
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.model.backends import create_backend
from stagewire.testing.attribution import FaultAttribution
from stagewire.testing.faults import FaultInjector
from stagewire.testing.history import FaultRecord, History, StreamRecord
from stagewire.testing.recording import record_stream
from stagewire.testing.reference_comparison import compare_streams

PROMPTS = (
    "Explain how a rainbow forms.",
    "Write a short story about a lighthouse keeper.",
    "Describe how to bake a loaf of bread.",
    "Why do distributed systems need timeouts?",
    "Tell me about the history of the bicycle.",
    "How do bees find their way back to the hive?",
)
OUTPUT_TOKENS = 120
SLOW_MODEL_OUTPUT_TOKENS = 64
SLOW_MODEL_STREAM_COUNT = 2


def run_demo(
    config_path: ConfigOption = None,
    pipeline_count: options.PipelinesOption = 2,
) -> None:
    """Start a local cluster, kill a stage mid-stream, and compare every stream with the reference."""
    options.interrupt_on_termination()
    console = Console(markup=False, highlight=False, emoji=False)
    config = load_config(config_path)
    is_slow = create_backend(config.model).is_blocking
    max_tokens = min(SLOW_MODEL_OUTPUT_TOKENS if is_slow else OUTPUT_TOKENS, config.model.max_output_tokens)
    cluster = LocalCluster(config, pipeline_count=pipeline_count)
    console.print(f"Starting {cluster.describe_shape()}")
    with cluster:
        streams = [
            StreamRecord(
                {
                    "messages": [{"role": "user", "content": prompt}],
                    "max_tokens": max_tokens,
                    "min_tokens": max_tokens,
                    "temperature": 0,
                },
                time.time(),
            )
            for prompt in PROMPTS[: SLOW_MODEL_STREAM_COUNT if is_slow else None]
        ]
        console.print(f"Streaming {len(streams)} prompts, {max_tokens} tokens each")
        with Live(get_renderable=lambda: _render_streams(streams, console.width), console=console, transient=True):
            fault = _stream_through_fault(cluster, streams, console)
        touched = FaultAttribution(History(streams=streams), cluster.read_events()).find_touched_streams(fault)
    problems = [*filter(None, compare_streams(streams, config)), *cluster.find_unexpected_exits()]
    for stream in streams:
        text = " ".join("".join(stream.texts).split())
        console.print(f"\n> {stream.body['messages'][0]['content']}", style="bold")
        console.print(text, no_wrap=not is_slow, overflow="ellipsis")
        if stream.outcome != "completed":
            problems.append(f"a stream ended as {stream.outcome}: {stream.error_message}")
    if not touched:
        problems.append("every stream ended before the kill; raise compute.delay_ms or model.max_output_tokens")
    console.print()
    for problem in problems:
        console.print(f"FAIL: {problem}", style="bold red", soft_wrap=True)
    if problems:
        raise typer.Exit(1)
    fault_gap_s = max((gap for stream, _ in touched for gap in stream.get_token_gaps()), default=0.0)
    median_gap_s = statistics.median(
        [*itertools.chain.from_iterable(map(StreamRecord.get_token_gaps, streams))] or [0.0]
    )
    console.print(
        f"Fault gap: {1000 * fault_gap_s:.0f} ms over {len(touched)} interrupted streams "
        f"(median gap {1000 * median_gap_s:.0f} ms)"
    )
    console.print(
        f"PASS: all {len(streams)} streams are byte-identical to the single-process reference", style="bold green"
    )


def _render_streams(streams: list[StreamRecord], width: int) -> Table:
    table = Table.grid(padding=(0, 2))
    table.add_column(justify="right", style="dim", min_width=10)
    table.add_column(no_wrap=True)
    for stream in streams:
        table.add_row(f"{len(stream.texts)} tokens", " ".join("".join(stream.texts).split())[-max(10, width - 22) :])
    return table


async def _record_streams(entry_urls: list[str], streams: list[StreamRecord]) -> None:
    async with AsyncClient(entry_urls) as client:
        await asyncio.gather(*(record_stream(client, stream) for stream in streams))


def _stream_through_fault(cluster: LocalCluster, streams: list[StreamRecord], console: Console) -> FaultRecord:
    recorder = threading.Thread(target=asyncio.run, args=[_record_streams(cluster.entry_urls, streams)], daemon=True)
    recorder.start()
    cluster.wait_until(
        lambda: all(stream.ended_at or len(stream.texts) > stream.body["max_tokens"] // 4 for stream in streams),
        "the first tokens",
    )
    states = [cluster.fetch_json(cluster.entries[0], f"/v1/requests/{stream.request_id}") for stream in streams]
    stream_counts = Counter(state["pipeline"] for state in states if state and state["status"] == "running")
    pipeline = max(range(cluster.pipeline_count), key=stream_counts.__getitem__)
    stage_index = cluster.config.model.stage_count // 2
    fault = FaultInjector(cluster).kill_node(cluster.find_stage(pipeline, stage_index))
    console.print(
        f"Killed pipeline {pipeline} stage {stage_index} with SIGKILL, under {stream_counts[pipeline]} streams"
    )
    fault.heal()
    cluster.wait_until_ready()
    console.print(f"A replacement joined, and was wired in {time.time() - fault.record.time:.1f} s after the kill")
    recorder.join()
    return fault.record

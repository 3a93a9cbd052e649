"""`stagewire demo`."""

import asyncio
import itertools
import statistics
import threading
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import msgspec
import typer
from rich.console import Console
from rich.live import Live
from rich.table import Table

from stagewire.api.errors import ApiError
from stagewire.api.parsing import parse_generation_request
from stagewire.cli.cluster_options import PipelinesOption, interrupt_on_termination
from stagewire.cli.options import ConfigOption
from stagewire.client import AsyncClient, ClientError
from stagewire.config import Config, load_config
from stagewire.errors import UsageError
from stagewire.launcher.event_logs import select_events
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.model.backends import create_backend
from stagewire.model.interface import ModelBackend
from stagewire.model.reference import ReferenceModel

PROMPTS = (
    "Explain how a rainbow forms.",
    "Write a short story about a lighthouse keeper.",
    "Describe how to bake a loaf of bread.",
    "Why do distributed systems need timeouts?",
    "Tell me about the history of the bicycle.",
    "How do bees find their way back to the hive?",
)
OUTPUT_TOKENS = 120
SLOW_MODEL_STREAM_COUNT = 2


@dataclass
class _Stream:
    body: dict[str, Any]
    request_id: str | None = None
    texts: list[str] = field(default_factory=list)
    arrival_times: list[float] = field(default_factory=list)
    error: ClientError | None = None
    is_finished: bool = False

    def get_gaps(self) -> list[float]:
        return [later - earlier for earlier, later in itertools.pairwise(self.arrival_times)]

    def format_text(self) -> str:
        return " ".join("".join(self.texts).split())


def run_demo(config_path: ConfigOption = None, pipeline_count: PipelinesOption = 2) -> None:
    """Start a local cluster, kill a stage mid-stream, and compare every stream with the reference."""
    interrupt_on_termination()
    console = Console(markup=False, highlight=False, emoji=False)
    config = load_config(config_path)
    backend = create_backend(config.model)
    is_slow = backend.is_blocking
    prompts = PROMPTS[: SLOW_MODEL_STREAM_COUNT if is_slow else None]
    bodies = [{"messages": [{"role": "user", "content": prompt}]} for prompt in prompts]
    max_tokens = min(OUTPUT_TOKENS, _compute_output_limit(bodies, backend, config))
    sampling = {"max_tokens": max_tokens, "min_tokens": max_tokens, "temperature": 0}
    streams = [_Stream({**body, **sampling}) for body in bodies]
    cluster = LocalCluster(config, pipeline_count=pipeline_count)
    console.print(f"Starting {cluster.describe_shape()}")
    with cluster:
        console.print(f"Streaming {len(streams)} prompts, {max_tokens} tokens each")
        with Live(get_renderable=lambda: _render_streams(streams, console.width), console=console, transient=True):
            interrupted = _stream_through_fault(cluster, streams, console)
    problems = _compare_with_reference(streams, config) + cluster.find_unexpected_exits()
    for prompt, stream in zip(prompts, streams, strict=True):
        console.print(f"\n> {prompt}", style="bold")
        console.print(stream.format_text(), no_wrap=not is_slow, overflow="ellipsis")
    if not interrupted:
        problems.append("every stream ended before the kill; raise model.max_output_tokens, or use a slower model")
    console.print()
    for problem in problems:
        console.print(f"FAIL: {problem}", style="bold red", soft_wrap=True)
    if problems:
        raise typer.Exit(1)
    fault_gap_s = max((gap for stream in interrupted for gap in stream.get_gaps()), default=0.0)
    median_gap_s = statistics.median([gap for stream in streams for gap in stream.get_gaps()] or [0.0])
    console.print(
        f"Fault gap: {1000 * fault_gap_s:.0f} ms over {len(interrupted)} interrupted streams "
        f"(median gap {1000 * median_gap_s:.0f} ms)"
    )
    console.print(
        f"PASS: all {len(streams)} streams are byte-identical to the single-process reference", style="bold green"
    )


def _compute_output_limit(bodies: Sequence[object], backend: ModelBackend, config: Config) -> int:
    """Return the most tokens that the configuration and the context allow each of `bodies` by default."""
    tokenizer = backend.load_tokenizer()
    try:
        requests = [
            parse_generation_request(msgspec.json.encode(body), None, backend, tokenizer, config) for body in bodies
        ]
    except ApiError as error:
        raise UsageError(f"the configured model refuses the demo's prompts: {error}") from None
    return min(request.sampling.max_tokens for request in requests)


def _render_streams(streams: list[_Stream], width: int) -> Table:
    table = Table.grid(padding=(0, 2))
    table.add_column(justify="right", style="dim", min_width=10)
    table.add_column(no_wrap=True)
    for stream in streams:
        table.add_row(f"{len(stream.texts)} tokens", stream.format_text()[-max(10, width - 22) :])
    return table


def _compare_with_reference(streams: list[_Stream], config: Config) -> list[str]:
    model, problems = ReferenceModel(config.model), []
    for stream in streams:
        body = msgspec.json.encode(stream.body)
        request = parse_generation_request(body, None, model.backend, model.tokenizer, config)
        if stream.error:
            problems.append(f"a stream failed: {stream.error}")
        elif "".join(stream.texts) != model.generate(request.prompt_ids, request.sampling).text:
            problems.append(f"{stream.request_id} differs from the reference")
    return problems


async def _read_stream(client: AsyncClient, stream: _Stream) -> None:
    try:
        async with client.stream_tokens(stream.body) as response:
            stream.request_id = response.request_id
            async for text in response:
                stream.texts.append(text)
                stream.arrival_times.append(time.time())
    except ClientError as error:
        stream.error = error
    stream.is_finished = True


async def _read_streams(entry_urls: list[str], streams: list[_Stream]) -> None:
    async with AsyncClient(entry_urls) as client:
        await asyncio.gather(*(_read_stream(client, stream) for stream in streams))


def _stream_through_fault(cluster: LocalCluster, streams: list[_Stream], console: Console) -> list[_Stream]:
    """Kill a stage of the busiest pipeline, and return the streams that needed another attempt."""
    reader = threading.Thread(target=asyncio.run, args=[_read_streams(cluster.entry_urls, streams)], daemon=True)
    reader.start()
    cluster.wait_until(
        lambda: all(stream.is_finished or len(stream.texts) > stream.body["max_tokens"] // 4 for stream in streams),
        "the first tokens",
    )
    states = [cluster.fetch_json(cluster.entries[0], f"/v1/requests/{stream.request_id}") for stream in streams]
    stream_counts = Counter(state["pipeline"] for state in states if state and state["status"] == "running")
    pipeline = max(range(cluster.pipeline_count), key=stream_counts.__getitem__)
    stage_index = cluster.config.model.stage_count // 2
    stage = cluster.find_stage(pipeline, stage_index)
    killed_at = time.time()
    stage.kill()
    console.print(
        f"Killed pipeline {pipeline} stage {stage_index} with SIGKILL, under {stream_counts[pipeline]} streams"
    )
    cluster.restart_node(stage, is_same_address=False)
    cluster.wait_until_ready()
    console.print(f"A replacement joined, and was wired in {time.time() - killed_at:.1f} s after the kill")
    reader.join()
    attempts = select_events(cluster.read_events(), "attempt_started")
    request_ids = {attempt["request_id"] for attempt in attempts if attempt["time"] > killed_at}
    return [stream for stream in streams if stream.request_id in request_ids]

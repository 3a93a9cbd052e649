"""Measures draft tokens through HTTP, on real processes. Prints JSON Lines.

    python benchmarks/model_drafts.py --servers llama llama-draft draft --llama-cpp DIR --llama-cpp-draft DIR
    python benchmarks/model_drafts.py --servers old suffix draft --old-source CHECKOUT/src --link-ms 300
    python benchmarks/model_drafts.py --servers plain suffix draft --workloads noise busy

Run it under taskset: all servers and their stages share the allowed cores. They stay up together, and take turns at
each prompt. Rates exclude the first token. Ratios are to the first server. It fails if two stagewire servers give
different texts. build_llama_cpp.sh writes the directories of both models. --link-ms needs root.
"""

import argparse
import asyncio
import contextlib
import json
import os
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import aiohttp
import psutil
from model_draft_prompts import CHAT_PROMPTS, EDIT_PROMPTS
from model_serving import API_KEY, WEIGHT_FORMATS, print_result, wait_until_healthy

from stagewire.cli.cluster_options import interrupt_on_termination
from stagewire.config import Config, ModelConfig, StageConfig
from stagewire.launcher.event_logs import select_events
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.launcher.node_process import Host
from stagewire.testing.delay_relay import LinkConditions
from stagewire.testing.namespace_network import NamespaceNetwork

GGUF_FORMATS = {"checkpoint": "f16", "int8": "q8_0", "int4": "q4_0"}
STAGEWIRE_SERVERS = ("old", "plain", "suffix", "draft")  # `plain` has no drafts, and `suffix` no draft model.
LLAMA_SERVERS = {
    "llama": "",
    "llama-draft": "--spec-type draft-simple",
    "llama-both": "--spec-type ngram-simple,draft-simple --spec-draft-n-max 8 --spec-draft-p-min 0.5",
}
BUSY_STREAM_COUNT = 24


@dataclass
class Workload:
    turns: list[list[str]]  # The prompts of one turn run at once.
    temperature: float | None = None  # It replaces `--temperatures`.


WORKLOADS = {
    "chat": Workload([[prompt] for prompt in CHAT_PROMPTS]),
    "edit": Workload([[prompt] for prompt in EDIT_PROMPTS]),
    "noise": Workload([[prompt] for prompt in CHAT_PROMPTS], temperature=2.0),  # Hardly any draft is accepted.
    "busy": Workload([[f"{CHAT_PROMPTS[index % 6]} ({index})" for index in range(BUSY_STREAM_COUNT)]]),
}


@dataclass
class Answer:
    text: str = ""
    token_count: int = 0
    first_token_at: float = 0.0
    ended_at: float = 0.0


async def stream_answer(session: aiohttp.ClientSession, body: dict) -> Answer:
    answer = Answer()
    async with session.post("/v1/chat/completions", json=body) as response:
        if response.status == 429:
            await asyncio.sleep(float(response.headers.get("Retry-After", 1)))
            return await stream_answer(session, body)
        response.raise_for_status()
        async for line in response.content:
            if not line.startswith(b"data: {"):
                continue
            if "error" in (event := json.loads(line.removeprefix(b"data: "))):
                raise RuntimeError(f"the stream failed: {event['error']}")
            if event.get("usage"):
                answer.token_count = event["usage"]["completion_tokens"]
            if text := "".join(choice["delta"].get("content") or "" for choice in event.get("choices", [])):
                answer.text, answer.ended_at = answer.text + text, time.perf_counter()
                answer.first_token_at = answer.first_token_at or answer.ended_at
    return answer


async def run_turn(session: aiohttp.ClientSession, prompts: list[str], **fields: object) -> list[Answer]:
    fields |= {"top_k": 0, "top_p": 1, "min_p": 0, "stream": True, "stream_options": {"include_usage": True}}
    bodies = [{"messages": [{"role": "user", "content": prompt}], **fields} for prompt in prompts]
    return await asyncio.gather(*(stream_answer(session, body) for body in bodies))


def check_texts(variants: tuple[tuple[str, int], ...]) -> None:
    """Each variant has a text and its `max_tokens`. A lower limit may cut the text, and its last character."""
    full_text, max_tokens = max(variants, key=lambda variant: variant[1])
    for text, limit in variants:
        if not (text == full_text or (limit < max_tokens and full_text.startswith(text[:-1]))):
            raise RuntimeError(f"the servers gave different texts: {text!r} and {full_text!r}")


async def measure_workload(
    sessions: dict[str, aiohttp.ClientSession], workload: Workload, options: argparse.Namespace, **fields: object
) -> dict:
    token_counts, decode_s, first_token_s = defaultdict(int), defaultdict(float), defaultdict(float)
    psutil.cpu_times_percent(percpu=True)  # Starts the interval.
    for prompts in workload.turns:
        texts = []
        for name, session in sessions.items():
            max_tokens = (name == "old" and options.old_max_tokens) or options.max_tokens
            started_at = time.perf_counter()
            answers = await run_turn(session, prompts, max_tokens=max_tokens, **fields)
            first_token_at = min(answer.first_token_at for answer in answers)
            token_counts[name] += sum(answer.token_count - 1 for answer in answers)
            decode_s[name] += max(answer.ended_at for answer in answers) - first_token_at
            first_token_s[name] += (first_token_at - started_at) / len(workload.turns)
            if name in STAGEWIRE_SERVERS:
                texts.append([(answer.text, max_tokens) for answer in answers])
        for variants in zip(*texts, strict=True):
            check_texts(variants)
    rates = {name: token_counts[name] / decode_s[name] for name in sessions}
    core_times = psutil.cpu_times_percent(percpu=True)
    return {
        "steal_percent": statistics.mean(core_times[core].steal for core in os.sched_getaffinity(0)),
        "tokens_per_s": {name: round(rate, 1) for name, rate in rates.items()},
        "ratio": {name: round(rate / next(iter(rates.values())), 2) for name, rate in list(rates.items())[1:]},
        "first_token_ms": {name: round(1000 * duration_s) for name, duration_s in first_token_s.items()},
    }


async def measure_servers(options: argparse.Namespace, urls: dict[str, str]) -> None:
    async with contextlib.AsyncExitStack() as stack:
        sessions, headers = {}, {"Authorization": f"Bearer {API_KEY}"}
        for name, url in urls.items():
            session = aiohttp.ClientSession(url, headers=headers, connector=aiohttp.TCPConnector(force_close=True))
            sessions[name] = await stack.enter_async_context(session)
            await wait_until_healthy(session, [])
            await run_turn(session, ["Tell me about rivers."], max_tokens=32, temperature=0)
        for run_index in range(options.run_count):
            for name in options.workloads:
                workload = WORKLOADS[name]
                for temperature in [workload.temperature] if workload.temperature else options.temperatures:
                    result = await measure_workload(
                        sessions, workload, options, temperature=temperature, seed=run_index
                    )
                    print_result({"workload": name, "temperature": temperature, **result, "load": os.getloadavg()[0]})


def start_llama_server(name: str, port: int, options: argparse.Namespace, stack: contextlib.ExitStack) -> str:
    file_name = f"{GGUF_FORMATS[options.weight_format]}.gguf"
    command = [options.llama_cpp / "bin/llama-server", "--model", options.llama_cpp / file_name, "--port", port]
    command += ["--threads", len(os.sched_getaffinity(0)), "--parallel", 1, "--ctx-size", 2048, "--cache-ram", 0]
    command += ["--no-cache-prompt", *LLAMA_SERVERS[name].split()]
    if "draft-simple" in LLAMA_SERVERS[name]:
        command += ["--model-draft", options.llama_cpp_draft / file_name]
    process = subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    stack.callback(stack.enter_context(process).kill)
    return f"http://127.0.0.1:{port}"


def start_cluster(
    name: str, network: NamespaceNetwork | None, options: argparse.Namespace, stack: contextlib.ExitStack
) -> str:
    draft = options.draft if name == "draft" else None
    model = ModelConfig(
        "transformers", options.model, options.stage_count, weight_format=options.weight_format, draft=draft
    )
    cluster = LocalCluster(
        Config(model=model, stage=StageConfig(max_draft_tokens=0) if name == "plain" else StageConfig()),
        pipeline_count=1,
        entry_count=2,
        directory=options.log_directory and options.log_directory / name,
        api_keys=[API_KEY],
        environment={"PYTHONPATH": str(options.old_source)} if name == "old" else {},
        create_host=network.create_host if network else Host,
    )
    stack.enter_context(cluster)
    if draft:
        cluster.wait_until(lambda: select_events(cluster.read_events(), "draft_model_loaded"), "the draft model", 600)
    if network:  # A lap enters and leaves this stage, so it takes one round trip longer.
        conditions = LinkConditions(options.link_ms / 1000, options.link_ms / 1000, loss_probability=0)
        network.delay_hosts([cluster.find_stage(0, 1).spec.host], conditions)
    return cluster.entry_urls[0]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--servers", nargs="+", choices=[*STAGEWIRE_SERVERS, *LLAMA_SERVERS], required=True)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=["chat", "edit"])
    parser.add_argument("--temperatures", nargs="+", type=float, default=[0.0, 0.7])
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-1.7B-Instruct")
    parser.add_argument("--draft", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--weight-format", choices=WEIGHT_FORMATS, default="int8")
    parser.add_argument("--stage-count", type=int, default=4)
    parser.add_argument("--link-ms", type=float, default=0, help="The round-trip time of stage 1's link.")
    parser.add_argument("--max-tokens", type=int, default=160)
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--old-source", type=Path, help="For `old`: the src directory of a release.")
    parser.add_argument("--old-max-tokens", type=int, help="Shortens `old`, whose rate does not depend on the text.")
    parser.add_argument("--llama-cpp", type=Path)
    parser.add_argument("--llama-cpp-draft", type=Path)
    parser.add_argument("--port", type=int, default=12000, help="Of the first llama-server.")
    parser.add_argument("--log-directory", type=Path)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    interrupt_on_termination()
    if "old" in options.servers and not (options.old_source and (options.old_source / "stagewire").is_dir()):
        sys.exit("the server `old` requires --old-source, a directory that contains the package stagewire")
    with contextlib.ExitStack() as stack:
        network = stack.enter_context(NamespaceNetwork()) if options.link_ms else None
        urls = {
            name: start_llama_server(name, options.port + index, options, stack)
            if name in LLAMA_SERVERS
            else start_cluster(name, network, options, stack)
            for index, name in enumerate(options.servers)
        }
        asyncio.run(measure_servers(options, urls))


if __name__ == "__main__":
    main()

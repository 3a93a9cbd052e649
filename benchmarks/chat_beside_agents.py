"""Compares the longest gaps of `chat` streams with and without the turns of long conversations beside them."""

import argparse
import asyncio
import itertools
import json
import statistics
import tempfile
import time
from pathlib import Path

import aiohttp
from msgspec.structs import replace

from stagewire.config import StageConfig
from stagewire.testing.agent_workload import AGENT_CONFIG, AgentSession
from stagewire.testing.scenario import load_results, open_scenario
from stagewire.testing.workloads import WorkloadSpec

CONFIG = replace(AGENT_CONFIG, stage=StageConfig(kv_budget_mib=16_384))
AGENT_SPEC = WorkloadSpec(name="agent", prompt_tokens=110_000, output_tokens=16)


async def send_turns(cluster, sessions, duration_s, interval_s):
    """Return the number of requests. Each session sends at least one turn."""

    async def send_request(http, body):
        url = f"{next(urls)}/v1/chat/completions"
        while (response := await http.post(url, data=json.dumps(body))).status == 429:
            response.release()
            await asyncio.sleep(1)
        return (await response.json())["choices"][0]["message"]["content"]

    async def run_session(http, session):
        count = 0
        while not count or time.monotonic() < stop_at:
            bodies, next_at = session.create_requests(), time.monotonic() + interval_s
            session.record_answers(bodies, await asyncio.gather(*(send_request(http, body) for body in bodies)))
            count += len(bodies)
            await asyncio.sleep(next_at - time.monotonic())
        return count

    urls, stop_at = itertools.cycle(cluster.entry_urls), time.monotonic() + duration_s
    async with aiohttp.ClientSession(headers={"Content-Type": "application/json"}) as http:
        return sum(await asyncio.gather(*(run_session(http, session) for session in sessions)))


def describe_gaps(streams, start, end):
    windows = ([item for item in stream.token_times if start <= item <= end] for stream in streams)
    gaps = [max(second - first for first, second in itertools.pairwise(times)) for times in windows if len(times) > 1]
    percentiles = statistics.quantiles(gaps, n=100, method="inclusive")
    figures = ", ".join(f"p{percent} {1000 * percentiles[percent - 1]:.0f}" for percent in (50, 90, 99))
    return f"longest gap of {len(gaps)} chat streams, in ms: {figures}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pipelines", type=int, default=2, help="Each has 15 chat streams and one conversation.")
    parser.add_argument("--rounds", type=int, default=3, help="Each has a period without turns, and one with them.")
    parser.add_argument("--duration", type=float, default=20.0, help="Of each period.")
    parser.add_argument("--turn-interval", type=float, default=2.3, help="78 turns/s on 180 pipelines by default.")
    options, periods = parser.parse_args(), []
    sessions = [AgentSession(AGENT_SPEC, CONFIG.model, index) for index in range(options.pipelines)]
    with tempfile.TemporaryDirectory() as directory:
        with open_scenario(Path(directory), CONFIG, pipeline_count=options.pipelines) as scenario:
            asyncio.run(send_turns(scenario.cluster, sessions, 0, 0))
            with scenario.run_load(WorkloadSpec(), warmup_s=8, should_cancel_at_stop=True) as load:
                load.wait_for_warmup()
                for active in [[], sessions] * options.rounds:
                    start = time.time()
                    count = asyncio.run(send_turns(scenario.cluster, active, options.duration, options.turn_interval))
                    time.sleep(max(0, start + options.duration - time.time()))
                    periods.append((count, start, start + options.duration))
        history, _ = load_results(Path(directory))
    for count, start, end in periods:
        print(f"{count} turns: {describe_gaps(history.accepted_streams, start, end)}")


if __name__ == "__main__":
    main()

"""Compares the utilization figure with open-loop loads of a known share of one pipeline's measured throughput."""

import argparse
import asyncio
import random
import statistics
import time
from collections import Counter
from pathlib import Path

import aiohttp

from stagewire.config import ComputeConfig, Config, ModelConfig, load_config
from stagewire.entry.demand import WINDOW_S
from stagewire.launcher.local_cluster import LocalCluster

CONFIG = Config(model=ModelConfig(stage_count=4, activation_bytes=4096), compute=ComputeConfig(10.0, 0.5))
SATURATION_CLIENT_COUNT = 40
SAMPLING_S = 8


async def send_prompt(session, cluster, prompt_count, output_count):
    """Return the HTTP status. No two prompts share a prefix."""
    prompt = random.choices(range(50, 250), k=prompt_count)
    body = {"prompt": prompt, "max_tokens": output_count, "ignore_eos": True, "user": str(random.random())}
    async with session.post(f"{random.choice(cluster.entry_urls)}/v1/completions", json=body) as response:
        await response.read()
        return response.status


async def measure_throughput(session, cluster, shape, duration_s):
    """Return the requests that complete each second, while clients always wait."""
    finish_times = []

    async def run_client():
        while True:
            if await send_prompt(session, cluster, *shape) == 200:
                finish_times.append(time.monotonic())
            else:
                await asyncio.sleep(1)

    tasks = [asyncio.create_task(run_client()) for _ in range(SATURATION_CLIENT_COUNT)]
    await asyncio.sleep(duration_s)
    for task in tasks:
        task.cancel()
    steady_times = finish_times[len(finish_times) // 3 :]
    return (len(steady_times) - 1) / (steady_times[-1] - steady_times[0])


async def offer_load(session, cluster, shape, rate):
    tasks, views, start_time = [], [], time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < WINDOW_S + SAMPLING_S:
        while len(tasks) < elapsed_s * rate:
            tasks.append(asyncio.create_task(send_prompt(session, cluster, *shape)))
        if elapsed_s > WINDOW_S + 1 + len(views):
            async with session.get(f"{cluster.entry_urls[0]}/v1/cluster") as response:
                views.append(await response.json())
        await asyncio.sleep(0.005)
    statuses = Counter(await asyncio.gather(*tasks))
    utilization, view = statistics.median(view["load"]["utilization"] for view in views), views[-1]
    load = view["load"]
    return (
        f"utilization {utilization:.0%} ({load['bottleneck']}), needs {load['pipelines_needed']}, "
        f"slowdown {load['slowdown']:.1f}, {view['health']}, drafts {view['drafts']}, statuses {dict(statuses)}"
    )


async def run_loads(cluster, options):
    headers, shape = {"Authorization": f"Bearer {cluster.api_key}"}, (options.prompt_tokens, options.output_tokens)
    async with aiohttp.ClientSession(headers=headers, connector=aiohttp.TCPConnector(limit=0)) as session:
        capacity = await measure_throughput(session, cluster, shape, WINDOW_S)
        print(f"{shape[0]} prompt and {shape[1]} output tokens: {capacity:.2f} requests/s at saturation", flush=True)
        await asyncio.sleep(15)  # The requests of the cancelled clients finish.
        for share in options.shares:
            print(f"{share:.0%}: {await offer_load(session, cluster, shape, share * capacity)}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path)
    parser.add_argument("--prompt-tokens", type=int, default=20)
    parser.add_argument("--output-tokens", type=int, default=32)
    parser.add_argument("--shares", type=float, nargs="+", default=[0.25, 1.0, 3.0])
    parser.add_argument("--stage-cores", nargs="+", default=[], help="each stage's CPU list, as for taskset")
    options = parser.parse_args()
    config = load_config(options.config) if options.config else CONFIG
    with LocalCluster(config, pipeline_count=0 if options.stage_cores else 1) as cluster:
        node_command = cluster.node_command
        for cores in options.stage_cores:
            cluster.node_command = ("taskset", "-c", cores, *node_command)
            cluster.start_node(cluster.create_stage_spec())
        cluster.wait_until(cluster.get_ready_pipelines, "a ready pipeline")
        asyncio.run(run_loads(cluster, options))


if __name__ == "__main__":
    main()

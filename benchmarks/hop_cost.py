"""Compare the CPU time of a hop between checkouts, on real processes and through HTTP (Linux).

    python benchmarks/hop_cost.py chat --source old --source . --rounds 5

Each checkout gets one cluster, and each round sends every cluster the same requests, which must return the same text.
By default the clusters work at once on the same cores. They then meet the same noise, so their ratios resolve about 2%.
Rates and first tokens need `--in-turn`, unless the cores suffice for all.
"""

import argparse
import asyncio
import contextlib
import random
import statistics
import time
from typing import NamedTuple

import aiohttp
from floor_ring import read_cpu_seconds
from load_cases import run_floor_ring, scale_delays
from msgspec.structs import replace
from trial import parse_source

from stagewire.config import EntryConfig, ModelConfig
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.testing.workloads import STREAMS_PER_PIPELINE, TEMPLATE_TOKENS, generate_words

CHAT_PROMPT_TOKENS, CHAT_OUTPUT_TOKENS = 1167, 250  # The means of the `chat` workload.
SHORT_PROMPT_TOKENS = TEMPLATE_TOKENS + 1  # Starts a stream, as if an earlier round had sent its prompt.


class Case(NamedTuple):
    delay_factor: float
    output_tokens: int  # For each pipeline in one round.
    prompt_count: int  # Of `CHAT_PROMPT_TOKENS`, for each pipeline in one round.


CASES = {
    "chat": Case(1, 3 * CHAT_OUTPUT_TOKENS, 3),
    "decode": Case(1, 750, 0),
    "decode-no-delay": Case(0, 2500, 0),
    "prefill": Case(1, 0, 10),
}


def plan_clients(case, pipeline_count, client_count):
    """Return each client's (prompt tokens, output tokens). The long prompts are spread evenly over the round."""
    prompt_count, output_tokens = case.prompt_count * pipeline_count, case.output_tokens // client_count
    if not case.output_tokens:
        return [[(CHAT_PROMPT_TOKENS, 1)] * case.prompt_count] * pipeline_count
    plans = [[(SHORT_PROMPT_TOKENS, output_tokens)] for _ in range(client_count * pipeline_count)]
    for index in range(prompt_count):
        first_count = max(1, output_tokens * (2 * index + 1) // (2 * prompt_count + 1))
        plans[index] = [(SHORT_PROMPT_TOKENS, first_count), (CHAT_PROMPT_TOKENS, output_tokens - first_count)]
    return plans


async def run_client(session, url, plan, generator, first_token_times):
    texts = []
    for prompt_tokens, output_tokens in plan:
        words = [f"{generator.getrandbits(48):x}", *generate_words(generator, prompt_tokens - TEMPLATE_TOKENS - 1)]
        body = {"messages": [{"role": "user", "content": " ".join(words)}], "max_tokens": output_tokens}
        body |= {"ignore_eos": True, "stream": True, "seed": 0, "user": words[0]}
        sent_at, parts = time.monotonic(), []
        async with session.post(f"{url}/v1/chat/completions", json=body) as response:
            response.raise_for_status()
            async for line in response.content:
                if part := line.partition(b'"content":"')[2].partition(b'"')[0]:
                    if not parts and prompt_tokens == CHAT_PROMPT_TOKENS:
                        first_token_times.append(time.monotonic() - sent_at)
                    parts.append(part)
        texts.append(b"".join(parts))
    return texts


async def measure_round(cluster, plans, seed):
    """Return the figures and the texts."""
    stage_count, urls, first_token_times = cluster.config.model.stage_count, cluster.entry_urls, []
    node_groups = {
        "first": [node for node in cluster.stages if node.spec.stage_index == 0],
        "middle": [node for node in cluster.stages if 0 < node.spec.stage_index < stage_count - 1],
        "last": [node for node in cluster.stages if node.spec.stage_index == stage_count - 1],
        "entry": cluster.entries,
    }

    def read_groups():
        return {name: read_cpu_seconds(node.process.pid for node in nodes) for name, nodes in node_groups.items()}

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        started_at, initial_s = time.monotonic(), read_groups()
        texts = await asyncio.gather(
            *(
                run_client(session, urls[index % len(urls)], plan, random.Random(f"{seed}/{index}"), first_token_times)
                for index, plan in enumerate(plans)
            )
        )
        elapsed_s, used_s = time.monotonic() - started_at, read_groups()
    used_us = {name: 1e6 * (used_s[name] - initial_s[name]) for name in used_s}
    position_count = sum(prompt + output - 1 for plan in plans for prompt, output in plan)
    figures = {"us_per_hop": sum(used_us.values()) / position_count / stage_count}
    divisors = {"first": 1, "middle": max(1, stage_count - 2), "last": 1, "entry": stage_count}
    figures |= {f"{name}_us": used_us[name] / position_count / divisors[name] for name in used_us}
    figures["tokens_per_s"] = sum(output for plan in plans for _, output in plan) / elapsed_s
    if first_token_times:
        figures["first_token_ms"] = 1000 * statistics.median(first_token_times)
    return figures, texts


async def measure_clusters(clusters, plans, seed, is_in_turn):
    """Return the figures of each source."""
    sources = random.sample(list(clusters), len(clusters))
    rounds = (measure_round(clusters[source], plans, seed) for source in sources)
    outputs = [await each for each in rounds] if is_in_turn else await asyncio.gather(*rounds)
    if any(texts != outputs[0][1] or not all(map(all, texts)) for _, texts in outputs):
        raise SystemExit(f"the texts of round {seed} are empty or differ between the sources")
    return {source: figures for source, (figures, _) in zip(sources, outputs, strict=True)}


def print_results(results):
    """`results` maps each source to its rounds. A ratio is the median of those within each round."""
    reference = next(iter(results.values()))
    for name in reference[0]:
        print(name)
        for source, rounds in results.items():
            if name in rounds[0]:
                values = [figures[name] for figures in rounds]
                ratio = statistics.median(value / other[name] for value, other in zip(values, reference, strict=True))
                print(f"  {ratio:.2f} {source}: {', '.join(f'{value:.0f}' for value in values)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--source", type=parse_source, action="append", required=True, help="a checkout; repeatable")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--in-turn", action="store_true", help="load one cluster at a time")
    parser.add_argument("--pipelines", type=int, default=1)
    parser.add_argument("--stages", type=int, default=8, help="fewer need fewer cores, and get fewer streams")
    options = parser.parse_args()
    if len(delay_factors := {CASES[name].delay_factor for name in options.cases}) > 1:
        parser.error("the cases of one run share their clusters, so they must have the same delays")
    entry = EntryConfig(max_streams_per_pipeline=1000, first_token_target_s=60)  # A refusal would end the run.
    config = replace(scale_delays(*delay_factors), model=ModelConfig(stage_count=options.stages), entry=entry)
    with contextlib.ExitStack() as stack:
        clusters = {
            source: stack.enter_context(
                LocalCluster(config, pipeline_count=options.pipelines, environment={"PYTHONPATH": str(source)})
            )
            for source in options.source
        }
        for name in options.cases:
            case, client_count = CASES[name], round(STREAMS_PER_PIPELINE * options.stages / ModelConfig().stage_count)
            plans, results = plan_clients(case, options.pipelines, client_count), {source: [] for source in clusters}
            for round_index in range(1 + options.rounds):  # The first round is the warm-up.
                figures = asyncio.run(measure_clusters(clusters, plans, f"{name}/{round_index}", options.in_turn))
                for source in figures if round_index else ():
                    results[source].append(figures[source])
                if round_index and options.in_turn and not case.delay_factor:
                    results.setdefault("floor_ring.py", []).append({"tokens_per_s": run_floor_ring(client_count)})
            print(f"== {name}")
            print_results(results)


if __name__ == "__main__":
    main()

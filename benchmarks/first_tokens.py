"""Measures first tokens beside the gaps that they cause, on simulated pipelines with the default delays.

    python -m benchmarks.first_tokens chat mixed agent --links fast slow --pipelines 2 --duration 60 --seeds 2

A case is a workload on one kind of link. Its seeds are pooled. `slow` links have the unequal rates, the latency and
the stalls of small virtual machines. The simulator has no CPU time, so `targets.py` measures the figures of one host.
"""

import argparse
import itertools
import math
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from random import Random
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from stagewire.config import Config, ModelConfig
from stagewire.model.interface import SamplingParams
from stagewire.testing.agent_workload import AgentSession
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.workloads import STREAMS_PER_PIPELINE, Workload, WorkloadSpec

CONFIG = Config(model=ModelConfig(max_context_tokens=262_144, max_output_tokens=4096))
WARMUP_S = 8.0
POLL_INTERVAL_S = 0.005
# In activations/s. The slowest of a pipeline's seven links then carries 700 to 3,000.
MEDIAN_LINK_RATE, LINK_RATE_SIGMA, MIN_LINK_RATE = 2900, 0.45, 700
MEDIAN_STALL_S, STALL_SIGMA, MAX_STALL_S, STALL_INTERVAL_S = 0.008, 1.0, 0.2, 0.16  # 8% of the time.
SLOW_LINK = LinkConditions(delay_s=0.001, jitter_s=0.002)


class RequestResult(NamedTuple):
    kind: str
    first_token_s: float  # Infinite if it has no token yet.
    longest_gap_s: float
    token_count: int  # In the measured period, as are the gaps.
    decode_s: float
    refusal_count: int
    move_count: int
    prompt_count: int
    link_rate: float  # Of its pipeline's slowest link.
    preceding_count: int  # Positions of the prompts that finished on its pipeline while it waited.


class SimulatedLoad:
    def __init__(self, cluster, spec):
        self.cluster, self.spec, self.world = cluster, spec, cluster.world
        self.workload = Workload(spec, CONFIG.model)
        self.kinds = {}

    def submit_request(self, body, kind):
        prompt_ids = self.cluster.reference.tokenizer.encode_chat(body["messages"])
        sampling = SamplingParams(max_tokens=body["max_tokens"], ignore_eos=True)
        client = self.cluster.submit_request(prompt_ids, sampling, user=body["user"])
        self.kinds[client] = kind
        return client

    def call_when(self, predicate, callback):
        if predicate():
            callback()
        else:
            self.world.call_later(POLL_INTERVAL_S, self.call_when, predicate, callback)

    def run_closed_loop(self, body):
        client = self.submit_request(body, "chat")
        self.call_when(lambda: client.is_finished, lambda: self.run_closed_loop(self.workload.create_request()))

    def run_open_loop(self, duration_s):
        def send_request(burst_user):
            client = self.submit_request(self.workload.create_request(burst_user), "burst" if burst_user else "chat")
            self.call_when(
                lambda: client.is_accepted or client.error_codes, lambda: client.is_accepted or client.disconnect()
            )

        for arrival in itertools.takewhile(lambda item: item.offset_s < duration_s, self.workload.generate_arrivals()):
            self.world.call_later(arrival.offset_s, send_request, arrival.burst_user)

    def run_session(self, session):
        def schedule_turn():
            texts = ["".join(client.stream.texts) for client in clients]
            self.world.call_later(session.record_answers(bodies, texts), self.run_session, session)

        bodies = session.create_requests()
        clients = [self.submit_request(body, "turn" if body["messages"][1:] else "first-turn") for body in bodies]
        self.call_when(lambda: all(client.is_finished for client in clients), schedule_turn)

    def list_results(self, start, link_rates):
        pipelines, move_counts, first_tokens = {}, Counter(), defaultdict(list)
        for event in self.world.get_events("attempt_started"):
            pipelines.setdefault(event["request_id"], event["pipeline"])
            move_counts[event["request_id"]] += event["reason"] == "rebalance"
        for client in filter(lambda client: client.stream.token_times, self.kinds):
            prefill = client.stream.token_times[0], len(client.record.prompt_ids)
            first_tokens[pipelines[client.request_id]].append(prefill)
        for client, kind in self.kinds.items():
            stream, times = client.stream, [time for time in client.stream.token_times if time >= start]
            pipeline = pipelines.get(client.request_id)
            first_token_at = (stream.token_times or [math.inf])[0]
            gaps = np.diff(times) if times[1:] else [math.nan]
            yield RequestResult(
                kind,
                first_token_at - stream.sent_at if stream.sent_at >= start and client.is_accepted else math.nan,
                max(gaps),
                len(times),
                np.nansum(gaps),
                len(client.error_codes),
                move_counts[client.request_id],
                len(client.record.prompt_ids),
                link_rates.get(pipeline, math.inf),
                sum(count for time, count in first_tokens[pipeline] if stream.sent_at < time < first_token_at),
            )


def limit_links(cluster, pipeline_count, random):
    """Return the rate of each pipeline's slowest link. A pipeline of fewer than eight stages gets the slowest ones."""
    cluster.network.add_conditions(SLOW_LINK)
    stage_count, min_rates = cluster.config.model.stage_count, {}
    for pipeline in range(pipeline_count):
        rates = [max(MIN_LINK_RATE, MEDIAN_LINK_RATE * random.lognormvariate(0, LINK_RATE_SIGMA)) for _ in range(7)]
        rates = random.sample(sorted(rates)[: stage_count - 1], stage_count - 1)
        for stage_index, rate in enumerate(rates):
            cluster.limit_link_rate(rate, f"stage-{pipeline * stage_count + stage_index}")
        min_rates[pipeline] = min(rates)
    return min_rates


def generate_stalls(random):
    """Yield the durations for which a machine's host withholds its cores, and then grants them, in turn."""
    while True:
        yield min(random.lognormvariate(math.log(MEDIAN_STALL_S), STALL_SIGMA), MAX_STALL_S)
        yield random.expovariate(1 / STALL_INTERVAL_S)


def run_case(name, links, seed, options):
    with SimulatedCluster(seed, replace(CONFIG, model=replace(CONFIG.model, stage_count=options.stages))) as cluster:
        link_rates = limit_links(cluster, options.pipelines, Random(seed)) if links == "slow" else {}
        world = cluster.start(options.pipelines).world
        for stage in cluster.stages if links == "slow" else ():
            cluster.pause_repeatedly(stage, generate_stalls(world.create_random()))
        world.run_for(1)
        rate = options.pipelines * Workload(WorkloadSpec(), CONFIG.model).compute_capacity(CONFIG.compute) / 2
        spec = WorkloadSpec(name=name, seed=seed, first_prompt_tokens=32)
        if name == "mixed":
            load = SimulatedLoad(cluster, WorkloadSpec(name=name, seed=seed, requests_per_s=rate))
            load.run_open_loop(WARMUP_S + options.duration)
        else:
            load = SimulatedLoad(cluster, spec)
            for _ in range(options.streams * options.pipelines):
                load.run_closed_loop(load.workload.create_first_request())
        if name == "agent":
            spec = WorkloadSpec(name=name, seed=seed, prompt_tokens=options.first_turn_tokens)
            for index in range(options.conversations or options.pipelines):
                world.call_later(WARMUP_S + index, load.run_session, AgentSession(spec, CONFIG.model, index))
        world.run_for(WARMUP_S)
        start = world.now
        world.run_for(options.duration)
        if failures := cluster.find_actor_failures():
            raise RuntimeError(failures)
        return list(load.list_results(start, link_rates))


def format_percentiles(values):
    values = [1000 * value for value in values if math.isfinite(value)]
    return "/".join(f"{value:.0f}" for value in np.percentile(values, (50, 90, 99))) if values else "-"


def describe_results(results, pipeline_s):
    for kind in dict.fromkeys(result.kind for result in results):
        _, first_tokens, gaps, token_counts, decode_times, refusals, moves, *_ = zip(
            *(result for result in results if result.kind == kind), strict=True
        )
        yield (
            f"{kind}: {sum(map(math.isfinite, first_tokens))} started, {first_tokens.count(math.inf)} waiting, "
            f"{sum(refusals)} refusals, {sum(moves)} moves; ms at p50/p90/p99: first token "
            f"{format_percentiles(first_tokens)}, longest gap {format_percentiles(gaps)}; token time "
            f"{1000 * sum(decode_times) / max(1, sum(token_counts)):.0f}; {sum(token_counts) / pipeline_s:.1f} tokens/s"
        )


def describe_slowest_prompts(results):
    results = [result for result in results if result.kind == "chat" and math.isfinite(result.first_token_s)]
    slowest = sorted(results, key=lambda result: -result.first_token_s)[: 1 + len(results) // 50]
    mean = RequestResult("chat", *np.mean([result[1:] for result in slowest], axis=0))
    return (
        f"slowest 2% of chat: {mean.first_token_s:.2f} s for {mean.prompt_count:.0f} positions, on a link of "
        f"{mean.link_rate:.0f}/s, while prompts of {mean.preceding_count:.0f} positions finished"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workloads", nargs="+", choices=("chat", "mixed", "agent"))
    parser.add_argument("--links", nargs="+", choices=("fast", "slow"), default=["fast"])
    parser.add_argument("--pipelines", type=int, default=2)
    parser.add_argument("--stages", type=int, choices=range(2, 9), default=8, help="fewer simulate faster")
    parser.add_argument("--streams", type=int, default=STREAMS_PER_PIPELINE, help="of chat, for each pipeline")
    parser.add_argument("--conversations", type=int, help="of agent. Default: one for each pipeline")
    parser.add_argument("--first-turn-tokens", type=int, help="default: about 110,000")
    parser.add_argument("--duration", type=float, default=60, help="in simulated seconds")
    parser.add_argument("--seeds", type=int, default=2)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with ProcessPoolExecutor(options.jobs) as executor:
        cases = {
            case: [executor.submit(run_case, *case, seed, options) for seed in seeds]
            for case in itertools.product(options.workloads, options.links)
        }
        for (name, links), futures in cases.items():
            results = [result for future in futures for result in future.result()]
            pipeline_s = options.pipelines * options.duration * options.seeds
            for line in (*describe_results(results, pipeline_s), describe_slowest_prompts(results)):
                print(f"{name} {links} {line}", flush=True)


if __name__ == "__main__":
    main()

"""Runs fixed simulator scenarios that reach each rule of the scheduler, and prints one line of results for each.

The digest covers every event and every token's time, so equal digests on two commits show equal behaviour.

    python benchmarks/scheduler_scenarios.py [--jobs N] [--seeds COUNT] [SCENARIO ...]
"""

import argparse
import hashlib
import itertools
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from random import Random

from stagewire.config import ComputeConfig, Config, EntryConfig, ModelConfig, StageConfig
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.run import SeededRun

MODEL = ModelConfig(stage_count=3, activation_bytes=64, kv_bytes_per_token=16, max_context_tokens=16384)
COMPUTE = ComputeConfig(delay_ms=5.0, prefill_delay_ms=1.0)
FAULT_SEEDS = [*range(60), *range(1000, 1040), *range(100_000, 100_020)]


def start_cluster(seed, pipeline_count, entry_count=3, **sections):
    return SimulatedCluster(seed, Config(model=MODEL, compute=COMPUTE, **sections)).start(pipeline_count, entry_count)


def submit_requests(cluster, count, prompt_count=40, max_tokens=300, interval_s=0.02, entries=None):
    """Sizes vary around the given means, and the first user sends about half of the requests."""
    random, clients = Random(cluster.world.random.random()), []
    for _ in range(count):
        prompt_ids = [random.randrange(200) for _ in range(1 + int(prompt_count * random.uniform(0.2, 1.8)))]
        sampling = SamplingParams(max_tokens=int(max_tokens * random.uniform(0.5, 1.5)), ignore_eos=True)
        user, entry = str(int(random.paretovariate(1))), entries and random.choice(entries)
        clients.append(cluster.submit_request(prompt_ids, sampling, user=user, entry=entry))
        cluster.world.run_for(interval_s)
    return clients


def end_outage(cluster, clients):
    """The refused `clients` do not retry, so the results show what was accepted during the outage."""
    for client in clients:
        if not client.is_accepted:
            client.disconnect()
            cluster.clients.remove(client)
    cluster.world.run_for(2)
    cluster.start_stage(1, 0)
    return cluster


def run_paused_stage(seed):
    cluster = start_cluster(seed, 3)
    submit_requests(cluster, 9)
    cluster.world.run_for(1)
    cluster.find_holder(0, 1).process.pause()
    submit_requests(cluster, 6, prompt_count=400)
    return cluster


def run_slow_link(seed):
    cluster = start_cluster(seed, 3)
    submit_requests(cluster, 9, max_tokens=600)
    cluster.network.add_conditions(LinkConditions(delay_s=0.08), cluster.find_holder(0, 1).process.host)
    submit_requests(cluster, 9, prompt_count=2000, interval_s=0.3)
    return cluster


def run_mass_loss(seed):
    cluster = start_cluster(seed, 4)
    submit_requests(cluster, 16, prompt_count=1500, max_tokens=600, interval_s=0.3)
    for pipeline, stage in itertools.product(range(2), range(3)):
        cluster.find_holder(pipeline, stage).process.kill(silent=True)
    return cluster


def run_outage(seed, entry_count=3, running_count=6):
    cluster = start_cluster(seed, 1)
    submit_requests(cluster, running_count, prompt_count=200)
    cluster.world.run_for(2)
    cluster.find_holder(0, 1).process.kill()
    cluster.world.run_for(1)
    return end_outage(cluster, submit_requests(cluster, 30, 1500, 30, 0.1, cluster.entries[:entry_count]))


def run_outage_on_one_entry(seed):
    return run_outage(seed, 1, 0)


def run_outage_with_long_prompts(seed):
    cluster = start_cluster(seed, 1, entry_count=5)
    cluster.find_holder(0, 1).process.kill()
    cluster.world.run_for(1)
    sampling = SamplingParams(max_tokens=10, ignore_eos=True)
    prompts = ((entry, [index] * 9000) for index, entry in enumerate(cluster.entries))
    clients = [cluster.submit_request(prompt_ids, sampling, entry=entry) for entry, prompt_ids in prompts]
    cluster.world.run_for(1)
    return end_outage(cluster, clients)


def run_prompt_overload(seed):
    cluster = start_cluster(seed, 2)
    submit_requests(cluster, 40, prompt_count=3000, max_tokens=20, interval_s=0.1)
    return cluster


def run_stream_overload(seed):
    cluster = start_cluster(seed, 2, entry=EntryConfig(max_streams_per_pipeline=10))
    submit_requests(cluster, 40, max_tokens=150)
    return cluster


def run_kv_overload(seed):
    cluster = start_cluster(seed, 3, stage=StageConfig(kv_budget_mib=1.0))
    submit_requests(cluster, 24, prompt_count=1200, max_tokens=200, interval_s=0.2)
    cluster.find_holder(0, 1).process.kill()
    return cluster


def run_cached_prefixes(seed):
    cluster = start_cluster(seed, 2)
    for turn in range(4):
        for user in range(6):
            prompt_ids = [(user + index) % 200 for index in range(5000 + 300 * turn)]
            cluster.submit_request(prompt_ids, SamplingParams(max_tokens=10, ignore_eos=True), user=str(user))
        cluster.world.run_for(12)
    return cluster


def run_detached_requests(seed):
    cluster = start_cluster(seed, 2)
    detached = submit_requests(cluster, 20, max_tokens=500)
    cluster.world.run_for(0.5)
    for client in detached:
        client.disconnect()
    submit_requests(cluster, 10, interval_s=1.0)
    for client in detached:
        client.connect()
    return cluster


def run_entry_loss(seed):
    cluster = start_cluster(seed, 2)
    submit_requests(cluster, 18)
    cluster.world.run_for(1)
    cluster.entries[0].process.kill()
    return cluster


SCENARIOS = {name.removeprefix("run_"): value for name, value in list(globals().items()) if name.startswith("run_")}


def measure_scenario(name, seed):
    if name == "seeded_faults":
        run = SeededRun(seed)
        cluster, violations = run.cluster, run.execute().violations
    else:
        with SCENARIOS[name](seed) as cluster:
            cluster.world.run_until(lambda: all(client.is_finished for client in cluster.clients), 600, 0.5)
            violations = cluster.find_stream_violations() + cluster.find_actor_failures()
    streams = [client.stream for client in cluster.clients if client.stream.token_times]
    events = [{**event, "traceback": None} for event in cluster.world.events]
    digest = hashlib.sha256(repr((events, [stream.token_times for stream in streams])).encode()).hexdigest()[:12]
    first_token_s = max((stream.token_times[0] - stream.accepted_at for stream in streams), default=0)
    gaps = (later - earlier for stream in streams for earlier, later in itertools.pairwise(stream.token_times))
    reasons = Counter(event["reason"] for event in cluster.world.get_events("attempt_started"))
    return (
        f"{name} {seed} {digest} violations={len(violations)} served={len(streams)} "
        f"refusals={len(cluster.world.get_events('client_refused', code='overloaded'))} "
        f"max_first_token_s={first_token_s:.2f} max_gap_s={max(gaps, default=0):.2f} "
        f"end_s={max((stream.token_times[-1] for stream in streams), default=0):.1f} "
        + " ".join(f"{reason}={count}" for reason, count in sorted(reasons.items()))
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=[*SCENARIOS, "seeded_faults"])
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--seeds", type=int, default=3, help="For each scenario other than seeded_faults.")
    options = parser.parse_args()
    runs = [
        (name, seed)
        for name in options.scenarios
        for seed in (FAULT_SEEDS if name == "seeded_faults" else range(options.seeds))
    ]
    with ProcessPoolExecutor(options.jobs) as executor:
        for line in executor.map(measure_scenario, *zip(*runs, strict=True)):
            print(line, flush=True)


if __name__ == "__main__":
    main()

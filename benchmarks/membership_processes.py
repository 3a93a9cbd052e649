"""Membership and registry on real processes over loopback: cold start, CPU at rest, and a crash of 10% of the nodes.

python -m benchmarks.membership_processes --nodes 496
"""

import argparse
import asyncio
import contextlib
import gc
import json
import multiprocessing
import random
import socket
import time

import psutil

from stagewire.membership import Membership
from stagewire.registry import Registry
from stagewire.transport.environment import open_environment, run_event_loop
from stagewire.transport.keys import generate_cluster_key, load_cluster_keys

SEED_COUNT = 8
FINAL_EPOCH = 2
REST_DURATION_S = 20
TIMEOUT_S = 60


async def run_node(index, address, seeds, keys, committed_counts):
    """Keep `committed_counts[index]` at the number of live members whose last record this node has."""

    def is_committed(record):
        return bool(record and record.is_live and record.claims and record.claims[0].epoch == FINAL_EPOCH)

    def count_change(old, new):
        committed_counts[index] += is_committed(new) - is_committed(old)

    async with open_environment(address, keys=keys) as environment:
        membership = Membership(environment, role="stage", seeds=seeds, tags={"fingerprint": "0123456789abcdef"})
        registry = Registry(membership)
        membership.subscribe(count_change)
        membership.start()
        committed_counts[index] = 0
        while not membership.is_synced or len(membership.get_members()) == 1:
            await asyncio.sleep(0.1)
        name = f"pipeline/{index // 8}/stage/{index % 8}"
        registry.claim_name(name, "stage")
        for epoch in range(1, FINAL_EPOCH + 1):
            await asyncio.sleep(environment.random.random())
            registry.record_commit(name, epoch)
        await asyncio.sleep(4 * TIMEOUT_S)


def find_free_addresses(count):
    """Use one port on distinct loopback addresses, where no outgoing connection can take it in the meantime."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        return [f"127.77.{index // 250}.{index % 250 + 1}:{server.getsockname()[1]}" for index in range(count)]


def wait_until(predicate):
    start_time = time.monotonic()
    while not predicate():
        if time.monotonic() - start_time > TIMEOUT_S:
            raise TimeoutError(f"the cluster did not converge within {TIMEOUT_S} s")
        time.sleep(0.02)
    return time.monotonic() - start_time


def sum_cpu_s(processes):
    return sum(sum(psutil.Process(process.pid).cpu_times()[:2]) for process in processes)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=496)
    node_count = parser.parse_args().nodes
    context = multiprocessing.get_context("fork")
    keys = load_cluster_keys({"STAGEWIRE_CLUSTER_KEY": generate_cluster_key()})
    addresses = find_free_addresses(node_count)
    counts = context.RawArray("i", [-1] * node_count)

    def run_process(index):
        run_event_loop(run_node(index, addresses[index], addresses[-SEED_COUNT:], keys, counts))

    processes = [context.Process(target=run_process, args=(index,)) for index in range(node_count)]
    gc.freeze()
    with contextlib.ExitStack() as stack:
        for process in processes:
            process.start()
            stack.callback(process.kill)
        wait_until(lambda: min(counts) >= 0)
        start_cpu_s = sum_cpu_s(processes)
        result = {"nodes": node_count, "cold_start_s": wait_until(lambda: min(counts) == node_count)}
        result["cold_start_cpu_s"] = sum_cpu_s(processes) - start_cpu_s
        time.sleep(5)
        start_cpu_s = sum_cpu_s(processes)
        time.sleep(REST_DURATION_S)
        result["rest_cpu_percent_per_node"] = 100 * (sum_cpu_s(processes) - start_cpu_s) / REST_DURATION_S / node_count
        crashed_indexes = set(random.sample(range(node_count), max(1, node_count // 10)))
        for index in crashed_indexes:
            processes[index].kill()
        survivor_indexes = set(range(node_count)) - crashed_indexes
        result["mass_crash_s"] = wait_until(lambda: all(counts[i] == len(survivor_indexes) for i in survivor_indexes))
    print(json.dumps({name: round(value, 3) for name, value in result.items()}))


if __name__ == "__main__":
    main()

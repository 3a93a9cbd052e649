"""Measures an entry node's CPU time and messages in a large simulated cluster under the `chat` workload.

    python -m benchmarks.scheduler_scale --pipelines 500 --entries 64   # about 10 minutes and 6 GB
    python -m benchmarks.scheduler_scale --pipelines 60 --entries 8 --loaded-entries 1 --profile

A pipeline has one stage with the default token rate, and a static view replaces gossip. The CPU time omits sockets,
encryption, HTTP and garbage collection. The last line of the output is JSON.
"""

import argparse
import asyncio
import cProfile
import functools
import gc
import json
import os
import pstats
import random
import sqlite3
import statistics
import time
from collections import Counter
from heapq import heappop
from types import SimpleNamespace

import msgspec

from stagewire.api.authentication import Authenticator
from stagewire.api.cluster_view.reporter import ClusterReporter
from stagewire.api.latency import LatencyMetrics
from stagewire.config import Config, ModelConfig
from stagewire.membership.anti_entropy import AntiEntropy
from stagewire.membership.broadcast import BroadcastQueue
from stagewire.membership.membership import Membership
from stagewire.testing.simulation.connection import SimulatedConnection
from stagewire.testing.traces import sample_trace
from stagewire.testing.workloads import DECODE_PROMPT_TOKENS, MAX_OUTPUT_TOKENS, STREAMS_PER_PIPELINE
from tests.support.simulated_load import (
    REFILL_INTERVAL_S,
    count_attempts,
    count_refusals,
    create_cluster,
    submit_prompt,
)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--pipelines", type=int, default=60)
    parser.add_argument("--entries", type=int, default=8)
    parser.add_argument("--loaded-entries", type=int, help="the entry nodes that get requests. Default: all")
    parser.add_argument("--streams", type=int, help=f"default: {STREAMS_PER_PIPELINE} for each pipeline")
    parser.add_argument("--warmup", type=float, default=2.5)
    parser.add_argument("--duration", type=float, default=2)
    parser.add_argument("--profile", action="store_true", help="print a profile of the first entry node")
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def use_static_membership(cluster):
    """The simulation of gossip needs time and memory in the square of the nodes. No failure is detected without it."""

    def start_membership(membership):
        membership._channel.keep_open(10**6)
        membership.environment.network.set_datagram_handler(membership._handle_datagram)
        membership._anti_entropy.has_synced = True
        membership.environment.clock.call_later(0.1, membership._synced_event.set)

    def publish_record(machine, record):
        """Stage nodes learn only of entry nodes, and look up each other."""
        if record is not None and record.node_id == machine.node_id:
            records[record.node_id] = record
            for other in cluster.machines if machine in entries else entries:
                if other is not machine:
                    store_record = other.node.membership._table.store_record
                    world.scheduler.schedule(world.now + 0.01, other.process.loop, store_record, (record,))

    def register_machine(machine):
        membership = machine.node.membership
        if membership.local_record.role == "entry":
            entries.append(machine)
        membership.subscribe(lambda old, new: publish_record(machine, new))
        membership._table.get_live_peer = lambda node_id: None if node_id == machine.node_id else records.get(node_id)
        world.call_later(0, lambda: publish_record(machine, membership.local_record))

    records, entries, world = {}, [], cluster.world
    Membership.start = start_membership
    Membership.get_member = lambda membership, node_id: membership._table.records.get(node_id) or records.get(node_id)
    BroadcastQueue.add_update = AntiEntropy.compare_digest = AntiEntropy.start_sync = lambda *arguments: None
    cluster.start_callbacks.append(register_machine)
    type(cluster).entries = property(lambda _: entries)  # The original scans every machine for each connection.


class UncopiedConnection(sqlite3.Connection):
    """The simulated disk copies the whole database at each commit, for a power loss. A real one does not."""

    def serialize(self):
        return b""


def start_reports(entry):
    """Start the periodic reports of `serve_api`, which the simulator omits."""
    node = entry.node
    names = "service", "dispatcher", "membership", "models", "check_health", "config", "exchange", "get_statistics"
    fields = {name: getattr(node, name) for name in (*names, "size_setting")}
    context = SimpleNamespace(**fields, authenticator=Authenticator(()), config_path=None)
    entry.process.run(node.dispatcher.share_usage, node.exchange)
    return entry.process.run(ClusterReporter, context, LatencyMetrics())


def start_chat_load(cluster, entries, stream_count, ramp_s, seed):
    """A client's first request is the remainder of a stream, so that the steady state begins early."""
    world, generator, started_at, clients = cluster.world, random.Random(seed), cluster.world.now, {}
    lengths = [
        (max(row.prompt_tokens, 1), min(max(row.output_tokens, 1), MAX_OUTPUT_TOKENS)) for row in sample_trace(seed)
    ]
    first_lengths = generator.choices(lengths, [output_count for _, output_count in lengths], k=stream_count)

    def refill_clients():
        for index in range(min(stream_count, 1 + int(stream_count * (world.now - started_at) / ramp_s))):
            if index not in clients or clients[index].is_finished:
                first = DECODE_PROMPT_TOKENS, generator.randint(1, first_lengths[index][1])
                counts = generator.choice(lengths) if index in clients else first
                clients[index] = submit_prompt(cluster, *counts, user=str(index), entry=entries[index % len(entries)])
        world.call_later(REFILL_INTERVAL_S, refill_clients)

    refill_clients()


def run_timed(scheduler, duration_s, cpu_times, profiles):
    """Run the simulation, and add the time of each callback to the item of `cpu_times` for its event loop, if any."""
    end_time, ready, timers = scheduler.now + duration_s, scheduler.ready, scheduler._timers
    while ready or timers[0][0] <= end_time:
        if ready:
            handle = ready.popleft()
        else:
            event_time, _, handle = heappop(timers)
            scheduler.now = max(scheduler.now, event_time)
        if handle.callback is None:
            continue
        asyncio._set_running_loop(loop := handle.loop)
        if loop in profiles:
            profiles[loop].runcall(handle.callback, *handle.arguments)
        elif loop in cpu_times:
            started_s = time.thread_time()
            handle.callback(*handle.arguments)
            cpu_times[loop] += time.thread_time() - started_s
        else:
            handle.callback(*handle.arguments)
    asyncio._set_running_loop(None)


def count_messages(counts, addresses):
    """Count the actor messages to `addresses` by their tag."""
    send_frame = SimulatedConnection.send_frame

    def count_frame(connection, header, payload=None):
        if connection.service == "actor" and connection.peer_address in addresses and header[0] < len(header):
            tag = header[header[0] + (3 if header[header[0]] == 0xDC else 1) :][:32]
            counts[bytes(tag[1 : 1 + (tag[0] & 31)]).decode(errors="replace") if tag else ""] += 1
        send_frame(connection, header, payload)

    SimulatedConnection.send_frame = count_frame


def main():
    options = parse_options()
    gc.disable()  # A collection would scan the objects of all simulated processes.
    sqlite3.connect = functools.partial(sqlite3.connect, factory=UncopiedConnection)
    cluster = create_cluster(options.seed, Config(model=ModelConfig(stage_count=1)))
    cluster.network._MAX_CACHED_LINKS, world = 5_000_000, cluster.world
    use_static_membership(cluster)
    entries = [cluster.start_entry() for _ in range(options.entries)]
    stages = [cluster.start_stage(0, pipeline) for pipeline in range(options.pipelines)]

    def is_ready():
        return all(entry.node.get_statistics()["pipelines_ready"] == options.pipelines for entry in entries)

    assert world.run_until(is_ready, 30, 0.25)
    reporters, loaded = [start_reports(entry) for entry in entries], entries[: options.loaded_entries]
    world.run_for(1)
    stream_count = options.streams or STREAMS_PER_PIPELINE * options.pipelines
    start_chat_load(cluster, loaded, stream_count, options.warmup / 2, options.seed)
    world.run_for(options.warmup)
    cpu_times, messages, started_at = {entry.process.loop: 0.0 for entry in loaded}, Counter(), world.now
    profiles = {entries[0].process.loop: cProfile.Profile()} if options.profile else {}
    count_messages(messages, {entry.node.membership.local_record.address for entry in loaded})
    run_timed(world.scheduler, options.duration, cpu_times, profiles)
    for profile in profiles.values():
        pstats.Stats(profile).sort_stats("cumulative").print_stats(70)
    view_started_s = time.perf_counter()
    entries[0].process.run(lambda: msgspec.json.encode(reporters[0].describe_cluster()))
    view_s, streams = time.perf_counter() - view_started_s, [client.stream for client in cluster.clients]
    waits = sorted(
        item.token_times[0] - item.sent_at for item in streams if item.token_times and item.sent_at > started_at
    )
    loads = sorted(stage.node.get_statistics()["num_requests_running"] for stage in stages)
    used_counts = [len({item.view for item in entry.node.dispatcher.attempts.values()}) for entry in loaded]
    rates = {tag: round(count / options.duration / len(loaded)) for tag, count in messages.most_common(6)}
    result = {
        "tokens_per_s": round(sum(at > started_at for item in streams for at in item.token_times) / options.duration),
        "first_token_s_p50_p99": [round(waits[int(share * len(waits))], 3) for share in (0.5, 0.99)],
        "pipeline_streams_min_p10_p90_max": [loads[int(share * (len(loads) - 1))] for share in (0, 0.1, 0.9, 1)],
        "used_pipelines_per_entry": round(statistics.mean(used_counts), 1),
        "received_messages_per_s": {"all": round(messages.total() / options.duration / len(loaded)), **rates},
        "attempts": count_attempts(cluster),
        "refusals": count_refusals(cluster),
        "actor_failures": cluster.find_actor_failures()[:2],
        "cluster_view_ms": round(1000 * view_s, 1),
        "entry_cpu_percent": round(100 * statistics.mean(cpu_times.values()) / options.duration, 1),
    }
    print(json.dumps(result), flush=True)
    os._exit(0)  # Freeing the simulated processes takes as long as the run.


if __name__ == "__main__":
    main()

"""Measures one entry service among three processes, with real sockets and disks, and without HTTP or pipelines.

python benchmarks/request_log.py accept|accept-idempotent|tokens|retained [--request-count 100000]

The case `simulated` instead measures the idle CPU time and a request's messages on `--entry-count` simulated nodes.
"""

import argparse
import asyncio
import gc
import json
import multiprocessing
import os
import random
import secrets
import statistics
import tempfile
import time
from contextlib import ExitStack, asynccontextmanager, contextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec
import psutil

from stagewire.actor import ActorSystem
from stagewire.actor.messages import CONTROL_LANE
from stagewire.config import Config, EntryConfig
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.errors import RequestNotFoundError
from stagewire.entry.records import Outcome, RequestRecord, encode_record
from stagewire.entry.request_log.disk import DATABASE_NAME, open_disk
from stagewire.entry.request_log.ids import SHARD_COUNT, format_request_id, get_shard
from stagewire.entry.request_log.interface import Content
from stagewire.entry.request_log.registers import Register, Value
from stagewire.entry.request_log.views import TimedView, create_first_view
from stagewire.entry.requests.request_state import StreamCursor
from stagewire.entry.scheduler import ServedModel
from stagewire.entry.service import EntryService
from stagewire.membership import Membership
from stagewire.model.backends import create_backend
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.transport.environment import open_environment, run_event_loop
from stagewire.transport.keys import generate_cluster_key

CONFIG = Config(entry=EntryConfig(retention_s=86400))
FINGERPRINT = create_backend(CONFIG.model).fingerprint
PROMPT_IDS = random.Random(0).choices(range(32000), k=1000)
OUTPUT_IDS = list(range(1, 129))
STREAM_COUNT = 900
TOKENS_PER_S = 30_000


class ManualStream:
    """The benchmark calls the listener itself."""

    status = "running"
    is_stopped = False
    pipeline = 0
    uncached_count = 0

    def get_checkpoint(self):
        return Checkpoint(0, 1, 0.0, 0)

    def stop(self, *, is_finished=True):
        self.is_stopped = True


class ManualDispatcher:
    stall_timeout_s = CONFIG.entry.stall_timeout_s

    def __init__(self):
        self.listeners = {}

    def start_stream(self, spec, token_ids, checkpoint, stall_timer, listener):
        self.listeners[spec.request_id] = listener
        return ManualStream()

    async def reserve_capacity(self, record, entry_count):
        pass

    def check_admission(self, record, entry_count):
        pass

    def has_usable_pipeline(self):
        return True

    has_ready_pipeline = has_usable_pipeline


@asynccontextmanager
async def open_service(data_directory, seeds=()):
    async with open_environment("127.0.0.1:0") as environment:
        membership = Membership(environment, role="entry", seeds=seeds)
        system, backend, disk = ActorSystem(membership), create_backend(CONFIG.model), open_disk(data_directory)
        service = EntryService(system, ManualDispatcher(), [ServedModel.load(CONFIG, backend)], disk, CONFIG)
        membership.start()
        await service.start()
        gc.freeze()
        try:
            yield service
        finally:
            system.stop()
            await membership.leave()
            await disk.close()


def get_address(service):
    return service.log.context.environment.network.address


def run_peer(data_directory, seed, addresses):
    async def serve_forever():
        async with open_service(data_directory, [seed]) as service:
            addresses.put(get_address(service))
            await asyncio.Event().wait()

    run_event_loop(serve_forever())


@contextmanager
def start_peers(directory, seed):
    context = multiprocessing.get_context("spawn")
    addresses = context.Queue()
    processes = [context.Process(target=run_peer, args=(directory / name, seed, addresses)) for name in "bc"]
    for process in processes:
        process.start()
    try:
        yield addresses
    finally:
        for process in processes:
            process.kill()
            process.join()


async def wait_until(predicate):
    while not predicate():
        await asyncio.sleep(0.005)


def summarize_durations(durations_s):
    quantiles = statistics.quantiles(durations_s, n=100, method="inclusive")
    return f"p50 {quantiles[49] * 1e3:.2f} ms, p99 {quantiles[98] * 1e3:.2f} ms, max {max(durations_s) * 1e3:.1f} ms"


@asynccontextmanager
async def measure_loop_lag(results):
    lags_s = []

    async def sample_lag():
        while True:
            started_at = time.perf_counter()
            await asyncio.sleep(0.005)
            lags_s.append(time.perf_counter() - started_at - 0.005)

    task = asyncio.create_task(sample_lag())
    yield
    task.cancel()
    results["loop_lag"] = summarize_durations(lags_s)


def create_record(prompt_ids=PROMPT_IDS):
    request_id = f"chatcmpl-{secrets.token_hex(16)}"
    return RequestRecord(request_id, "principal", "user", time.time(), FINGERPRINT, prompt_ids, SamplingParams(512))


def get_peer_cpu_s():
    return sum(sum(process.cpu_times()[:2]) for process in psutil.Process().children())


async def measure_acceptance(service, is_idempotent, arguments, duration_s=5.0):
    """Each request is accepted, receives one token and completes, which makes two replicated writes."""
    prompt_ids = random.Random(0).choices(range(32000), k=arguments.prompt_tokens)
    await asyncio.sleep(1)
    peer_cpu_started_at = get_peer_cpu_s()
    listeners, durations_s = service.actor.driver_table.dispatcher.listeners, []
    deadline, cpu_started_at = time.perf_counter() + duration_s, time.process_time()

    async def run_client():
        while (started_at := time.perf_counter()) < deadline:
            state = await service.submit_request(create_record(prompt_ids), is_idempotent=is_idempotent)
            durations_s.append(time.perf_counter() - started_at)
            assert len(state.recorded_on) >= 2
            listener = listeners.pop(state.record.request_id)
            listener.handle_token(1, b"")
            await asyncio.sleep(arguments.pause_ms / 2000)
            listener.handle_finish("stop")
            await asyncio.sleep(arguments.pause_ms / 2000)

    await asyncio.gather(*(run_client() for _ in range(arguments.client_count)))
    return {
        "accepted_per_s": round(len(durations_s) / duration_s),
        "cpu_us_per_request": round((time.process_time() - cpu_started_at) / len(durations_s) * 1e6),
        "peer_cpu_us_per_request": round((get_peer_cpu_s() - peer_cpu_started_at) / 2 / len(durations_s) * 1e6),
        "acceptance": summarize_durations(durations_s),
    }


async def measure_tokens(service, round_count=300):
    for _ in range(STREAM_COUNT):
        state = await service.submit_request(create_record(), is_idempotent=False)
        state.subscribe(StreamCursor(state, None).read_tokens)
    listeners = list(service.actor.driver_table.dispatcher.listeners.values())
    started_at, cpu_started_at, token_count = time.perf_counter(), time.process_time(), STREAM_COUNT * round_count
    for index in range(token_count):
        listeners[index % STREAM_COUNT].handle_token(OUTPUT_IDS[index % len(OUTPUT_IDS)], b"")
        if index % 150 == 0:
            await asyncio.sleep(started_at + index / TOKENS_PER_S - time.perf_counter())
    assert len(state.texts) == round_count
    return {
        "tokens_per_s": round(token_count / (time.perf_counter() - started_at)),
        "cpu_us_per_token": round((time.process_time() - cpu_started_at) / token_count * 1e6, 2),
    }


def create_decided_rows(request_count):
    """Return the rows of each shard. They expire within the next 5 to 65 minutes."""
    record = encode_record(msgspec.structs.replace(create_record(), prompt_ids=[]))
    body = msgspec.msgpack.encode(Content(record, Outcome("completed", "stop"), OUTPUT_IDS))
    rows = [[] for _ in range(SHARD_COUNT)]
    for index in range(request_count):
        key, value = f"chatcmpl-{index:032x}", Value(index, body, 300_000 + 3_600_000 * index // request_count)
        rows[get_shard(key)].append(Register(key, value, is_decided=True))
    return rows


async def store_rows(log, group_id, registers):
    view = log.context.views.views[group_id]
    await log.context.rows.run_transaction([group_id], lambda each: each.store_rows(view, registers))


async def fill_log(log, request_count):
    """Make `log` the only member of a group in each shard. Return a sample of the request ids."""
    sample_ids, members = [], (log.stores.local_peer.create_member(),)
    for shard, registers in enumerate(create_decided_rows(request_count)):
        view = create_first_view(shard, 0, members, CONFIG.entry.retention_s)
        log.context.views.learn_views([TimedView(view, 0.0)])
        await store_rows(log, view.group_id, registers)
        sample_ids += [format_request_id(register.key, view.group_id) for register in registers[-16:]]
    return sample_ids


def is_repaired(log):
    return all(len(view.members) == 3 for view in log.context.views.active_views.values())


async def measure_lookups(operation, request_ids, expected_token_ids):
    durations_s = []
    for request_id in request_ids:
        started_at, token_ids = time.perf_counter(), None
        with suppress(RequestNotFoundError):
            token_ids = (await operation(request_id, "principal")).token_ids
        durations_s.append(time.perf_counter() - started_at)
        assert token_ids == expected_token_ids
    return summarize_durations(durations_s)


async def measure_retained_log(directory, request_count):
    """Fill one store, let it repair two empty ones, restart it, and look requests up."""
    results = {}
    with ExitStack() as peers:
        async with open_service(directory / "a") as service:
            sample_ids = await fill_log(service.log, request_count)
            results["bytes_per_request"] = (directory / "a" / DATABASE_NAME).stat().st_size // request_count
            addresses, started_at = peers.enter_context(start_peers(directory, get_address(service))), time.time()
            async with measure_loop_lag(results):
                await wait_until(lambda: is_repaired(service.log))
            results["repair_s"] = round(time.time() - started_at, 1)
        started_at = time.time()
        async with open_service(directory / "a", [addresses.get()]) as service:
            results["restart_ms"] = round((time.time() - started_at) * 1e3)
            await wait_until(lambda: service.check_health() is None)
            results["healthy_ms"] = round((time.time() - started_at) * 1e3)
            cpu_started_at = time.process_time()
            await asyncio.sleep(10)
            results["idle_cpu_percent"] = round(10 * (time.process_time() - cpu_started_at), 2)
            results["status"] = await measure_lookups(service.find_request, sample_ids, OUTPUT_IDS)
            results["resume"] = await measure_lookups(service.resume_request, sample_ids, OUTPUT_IDS)
            locations = [await service.log.locate_request(f"{each}-", is_idempotent=False) for each in sample_ids]
            unknown_ids = [location.request_id for location in locations]
            results["not_found"] = await measure_lookups(service.find_request, unknown_ids, None)
            return results | {"rss_mib": psutil.Process().memory_info().rss >> 20}


def count_log_messages(cluster, operation, operation_count=100):
    """Return the calls and replies between request logs for each `operation`, without the periodic ones."""
    recipients = []

    def send_call(system, node_id, lane, header, payload):
        if lane == CONTROL_LANE and b"log_operations" in header:
            recipients.append(node_id)
        system.send_frame(node_id, lane, header, payload)

    for entry in cluster.entries:
        entry.node.system.calls._send_frame = partial(send_call, entry.node.system)
    for index in range(operation_count):
        entry = cluster.entries[index % len(cluster.entries)]
        entry.process.run_until_complete(operation(entry.node.service.log))
        cluster.world.run_for(0.05)
    return 2 * len(recipients) / operation_count


def measure_simulated_cluster(entry_count, request_count, idle_duration_s=60.0):
    with SimulatedCluster().start(entry_count=entry_count) as cluster:
        entries = {entry.node.service.store_id: entry for entry in cluster.entries}
        cluster.wait_until(
            lambda: all(each.node.get_statistics()["stores_writable"] == entry_count for each in entries.values())
        )
        first = cluster.entries[0]
        for registers in create_decided_rows(request_count):
            log = first.node.service.log
            location = first.process.run_until_complete(log.locate_request(registers[0].key, is_idempotent=True))
            cluster.world.run_for(0.1)
            for member in log.context.views.views[location.group_id].members:
                entry = entries[member.store_id]
                entry.process.run_until_complete(store_rows(entry.node.service.log, location.group_id, registers))
        cluster.world.run_for(15)
        started_at = time.process_time()
        cluster.world.run_for(idle_duration_s)
        results = {
            "idle_cpu_percent": round(100 * (time.process_time() - started_at) / idle_duration_s / entry_count, 2)
        }

        async def complete_request(log, is_idempotent):
            location = await log.locate_request(secrets.token_hex(16), is_idempotent=is_idempotent)
            request = await log.create_request(location, encode_record(create_record()))
            await log.decide_request(request, Content(request.content.record, Outcome("completed", "stop")), 3600)

        return results | {
            "messages_without_key": count_log_messages(cluster, partial(complete_request, is_idempotent=False)),
            "messages_with_key": count_log_messages(cluster, partial(complete_request, is_idempotent=True)),
            "messages_of_a_read": count_log_messages(cluster, lambda log: log.read_request(secrets.token_hex(16))),
        }


async def run_case(case, directory, arguments):
    if case == "retained":
        return await measure_retained_log(directory, arguments.request_count)
    results = {}
    async with open_service(directory / "a") as service:
        with start_peers(directory, get_address(service)):
            await wait_until(lambda: service.get_statistics()["stores_writable"] == 3)
            async with measure_loop_lag(results):
                is_idempotent = case == "accept-idempotent"
                results |= await (
                    measure_tokens(service)
                    if case == "tokens"
                    else measure_acceptance(service, is_idempotent, arguments)
                )
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["accept", "accept-idempotent", "tokens", "retained", "simulated"])
    parser.add_argument("--request-count", type=int, default=100_000, help="for `retained` and `simulated`")
    parser.add_argument("--entry-count", type=int, default=64, help="for `simulated`")
    parser.add_argument("--client-count", type=int, default=64, help="for `accept` and `accept-idempotent`")
    parser.add_argument("--pause-ms", type=float, default=0, help="of a client, so that no operations are batched")
    parser.add_argument("--prompt-tokens", type=int, default=len(PROMPT_IDS))
    arguments = parser.parse_args()
    if arguments.case == "simulated":
        print(json.dumps(measure_simulated_cluster(arguments.entry_count, arguments.request_count)))
        return
    os.environ["STAGEWIRE_CLUSTER_KEY"] = generate_cluster_key()
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(run_event_loop(run_case(arguments.case, Path(directory), arguments))))


if __name__ == "__main__":
    main()

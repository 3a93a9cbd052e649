"""Measures one entry service among three processes, with real sockets and disks, and without HTTP or pipelines.

python benchmarks/request_log.py accept|accept-idempotent|tokens|retained [--request-count 1000000]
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
from pathlib import Path

import psutil

from stagewire.actor import ActorSystem
from stagewire.config import Config, EntryConfig
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.errors import RequestNotFoundError
from stagewire.entry.records import Outcome, RequestRecord
from stagewire.entry.request_log.copies import RequestCopy, encode_record
from stagewire.entry.request_log.disk import DATABASE_NAME, open_disk
from stagewire.entry.requests.request_state import StreamCursor
from stagewire.entry.scheduler import ServedModel
from stagewire.entry.service import EntryService
from stagewire.membership import Membership
from stagewire.model.backends import create_backend
from stagewire.model.interface import SamplingParams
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
    return service.actor.system.environment.network.address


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


def create_record():
    request_id = f"chatcmpl-{secrets.token_hex(16)}"
    return RequestRecord(request_id, "principal", "user", time.time(), FINGERPRINT, PROMPT_IDS, SamplingParams(512))


async def measure_acceptance(service, is_idempotent, duration_s=5.0, client_count=64):
    """Each request is accepted, receives one token and completes, which makes two replicated writes."""
    listeners, durations_s = service.actor.driver_table.dispatcher.listeners, []
    deadline, cpu_started_at = time.perf_counter() + duration_s, time.process_time()

    async def run_client():
        while (started_at := time.perf_counter()) < deadline:
            state = await service.submit_request(create_record(), is_idempotent=is_idempotent)
            durations_s.append(time.perf_counter() - started_at)
            assert len(state.recorded_on) >= 2
            listener = listeners.pop(state.record.request_id)
            listener.handle_token(1, b"")
            listener.handle_finish("stop")

    await asyncio.gather(*(run_client() for _ in range(client_count)))
    return {
        "accepted_per_s": round(len(durations_s) / duration_s),
        "cpu_us_per_request": round((time.process_time() - cpu_started_at) / len(durations_s) * 1e6),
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


async def fill_log(log, request_count, batch_size=1000):
    """Return a sample of the request ids."""
    sample_ids, outcome = [], Outcome("completed", "stop", finished_at=time.time())
    for _ in range(request_count // batch_size):
        records = [create_record() for _ in range(batch_size)]
        await log.write_copies(
            [
                RequestCopy(record.request_id, encode_record(record), (log.store_id,), (), OUTPUT_IDS, outcome)
                for record in records
            ]
        )
        sample_ids += [record.request_id for record in records[: max(1, batch_size**2 // request_count)]]
    return sample_ids


def is_repaired(actor):
    holder_sets, peers = actor.log.holder_sets, actor.stores.peers.values()
    return all(len(holders) == 3 for holders in holder_sets) and all(
        peer.acknowledged_change_number >= max(holder_sets.values()) for peer in peers
    )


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
            sample_ids = await fill_log(service.actor.log, request_count)
            results["bytes_per_request"] = (directory / "a" / DATABASE_NAME).stat().st_size // request_count
            addresses, started_at = peers.enter_context(start_peers(directory, get_address(service))), time.time()
            async with measure_loop_lag(results):
                await wait_until(lambda: is_repaired(service.actor))
            results["repair_s"] = round(time.time() - started_at, 1)
        started_at = time.time()
        async with open_service(directory / "a", [addresses.get()]) as service:
            results["restart_ms"] = round((time.time() - started_at) * 1e3)
            await wait_until(lambda: service.check_health() is None and not service.actor.stores.list_unsynced_stores())
            results["healthy_ms"] = round((time.time() - started_at) * 1e3)
            results["status"] = await measure_lookups(service.find_request, sample_ids, OUTPUT_IDS)
            results["resume"] = await measure_lookups(service.resume_request, sample_ids, OUTPUT_IDS)
            unknown_ids = [create_record().request_id for _ in sample_ids]
            results["not_found"] = await measure_lookups(service.find_request, unknown_ids, None)
            return results | {"rss_mib": psutil.Process().memory_info().rss >> 20}


async def run_case(case, directory, request_count):
    if case == "retained":
        return await measure_retained_log(directory, request_count)
    results = {}
    async with open_service(directory / "a") as service:
        with start_peers(directory, get_address(service)):
            await wait_until(lambda: service.get_statistics()["stores_writable"] == 3)
            async with measure_loop_lag(results):
                is_idempotent = case == "accept-idempotent"
                results |= await (
                    measure_tokens(service) if case == "tokens" else measure_acceptance(service, is_idempotent)
                )
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["accept", "accept-idempotent", "tokens", "retained"])
    parser.add_argument("--request-count", type=int, default=1_000_000, help="for `retained`; each needs 13 KB of disk")
    arguments = parser.parse_args()
    os.environ["STAGEWIRE_CLUSTER_KEY"] = generate_cluster_key()
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(run_event_loop(run_case(arguments.case, Path(directory), arguments.request_count))))


if __name__ == "__main__":
    main()

"""Measures the request log's repair after one of three entry nodes is replaced by an empty one at its address.

    python benchmarks/request_log_repair.py processes --busy
    python benchmarks/request_log_repair.py simulated --round-trip-ms 400 --link-mbit 64 --prompt-kib 256

`repair_s` lasts from the new store's first answer until every group has three members again. `max_read_s` is the
longest read meanwhile, of one for each group every 0.25 s, and so shows for how long a view was sealed.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import random
import tempfile
import time
from contextlib import asynccontextmanager
from pathlib import Path

from stagewire.actor import ActorSystem
from stagewire.entry.records import Outcome
from stagewire.entry.request_log.disk import open_disk
from stagewire.entry.request_log.interface import Content
from stagewire.entry.request_log.request_log import RequestLog
from stagewire.membership import Membership
from stagewire.testing.simulation.disk import SimulatedDisk
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.world import World
from stagewire.transport.environment import open_environment, run_event_loop
from stagewire.transport.keys import generate_cluster_key

RETENTION_S = 3600.0
READ_INTERVAL_S = 0.25
BUSY_SLICE_S = 0.002


async def start_log(environment, disk, seeds):
    membership = Membership(environment, role="entry", seeds=seeds)
    log = RequestLog(ActorSystem(membership), disk, RETENTION_S)
    membership.start()
    await log.start()
    return log


async def wait_until(predicate):
    while not predicate():
        await asyncio.sleep(0.01)


async def fill_log(log, arguments):
    """Return one ended request of each group."""

    async def create_request(index):
        is_running = index < arguments.running_count
        record = random.Random(index).randbytes(1024 * arguments.prompt_kib if is_running else 512)
        request = await log.create_request(await log.locate_request(f"key-{index}", is_idempotent=False), record)
        if not is_running:
            await log.decide_request(request, Content(record, Outcome("completed"), list(range(128))), RETENTION_S)
            ended_ids[request.group_id] = request.request_id

    ended_ids, count = {}, arguments.running_count + arguments.ended_count
    await wait_until(lambda: len(log.stores.list_writable_stores()) == 3)
    for start in range(0, count, 32):
        await asyncio.gather(*map(create_request, range(start, min(start + 32, count))))
    await asyncio.sleep(3)
    return list(ended_ids.values())


async def measure_repair(log, lost_store_id, request_ids):
    async def read_request(request_id):
        sent_at = clock.now()
        assert (await log.read_request(request_id)).status == "decided"
        return clock.now() - sent_at

    async def start_reads():
        while True:
            reads.extend(asyncio.create_task(read_request(request_id)) for request_id in request_ids)
            await asyncio.sleep(READ_INTERVAL_S)

    def count_old_views():
        return sum(view.get_member(lost_store_id) is not None for view in log.context.views.active_views.values())

    clock, peers, reads = log.context.clock, log.stores.responsive_peers, []
    await wait_until(lambda: len(peers) == 2 and lost_store_id not in peers)
    started_at, group_count, reader = clock.now(), count_old_views(), asyncio.create_task(start_reads())
    await wait_until(lambda: count_old_views() <= group_count // 2)
    half_s = clock.now() - started_at
    await wait_until(lambda: not count_old_views())
    repair_s = clock.now() - started_at
    reader.cancel()
    return {"half_s": half_s, "repair_s": repair_s, "max_read_s": max(await asyncio.gather(*reads))}


def get_store_id(log, address):
    return next(peer.store_id for peer in log.stores.responsive_peers.values() if peer.address == address)


def run_simulated(arguments):
    def start_node(host):
        process = world.start_process(host)
        disk = SimulatedDisk(world).open(process)
        return process, process.spawn(start_log(process.environment, disk, ["a:7000"]))

    with World() as world:
        bytes_per_s = arguments.link_mbit * 1e6 / 8
        world.network.add_conditions(LinkConditions(arguments.round_trip_ms / 2000, bytes_per_s=bytes_per_s))
        (first, task), _, (lost, _) = map(start_node, "abc")
        world.run_for(5)
        log = task.result()
        request_ids = first.run_until_complete(fill_log(log, arguments), 3600)
        lost_store_id = get_store_id(log, lost.address)
        lost.kill()
        world.run_for(5)
        start_node("c")
        results = first.run_until_complete(measure_repair(log, lost_store_id, request_ids), 3600)
        data_bytes = 1024 * (arguments.running_count * arguments.prompt_kib + arguments.ended_count)
        return results | {"one_copy_s": data_bytes / bytes_per_s}


async def occupy_event_loop():
    while True:
        end_time = time.perf_counter() + BUSY_SLICE_S
        while time.perf_counter() < end_time:
            pass
        await asyncio.sleep(0)


@asynccontextmanager
async def open_log(directory, address, seeds):
    async with open_environment(address) as environment:
        disk = open_disk(directory)
        try:
            yield await start_log(environment, disk, seeds)
        finally:
            await disk.close()


def run_peer(directory, address, seed, addresses, busy_event):
    async def serve_forever():
        async with open_log(directory, address, [seed]) as log:
            addresses.put(log.stores.local_peer.address)
            await wait_until(busy_event.is_set)
            await occupy_event_loop()

    run_event_loop(serve_forever())


async def run_processes(arguments, directory):
    def start_peer(name, address):
        peer_arguments = directory / name, address, log.stores.local_peer.address, addresses, busy_event
        processes.append(context.Process(target=run_peer, args=peer_arguments))
        processes[-1].start()
        return asyncio.to_thread(addresses.get)

    context, processes = multiprocessing.get_context("spawn"), []
    addresses, busy_event = context.Queue(), context.Event()
    async with open_log(directory / "a", "127.0.0.1:0", []) as log:
        try:
            await start_peer("b", "127.0.0.1:0")
            lost_address = await start_peer("c", "127.0.0.1:0")
            request_ids = await fill_log(log, arguments)
            lost_store_id = get_store_id(log, lost_address)
            processes[-1].kill()
            await asyncio.sleep(3)
            if arguments.busy:
                busy_event.set()
                log.context.actor.spawn_task(occupy_event_loop())
            return (
                await asyncio.gather(measure_repair(log, lost_store_id, request_ids), start_peer("d", lost_address))
            )[0]
        finally:
            for process in processes:
                process.kill()
                process.join()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=["processes", "simulated"])
    parser.add_argument("--ended-count", type=int, default=512, help="retained requests of 1 KiB")
    parser.add_argument("--running-count", type=int, default=128)
    parser.add_argument("--prompt-kib", type=int, default=4, help="of each running request")
    parser.add_argument("--busy", action="store_true", help="for `processes`: no event loop is ever idle")
    parser.add_argument("--round-trip-ms", type=float, default=1.0, help="for `simulated`")
    parser.add_argument("--link-mbit", type=float, default=1000.0, help="for `simulated`, of each connection")
    arguments = parser.parse_args()
    if arguments.case == "simulated":
        results = run_simulated(arguments)
    else:
        os.environ["STAGEWIRE_CLUSTER_KEY"] = generate_cluster_key()
        with tempfile.TemporaryDirectory() as directory:
            results = run_event_loop(run_processes(arguments, Path(directory)))
    print(json.dumps({name: round(value, 2) for name, value in results.items()}))


if __name__ == "__main__":
    main()

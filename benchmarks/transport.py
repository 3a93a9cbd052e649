"""Measure the transport's CPU cost and timer lateness, with both ends in one process on loopback."""

import asyncio
import statistics
import time
from types import SimpleNamespace

from stagewire.transport.clock import RearmingTimer, SystemClock
from stagewire.transport.environment import open_environment, run_event_loop
from stagewire.transport.keys import generate_cluster_key, parse_cluster_keys


async def exchange_frames(network, payload, frame_count):
    """Open a connection and pass one frame back and forth until `frame_count` frames have arrived."""
    finished = asyncio.get_running_loop().create_future()
    connections = []
    received_count = 0

    def handle_frame(header, received_payload):
        nonlocal received_count
        received_count += 1
        if received_count == frame_count:
            finished.set_result(received_payload)
        else:
            connections[received_count % 2].send_frame(bytes(header), received_payload)

    def accept_connection(connection):
        connections.append(connection)
        return handler

    handler = SimpleNamespace(
        handle_frame=handle_frame, handle_close=lambda reason: finished.set_exception(ConnectionError(reason))
    )
    network.register_service("echo", accept_connection)
    connections.append(network.connect(network.address, None, "echo", handler))
    connections[0].send_frame(bytes(64), payload)
    assert await finished == payload
    for connection in connections:
        connection.abort()


async def measure_timer_lateness(create_timer):
    clock, expirations, samples = SystemClock(), asyncio.Queue(), []
    timer = create_timer(clock, lambda: expirations.put_nowait(clock.now()))
    for _ in range(300):
        deadline = clock.now() + 0.0025
        timer.start(deadline)
        samples.append((await expirations.get() - deadline) * 1e6)
    timer.close()
    return f"minimum {min(samples):.0f} us, median {statistics.median(samples):.0f} us late"


async def run_benchmark():
    async with open_environment("127.0.0.1:0", keys=parse_cluster_keys(generate_cluster_key())) as environment:
        for name, payload, connection_count, frame_count in [
            ("64 B frame", None, 1, 20_000),
            ("64 KiB frame", bytes(range(256)) * 256, 1, 10_000),
            ("connection", None, 300, 1),
        ]:
            started_at = time.process_time()
            for _ in range(connection_count):
                await exchange_frames(environment.network, payload, frame_count)
            cpu_us = (time.process_time() - started_at) / (connection_count * frame_count) * 1e6
            print(f"{name}: {cpu_us:.0f} us of CPU, both ends")
    print("precise timer:", await measure_timer_lateness(SystemClock.create_precise_timer))
    print("portable timer:", await measure_timer_lateness(RearmingTimer))


if __name__ == "__main__":
    run_event_loop(run_benchmark())

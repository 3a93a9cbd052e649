"""A process that reads packets from a TUN device and writes them back later, for kernels without netem."""

import heapq
import itertools
import os
import random
import select
import sys
import time

import msgspec

MAX_PACKET_BYTES = 65535
MAX_QUEUED_BYTES = 512 << 20
_ADDRESS_PAIR = slice(12, 20)  # The source and the destination in an IPv4 header.


class LinkConditions(msgspec.Struct, frozen=True):
    min_round_trip_s: float = 0.2
    max_round_trip_s: float = 0.4
    loss_probability: float = 0.005  # In each direction.
    seed: int = 0


class DelayQueue:
    """Jitter never reorders the packets between one pair of hosts, as in a real queue."""

    def __init__(self, conditions: LinkConditions) -> None:
        self._conditions = conditions
        self._random = random.Random(conditions.seed)
        self._packets: list[tuple[float, int, bytes]] = []
        self._sequence_numbers = itertools.count()
        self._last_due_times: dict[bytes, float] = {}
        self._queued_bytes = 0

    def get_next_due_time(self) -> float | None:
        return self._packets[0][0] if self._packets else None

    def add_packet(self, packet: bytes, now: float) -> None:
        conditions = self._conditions
        if self._random.random() < conditions.loss_probability or self._queued_bytes > MAX_QUEUED_BYTES:
            return
        delay_s = self._random.uniform(conditions.min_round_trip_s, conditions.max_round_trip_s) / 2
        link = packet[_ADDRESS_PAIR]
        due_at = self._last_due_times[link] = max(now + delay_s, self._last_due_times.get(link, 0.0))
        heapq.heappush(self._packets, (due_at, next(self._sequence_numbers), packet))
        self._queued_bytes += len(packet)

    def pop_due_packets(self, now: float) -> list[bytes]:
        packets = []
        while self._packets and self._packets[0][0] <= now:
            packets.append(heapq.heappop(self._packets)[2])
            self._queued_bytes -= len(packets[-1])
        return packets


def relay_packets(device_fd: int, control_fd: int, conditions: LinkConditions) -> None:
    """Run until `control_fd` reaches EOF and every queued packet is delivered."""
    queue = DelayQueue(conditions)
    watched = [device_fd, control_fd]
    while (due_at := queue.get_next_due_time()) is not None or control_fd in watched:
        timeout_s = None if due_at is None else max(0.0, due_at - time.monotonic())
        readable, _, _ = select.select(watched, [], [], timeout_s)
        if device_fd in readable:
            queue.add_packet(os.read(device_fd, MAX_PACKET_BYTES), time.monotonic())
        elif control_fd in readable:
            watched.remove(control_fd)
        for packet in queue.pop_due_packets(time.monotonic()):
            os.write(device_fd, packet)


if __name__ == "__main__":
    print("ready", flush=True)
    relay_packets(int(sys.argv[1]), sys.stdin.fileno(), msgspec.json.decode(sys.argv[2], type=LinkConditions))

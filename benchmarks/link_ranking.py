"""Measure TCP rates between hosts, and order the hosts so that each pipeline has fast links.

Rented machines fall into groups with slower links between them, and some send slowly to every peer.
"""

import contextlib
import json
import random
import socket
import statistics
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

from hosts_timetable import sleep_until

from stagewire.errors import UsageError

FRAME = bytes(65536)
PEER_COUNT = 30
CONNECT_S, SLOT_S, TRANSFER_S, COLLECT_S, REPLY_S = 4.0, 0.6, 0.35, 3.0, 2.0
SOCKET_TIMEOUT_S = 3.0


def get_ranking_duration(stage_host_count):
    return round(CONNECT_S + min(PEER_COUNT, stage_host_count - 1) * SLOT_S + COLLECT_S + REPLY_S)


def serve_connections(address, handle_connection):
    listener = socket.create_server(address, backlog=1024)

    def run_handler(connection):
        with connection, contextlib.suppress(OSError, ValueError):
            handle_connection(connection)

    def accept_connections():
        while True:
            threading.Thread(target=run_handler, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


def discard_input(connection):
    buffer = bytearray(1 << 20)
    while connection.recv_into(buffer):
        pass


def connect_until(address, deadline):
    while time.time() < deadline:
        with contextlib.suppress(OSError):
            return socket.create_connection(address, SOCKET_TIMEOUT_S)
        time.sleep(0.3)
    return None


def measure_rate(connection):
    """Return frames per second."""
    started_at, frame_count = time.time(), 0
    while time.time() - started_at < TRANSFER_S:
        connection.sendall(FRAME)
        frame_count += 1
    connection.shutdown(socket.SHUT_WR)
    connection.recv(1)
    return round(frame_count / (time.time() - started_at))


def measure_links(hosts, own_host, port, first_slot_at):
    """Return the rates to some peers. In each time slot, every host sends to one peer and receives from one."""
    shifts = random.Random(0).sample(range(1, len(hosts)), min(PEER_COUNT, len(hosts) - 1))
    peers = [hosts[(hosts.index(own_host) + shift) % len(hosts)] for shift in shifts]
    rates = {}
    with ThreadPoolExecutor(len(peers)) as pool:
        futures = [pool.submit(connect_until, (peer, port), first_slot_at + CONNECT_S) for peer in peers]
        for slot_index, (peer, future) in enumerate(zip(peers, futures, strict=True)):
            sleep_until(slot_at := first_slot_at + slot_index * SLOT_S)
            if time.time() < slot_at + SLOT_S and future.done() and (connection := future.result()):
                with connection, contextlib.suppress(OSError):
                    rates[peer] = measure_rate(connection)
    return rates


def find_groups(hosts, rates, fast_rate):
    """Cluster the hosts by label propagation over the links that exceed `fast_rate`."""
    weights = defaultdict(Counter)
    for sender in hosts:
        for receiver, rate in rates.get(sender, {}).items():
            if rate > fast_rate:
                weights[sender][receiver] += rate - fast_rate
                weights[receiver][sender] += rate - fast_rate
    labels, generator = {host: host for host in hosts}, random.Random(0)
    for _ in range(40):
        previous_labels = dict(labels)
        for host in generator.sample(hosts, len(hosts)):
            votes = Counter()
            for peer, weight in weights[host].items():
                votes[labels[peer]] += weight
            labels[host] = votes.most_common(1)[0][0] if votes else None
        if labels == previous_labels:
            break
    return [[host for host in hosts if labels[host] == label] for label, _ in Counter(labels.values()).most_common()]


def order_hosts(hosts, rates, fast_rate, stage_count):
    """Return pipelines within one group each, fastest first, then the other hosts. A last stage sends no activation."""
    pipelines, remainder, sender_count, capacities = [], [], stage_count - 1, {}
    groups = find_groups(hosts, rates, fast_rate)
    for group in groups:
        for host in group:
            group_rates = [rate for peer, rate in rates.get(host, {}).items() if peer in group]
            capacities[host] = statistics.median(group_rates or [0])
        group.sort(key=lambda host: -capacities[host])
        count = len(group) // stage_count
        pipelines += [[*group[index * sender_count :][:sender_count], group[-1 - index]] for index in range(count)]
        remainder += group[count * sender_count : len(group) - count]
    pipelines.sort(key=lambda pipeline: -capacities[pipeline[-2]])
    print(f"{sum(map(bool, rates.values()))} of {len(hosts)} hosts measured; group sizes: {list(map(len, groups))}")
    print(f"Slowest sender of each pipeline, frames/s: {[round(capacities[pipeline[-2]]) for pipeline in pipelines]}")
    return [host for pipeline in pipelines for host in pipeline] + remainder


def rank_hosts(arguments):
    """Return the stage hosts in the order of their pipelines and stages. The first host collects the rates."""
    own_host, stage_hosts = arguments.hosts[arguments.host_index], arguments.stage_hosts
    ended_at = arguments.start_at + get_ranking_duration(len(stage_hosts))
    if arguments.host_index == 0:
        rates, order, is_ordered = {}, [], threading.Event()

        def exchange_rates(connection):
            rates.update(json.loads(connection.makefile().readline()))
            is_ordered.wait()
            connection.sendall(json.dumps(order).encode())

        serve_connections((arguments.listen_host, arguments.port), exchange_rates)
        sleep_until(ended_at - REPLY_S)
        order += order_hosts(stage_hosts, dict(rates), arguments.fast_rate, arguments.stage_count)
        is_ordered.set()
        sleep_until(ended_at)
        return order
    serve_connections((arguments.listen_host, arguments.port), discard_input)
    sleep_until(arguments.start_at)
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(connect_until, (arguments.hosts[0], arguments.port), ended_at)
        own_rates = {}
        if own_host in stage_hosts:
            own_rates = measure_links(stage_hosts, own_host, arguments.port, arguments.start_at + CONNECT_S)
    if not (connection := future.result()):
        raise UsageError(f"cannot connect to {arguments.hosts[0]}:{arguments.port} for the link ranking")
    with connection:
        connection.settimeout(max(0.0, ended_at - time.time()) + 5 * SOCKET_TIMEOUT_S)
        connection.sendall(json.dumps({own_host: own_rates}).encode() + b"\n")
        return json.load(connection.makefile())

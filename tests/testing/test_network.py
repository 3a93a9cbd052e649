import contextlib
import json
import os
import subprocess
import sys

import pytest

from stagewire.launcher.node_process import Host
from stagewire.launcher.processes import ProcessGroup
from stagewire.testing.delay_relay import DelayQueue, LinkConditions
from stagewire.testing.namespace_network import NamespaceNetwork, find_missing_requirement

ECHO_SERVER = """
import socket
listener = socket.create_server(("", 7000))
datagrams = socket.socket(type=socket.SOCK_DGRAM)
datagrams.bind(("", 7000))
print(flush=True)
while True:
    data, sender = datagrams.recvfrom(100)
    print(data.decode(), flush=True)
    datagrams.sendto(data, sender)
"""
PROBE = """
import json, socket, sys, time
def measure(kind):
    started_at = time.monotonic()
    connection = socket.socket(type=kind)
    connection.settimeout(1)
    try:
        connection.connect((sys.argv[1], 7000))
        if kind == socket.SOCK_DGRAM:
            connection.send(sys.argv[2].encode())
            connection.recv(100)
    except TimeoutError:
        return None
    return time.monotonic() - started_at
print(json.dumps([measure(socket.SOCK_STREAM), measure(socket.SOCK_DGRAM)]))
"""


def measure_round_trips(source, target, label="probe"):
    """Return the TCP and the UDP round trip, each None after a timeout. A reset or an ICMP error raises."""
    command = [*source.command_prefix, sys.executable, "-c", PROBE, target.ip_address, label]
    return json.loads(subprocess.check_output(command))


def test_delay_queue_keeps_order_and_drops_its_share():
    queue = DelayQueue(LinkConditions(loss_probability=0.1))
    for index in range(1000):
        queue.add_packet(bytes(20) + index.to_bytes(2), now=0.0)
    assert queue.pop_due_packets(0.099) == []
    packets = queue.pop_due_packets(0.2)
    assert packets == sorted(packets) and 850 < len(packets) < 950
    assert queue.get_next_due_time() is None


@pytest.mark.extended
@pytest.mark.skipif(bool(find_missing_requirement()), reason=f"needs {find_missing_requirement()}")
def test_network_faults_affect_only_their_links():
    original_namespace = os.readlink("/proc/thread-self/ns/net")
    with NamespaceNetwork() as network, contextlib.closing(ProcessGroup()) as group:
        server, client, other = (network.create_host() for _ in range(3))
        echo = group.start_process([*server.command_prefix, sys.executable, "-c", ECHO_SERVER], stdout=subprocess.PIPE)
        echo.stdout.readline()

        undo = network.partition_hosts([server])
        assert measure_round_trips(client, server, "two-way") == [None, None]
        assert all(measure_round_trips(Host(), server))
        undo()
        undo = network.partition_hosts([server], [client], is_one_way=True)
        assert measure_round_trips(client, server, "one-way") == [None, None]
        assert all(measure_round_trips(other, server))
        undo()
        undo = network.isolate_host(server)
        assert measure_round_trips(Host(), server, "isolated") == [None, None]
        undo()
        undo = network.block_tcp(client, server)
        assert list(map(bool, measure_round_trips(client, server))) == [False, True]
        undo()
        undo = network.delay_hosts([client], LinkConditions(loss_probability=0))
        assert min(measure_round_trips(client, server)) >= 0.2
        undo()
        assert all(measure_round_trips(client, server))
    assert set(echo.communicate()[0].split()) == {b"probe", b"one-way"}
    assert os.readlink("/proc/thread-self/ns/net") == original_namespace

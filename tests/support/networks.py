"""Simulated clusters on the networks of rented machines."""

import itertools

from stagewire.membership import MemberStatus
from stagewire.node.relay_node import RelayNode
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.routers import Router

DISTANT_LINK = LinkConditions(delay_s=0.1, jitter_s=0.1)  # A round trip of 200 to 400 ms.

_router_numbers = itertools.count(1)


def create_router(**options):
    return Router(f"192.0.2.{next(_router_numbers) % 250}", **options)


def hide_hosts(network, hosts):
    """Put each host behind a router of its own, with no inbound port."""
    for host in hosts:
        network.routers.add_host(create_router(), host)


def get_stage_hosts(count, start=0):
    return [f"stage-{index}" for index in range(start, start + count)]


def get_routes(machine):
    return machine.node.membership.local_record.routes


def sum_statistic(machines, name):
    return sum(machine.node.get_statistics()[name] for machine in machines)


def record_false_deaths(cluster):
    """Return a list that receives each running node that another one sees dead from now on."""
    deaths = []

    def handle_change(old, new):
        if new and new.status is MemberStatus.DEAD:
            deaths.extend(each.host for each in cluster.live_machines if each.node_id == new.node_id)

    for machine in cluster.live_machines:
        machine.node.membership.subscribe(handle_change)
    cluster.start_callbacks.append(lambda machine: machine.node.membership.subscribe(handle_change))
    return deaths


def start_relay(cluster, host):
    """Start a node that only relays, and return its process and the node."""
    process = cluster.world.start_process(host)
    node = process.run(RelayNode, process.environment, seeds=cluster.seeds)
    process.spawn(node.start())
    return process, node


class FrameRecorder:
    def __init__(self):
        self.frames, self.close_reason = [], None

    def handle_frame(self, header, payload):
        self.frames.append((bytes(header), None if payload is None else bytes(payload)))

    def handle_close(self, reason):
        self.close_reason = reason

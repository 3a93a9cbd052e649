"""A simulated cluster that runs membership alone. The tests and benchmarks/membership_scale.py share it."""

from collections import Counter
from dataclasses import dataclass

from stagewire.membership import Claim, Membership, MembershipSettings, MemberStatus
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.world import SimulatedProcess

RELAY_LINK = LinkConditions(delay_s=0.1, jitter_s=0.1, loss_rate=0.02)
TAGS = {"fingerprint": "0123456789abcdef", "stage": "3"}


@dataclass(eq=False)
class Node:
    process: SimulatedProcess
    membership: Membership

    @property
    def node_id(self):
        return self.process.node_id

    def get_status(self, other):
        record = self.membership.get_member(other.node_id)
        return record.status if record else None

    def get_statistic(self, name):
        return self.membership.get_statistics()[f"membership_{name}"]

    def has_current_record(self, other):
        return self.membership.get_member(other.node_id) == other.membership.local_record

    def publish_claim(self, epoch=0):
        claim = Claim(f"pipeline/{self.process.host}/stage/3", "stage", 1, epoch)
        self.process.run(self.membership.update_local_record, claims=[claim])


def get_host(index):
    return f"10.0.{index // 250}.{index % 250}"


def get_hosts(nodes):
    return [node.process.host for node in nodes]


def starve_process(world, process, mean_stall_s=0.3, max_stall_s=2.0):
    """Alternate 20 ms of execution with stalls of exponentially distributed length."""

    def begin_stall():
        process.pause()
        world.call_later(min(world.random.expovariate(1 / mean_stall_s), max_stall_s), end_stall)

    def end_stall():
        if process.is_alive:
            process.resume()
            world.call_later(0.02, begin_stall)

    begin_stall()


class MembershipCluster:
    def __init__(self, world, seed_count=1, settings=None):
        self.world = world
        self.settings = settings or MembershipSettings()
        self.seeds = [f"{get_host(index)}:7000" for index in range(seed_count)]
        self.nodes = []

    @property
    def live_nodes(self):
        return [node for node in self.nodes if node.process.is_alive]

    def start_node(self, index, seeds=None):
        process = self.world.start_process(get_host(index))
        seeds = self.seeds if seeds is None else seeds
        membership = process.run(
            Membership, process.environment, role="stage", seeds=seeds, tags=TAGS, settings=self.settings
        )
        process.run(membership.start)
        self.nodes.append(Node(process, membership))
        return self.nodes[-1]

    def start_nodes(self, count):
        """Join `count` nodes through the seeds, and run until they are at rest."""
        nodes = [self.start_node(index) for index in range(count)]
        self.wait_until_converged(10)
        self.world.run_for(5)
        return nodes

    def preload_nodes(self, count):
        """Start `count` nodes with converged views that share their record objects, to save time and memory."""
        nodes = [self.start_node(index) for index in range(count)]
        for node in nodes:
            node.publish_claim()
        records = sorted((node.membership.local_record for node in nodes), key=lambda record: record.node_id)
        for node in nodes:
            node.membership._anti_entropy.has_synced = True
            for record in records:
                node.membership._table.store_record(record)
        self.world.run_for(8)
        return nodes

    def is_converged(self, nodes=None):
        """Return whether each of `nodes` has the current record of the others, and no further live member."""
        nodes = nodes or self.live_nodes
        return all(node.get_statistic("live_members") == len(nodes) for node in nodes) and all(
            node.has_current_record(other) for other in nodes for node in nodes
        )

    def is_declared_dead(self, crashed_nodes, observers=None):
        observers = observers or self.live_nodes
        return all(
            node.get_status(crashed_node) is MemberStatus.DEAD for node in observers for crashed_node in crashed_nodes
        )

    def wait_until(self, predicate, timeout_s, interval_s=0.1):
        """Return the virtual time that passed until `predicate` held."""
        start_time = self.world.now
        assert self.world.run_until(predicate, timeout_s, interval_s), f"the predicate is false after {timeout_s} s"
        return self.world.now - start_time

    def wait_until_converged(self, timeout_s, nodes=None):
        return self.wait_until(lambda: self.is_converged(nodes), timeout_s)

    def sum_statistic(self, name):
        return sum(node.get_statistic(name) for node in self.nodes)

    def record_deaths(self, observers):
        """Return a counter of the transitions to DEAD that `observers` see from now on, by (node id, incarnation)."""
        deaths = Counter()

        def handle_change(old, new):
            if new and new.status is MemberStatus.DEAD:
                deaths[new.node_id, new.incarnation] += 1

        for node in observers:
            node.membership.subscribe(handle_change)
        return deaths

    def delay_idle_paths(self, mean_delay_s, max_delay_s=3.0):
        """Hold the datagrams between two nodes that exchanged none for 30 s, for an exponentially distributed time."""
        world = self.world
        ready_times = {}

        def wrap_endpoint(endpoint):
            send_now = endpoint.send_datagram

            def send_datagram(address, payload):
                path = frozenset((endpoint.address, address))
                if path not in ready_times or world.now - ready_times[path] > 30:
                    ready_times[path] = world.now + min(world.random.expovariate(1 / mean_delay_s), max_delay_s)
                ready_times[path] = max(ready_times[path], world.now)
                world.call_later(ready_times[path] - world.now, send_now, address, payload)

            endpoint.send_datagram = send_datagram

        for node in self.nodes:
            wrap_endpoint(node.process.endpoint)

"""Simulated entry nodes that run only membership and the request log."""

import itertools
from dataclasses import dataclass

from stagewire.actor import ActorSystem
from stagewire.entry.records import Outcome
from stagewire.entry.request_log.ids import get_shard, parse_request_id
from stagewire.entry.request_log.interface import Content
from stagewire.entry.request_log.request_log import RequestLog
from stagewire.membership import Membership
from stagewire.pipeline.names import ENTRY_ROLE
from stagewire.testing.simulation.disk import SimulatedDisk
from stagewire.testing.simulation.world import SimulatedProcess, World

SEEDS = ["entry-0:7000", "entry-1:7000", "seed:7000"]
RETENTION_S = 3600.0


def generate_keys(shard, prefix="key"):
    return (key for index in itertools.count() if get_shard(key := f"{prefix}-{index}") == shard)


def create_content(status="completed", token_ids=(1, 2, 3)):
    return Content(b"decided record", Outcome(status), list(token_ids))


@dataclass(eq=False)
class LogNode:
    process: SimulatedProcess
    disk: SimulatedDisk
    site: str
    system: ActorSystem
    log: RequestLog
    is_started: bool = False

    @property
    def host(self):
        return self.process.host

    @property
    def address(self):
        return self.process.address

    async def start(self):
        self.system.membership.start()
        await self.log.start()
        self.is_started = True

    def run(self, coroutine):
        return self.process.run_until_complete(coroutine)

    def create_request(self, key, *, is_idempotent=False, record=b"secret prompt"):
        location = self.run(self.log.locate_request(key, is_idempotent=is_idempotent))
        return location.existing or self.run(self.log.create_request(location, record))

    def decide_request(self, request, status="completed", lifetime_s=RETENTION_S):
        return self.run(self.log.decide_request(request, create_content(status), lifetime_s))

    def complete_request(self, key, lifetime_s=RETENTION_S):
        return self.decide_request(self.create_request(key), lifetime_s=lifetime_s)

    def read_request(self, request):
        return self.run(self.log.read_request(request.request_id))

    def get_view(self, request):
        return self.log.context.views.views[request.group_id]

    def list_row_states(self, request):
        key = parse_request_id(request.request_id)[0]
        return [state for (state,) in self.disk.query_durable_rows(f"SELECT state FROM registers WHERE key = '{key}'")]

    def lose_power(self):
        self.process.kill(silent=True)
        self.disk.lose_power()


class LogCluster:
    """The host `seed` has no store. As a stage node does, it lets entry nodes at new addresses find each other."""

    def __init__(self, seed=0, retention_s=RETENTION_S):
        self.world = World(seed)
        self.network = self.world.network
        self.retention_s = retention_s
        self.all_nodes = []
        self._host_numbers = itertools.count()
        process = self.world.start_process("seed")
        process.run(process.run(Membership, process.environment, role="stage", seeds=SEEDS).start)

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self.world.close()
        assert not self.world.get_events("actor_failed")

    @property
    def nodes(self):
        return [node for node in self.all_nodes if node.process.is_alive]

    def start(self, node_count=3, sites=("",)):
        for index in range(node_count):
            self.start_node(site=sites[index % len(sites)])
        self.wait_until_stable()
        return self

    def start_node(self, disk=None, *, host=None, site=""):
        disk = disk or SimulatedDisk(self.world)
        process = self.world.start_process(host or f"entry-{next(self._host_numbers)}", predecessor=disk.last_process)
        membership = process.run(Membership, process.environment, role=ENTRY_ROLE, seeds=SEEDS, site=site)
        system = process.run(ActorSystem, membership)
        node = LogNode(
            process, disk, site, system, process.run(RequestLog, system, disk.open(process), self.retention_s)
        )
        process.spawn(node.start())
        self.all_nodes.append(node)
        return node

    def restart_node(self, node, disk=None):
        node.process.kill()
        return self.start_node(disk or node.disk, host=node.host, site=node.site)

    def drain_node(self, node, timeout_s=30):
        node.process.run(node.log.begin_drain)
        self.wait_until(lambda: node.run(node.log.describe_handover()) is None, timeout_s)
        node.process.kill()

    def isolate_nodes(self, *nodes):
        hosts = [node.host for node in nodes]
        return self.network.partition(
            hosts, ["seed", *(node.host for node in self.all_nodes if node.host not in hosts)]
        )

    def list_members(self, request, observer=None):
        store_ids = [member.store_id for member in (observer or self.nodes[0]).get_view(request).members]
        return [node for store_id in store_ids for node in self.nodes if node.log.store_id == store_id]

    def wait_until(self, predicate, timeout_s=30):
        assert self.world.run_until(predicate, timeout_s, interval_s=0.05), f"not true within {timeout_s} s"

    def wait_until_stable(self, timeout_s=30):
        self.wait_until(self.is_stable, timeout_s)

    def is_stable(self):
        """Return whether all nodes reach each other, and every group has installed the members that it should have."""
        nodes = self.nodes
        if not all(node.is_started and len(node.log.stores.list_writable_stores()) == len(nodes) for node in nodes):
            return False
        incarnations = {node.log.store_id: node.log.context.store.incarnation for node in nodes}
        for node in nodes:
            context = node.log.context
            if context.views.shard_digests != nodes[0].log.context.views.shard_digests:
                return False
            for view in context.views.active_views.values():
                state = context.rows.groups.get(view.group_id)
                is_installed = (
                    state and state.installed_id == view.view_id and not (state.is_sealed or state.has_lost_rows)
                )
                if view.members != context.stores.choose_members(view.shard) or (
                    view.get_member(node.log.store_id) and not is_installed
                ):
                    return False
                if any(incarnations[member.store_id] != member.incarnation for member in view.members):
                    return False
        return True

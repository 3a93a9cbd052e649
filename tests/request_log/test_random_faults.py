"""Seeded histories under every kind of fault, with at most one old, empty or damaged disk at a time."""

import asyncio
import itertools
import math
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log import view_change, views
from stagewire.entry.request_log.registers import RowState
from stagewire.testing.simulation.disk import SimulatedDisk
from stagewire.testing.simulation.links import LinkConditions
from tests.support.request_log import LogCluster, create_content, generate_keys

RETENTION_S = 40.0
EPISODE_COUNT = 3
FAULTS = (
    *("kill", "reboot", "power_failure", "pause", "partition", "cut_link", "reset_link", "heal", "heal", "start"),
    *("start", "start", "join", "drain", "fill_disk", "hang_disk", "fail_fsync", "repair_disks"),
)
DISK_FAULTS = ("restore", "empty_disk", "replace", "damage_row", "damage_group")


@dataclass
class Observation:
    """What the replies have shown of one request."""

    request_id: str
    accepted_at: float
    content: object = None
    decided_at: float = math.inf
    erasable_at: float = math.inf
    erased_at: float = math.inf


class History:
    def __init__(self, cluster):
        self.cluster, self.world = cluster, cluster.world
        self.random = cluster.world.create_random()
        self.observations = {}  # By nonce.
        self.counts = Counter()
        self.erasable_times = {}
        self.numbers = itertools.count(1)
        self.random_keys = [generate_keys(shard, "random") for shard in range(2)]
        self.shared_keys = [key for shard in range(2) for key in itertools.islice(generate_keys(shard), 40)]
        self.stopped_nodes, self.lost_addresses, self.rules, self.backups = [], set(), [], {}

    def check_reply(self, request_id, request, started_at):
        """Compare a reply with the replies that ended before its call started."""
        now, is_gone = self.world.now, request is None or request.status == "erased"
        self.counts["gone" if is_gone else request.status] += 1
        for nonce, known in self.observations.items():
            is_other = is_gone or request.nonce != nonce
            if known.request_id == request_id and is_other and known.accepted_at < started_at:
                assert self.erasable_times.get(nonce, math.inf) <= now, f"{request_id} was lost at {now}"
                known.erased_at = min(known.erased_at, now)
        if is_gone:
            return
        known = self.observations.setdefault(request.nonce, Observation(request_id, now))
        assert len(request.recorded_on) >= 2
        assert known.erased_at >= started_at, f"{request_id} was served at {now} after its erasure"
        if request.status == "running":
            assert known.decided_at >= started_at, f"{request_id} lost its outcome at {now}"
        else:
            assert known.content in (None, request.content), f"{request_id} has two outcomes at {now}"
            known.content, known.decided_at = request.content, min(known.decided_at, now)

    def permit_erasure(self, request, delay_s):
        time = min(self.erasable_times.get(request.nonce, math.inf), self.world.now + delay_s * 0.999)
        self.erasable_times[request.nonce] = time

    async def decide_request(self, log, request, status):
        started_at, lifetime_s = self.world.now, RETENTION_S / (1 + request.nonce % 2)
        self.permit_erasure(request, lifetime_s)
        decided = await log.decide_request(request, create_content(status, [next(self.numbers)]), lifetime_s)
        self.check_reply(request.request_id, decided, started_at)
        return decided

    async def submit_request(self, log, key, is_idempotent):
        started_at = self.world.now
        location = await log.locate_request(key, is_idempotent=is_idempotent)
        request = location.existing or await log.create_request(location, b"prompt")
        self.check_reply(request.request_id, request, started_at)
        if request.is_created_here and self.random.random() < 0.8:
            await asyncio.sleep(self.random.choice((0.1, 1, 5)) * self.random.random())
            await self.decide_request(log, request, "completed")

    async def use_request(self, log, request_id, method):
        started_at = self.world.now
        request = await log.read_request(request_id)
        self.check_reply(request_id, request, started_at)
        if request and request.status == "running" and method != "read":
            request = await self.decide_request(log, request, "cancelled")
        if request and request.status == "decided" and method == "delete":
            self.permit_erasure(request, 0)
            await log.erase_request(request)
            self.check_reply(request_id, None, self.world.now)

    async def ignore_unavailability(self, function, *arguments):
        try:
            await function(*arguments)
        except UnavailableError:
            self.counts["unavailable"] += 1

    def start_calls(self):
        random, nodes = self.random, [node for node in self.cluster.nodes if node.is_started]
        request_ids = [known.request_id for known in self.observations.values()]
        nodes = random.sample(nodes, min(len(nodes), random.choice((1, 2))))
        if not request_ids or random.random() < 0.3:
            key = random.choice(self.shared_keys) if random.random() < 0.5 else None
            for node in nodes:
                arguments = node.log, key or next(random.choice(self.random_keys)), bool(key)
                node.process.spawn(self.ignore_unavailability(self.submit_request, *arguments))
        else:
            request_id = random.choice(request_ids[-3:] if random.random() < 0.6 else request_ids)
            for node in nodes:
                method = random.choice(("read",) * 6 + ("cancel", "delete"))
                node.process.spawn(self.ignore_unavailability(self.use_request, node.log, request_id, method))

    async def drain_node(self, node):
        node.log.begin_drain()
        for _ in range(100):
            if await node.log.describe_handover() is None:
                break
            await asyncio.sleep(0.1)
        self.stop_node(node)

    def stop_node(self, node, loses_power=False):
        if node.process.is_alive:
            self.stopped_nodes.append(node)
        node.lose_power() if loses_power else node.process.kill()

    def inject_fault(self, fault):
        cluster, random = self.cluster, self.random
        hosts = [each.host for each in cluster.all_nodes]
        if fault == "start" and self.stopped_nodes:
            cluster.restart_node(self.stopped_nodes.pop(random.randrange(len(self.stopped_nodes))))
        if not (nodes := [each for each in cluster.nodes if each.is_started]):
            return
        node = random.choice(nodes)
        self.world.write_event("fault", fault=fault, host=node.host)
        match fault:
            case "kill" | "reboot":
                self.stop_node(node, fault == "reboot")
            case "power_failure" if random.random() < 0.3:
                for each in cluster.nodes:
                    self.stop_node(each, True)
            case "pause" if not node.process.is_paused:
                node.process.pause()
                self.world.call_later(random.uniform(0, 8), lambda: node.process.is_paused and node.process.resume())
            case "partition":
                self.rules += cluster.isolate_nodes(*random.sample(nodes, random.randint(1, len(nodes))))
            case "cut_link":
                self.rules.append(cluster.network.cut_links(node.host, random.choice(hosts), udp=random.random() < 0.5))
            case "reset_link":
                self.rules.append(cluster.network.reject_connections(node.host, random.choice(hosts)))
            case "heal":
                self.heal_network()
            case "join" if len(nodes) + len(self.stopped_nodes) < 9:
                cluster.start_node(site=node.site)
            case "drain":
                node.process.spawn(self.drain_node(node))
            case "fill_disk":
                node.disk.is_full = True
            case "hang_disk":
                node.disk.is_hung = True
                self.world.call_later(random.uniform(0, 8), setattr, node.disk, "is_hung", False)
            case "fail_fsync":
                node.disk.failing_fsync_count = random.randint(1, 3)
            case "repair_disks":
                self.repair_disks()
            case "restore" | "empty_disk":
                node.lose_power()
                backup = self.backups.get(node.host) if fault == "restore" else None
                cluster.restart_node(node, backup.create_snapshot() if backup else SimulatedDisk(self.world))
            case "replace":
                node.lose_power()
                self.lost_addresses.add(node.address)
                cluster.start_node(site=node.site)
            case "damage_row" | "damage_group":
                table = "registers" if fault == "damage_row" else "groups"
                with suppress(LookupError):
                    node.disk.damage_rows(f"UPDATE {table} SET checksum = 1 WHERE rowid % 3 = {random.randrange(3)}")

    def heal_network(self):
        while self.rules:
            self.cluster.network.remove_rule(self.rules.pop())

    def repair_disks(self):
        for node in self.cluster.all_nodes:
            node.disk.is_full, node.disk.failing_fsync_count = False, 0

    def may_have_single_member(self):
        """Drains can leave a group on one store, whose disk is then a majority."""
        logs = [node.log for node in self.cluster.nodes]
        sizes = [len(view.members) for log in logs for view in log.context.views.active_views.values()]
        return 1 in sizes or any(log.stores.local_peer.is_draining for log in logs)

    def run_episode(self):
        random, end_time = self.random, self.world.now + 20
        disk_fault_at, fault_rate = self.world.now + random.uniform(0, 25), random.choice((0.02, 0.06, 0.15))
        while self.world.now < end_time:
            self.world.run_for(random.uniform(0, 0.3))
            self.start_calls()
            if random.random() < fault_rate:
                self.inject_fault(random.choice(FAULTS))
            if random.random() < 0.05 and self.cluster.nodes:
                node = random.choice(self.cluster.nodes)
                self.backups[node.host] = node.disk.create_snapshot()
            if self.world.now > disk_fault_at and not self.may_have_single_member():
                disk_fault_at = math.inf
                self.inject_fault(random.choice(DISK_FAULTS))

    def repair_cluster(self):
        """End the faults, forget the destroyed machines if a group needs that, and read every request."""
        cluster = self.cluster
        self.heal_network()
        self.repair_disks()
        self.world.run_for(11)  # Drains and pauses end.
        while self.stopped_nodes:
            cluster.restart_node(self.stopped_nodes.pop())
        if not self.world.run_until(cluster.is_stable, 25, 0.2):
            node = cluster.nodes[0]
            for address in sorted(self.lost_addresses):
                self.counts["forgotten_groups"] += node.run(node.log.forget_store(address))
            cluster.wait_until_stable(60)
        for node in cluster.nodes:  # A damaged row counts as a disk fault until it is found.
            cluster.wait_until(
                lambda node=node: (
                    not node.disk.query_durable_rows(
                        "SELECT 1 FROM registers WHERE checksum = 1 UNION SELECT 1 FROM groups WHERE checksum = 1"
                    )
                ),
                90,
            )
        cluster.wait_until_stable(60)
        for known in list(self.observations.values()):
            node = self.random.choice(cluster.nodes)
            node.run(self.use_request(node.log, known.request_id, "read"))


def run_history(seed, monkeypatch):
    if seed % 2:  # Then a run also drops tombstones, shrinks groups and retires them.
        for name, duration_s in {"MAX_VIEW_AGE_S": 12.0, "TOMBSTONE_MARGIN_S": 5.0, "SHRINK_DELAY_S": 6.0}.items():
            monkeypatch.setattr(view_change, name, duration_s)
        monkeypatch.setattr(views, "MIN_BUCKET_S", 4.0)
    with LogCluster(seed, RETENTION_S) as cluster:
        history = History(cluster)
        random = history.random
        delay_s = random.choice((0.0, 0.0, 0.02, 0.15))
        cluster.network.add_conditions(LinkConditions(delay_s=delay_s, jitter_s=delay_s / 2))
        cluster.start(random.choice((2, 3, 3, 4, 5, 6, 9)), random.choice(([""], [""], "ab", "abc")))
        for _ in range(EPISODE_COUNT):
            history.run_episode()
            history.repair_cluster()
        for known in list(history.observations.values()):
            cluster.nodes[0].run(history.use_request(cluster.nodes[0].log, known.request_id, "cancel"))
        cluster.world.run_for(RETENTION_S + 25)
        query = f"SELECT key FROM registers WHERE state = {RowState.DECIDED}"
        assert not [row for node in cluster.nodes for row in node.disk.query_durable_rows(query)]
        assert history.observations
        return history.counts


@pytest.mark.parametrize(
    "seed", [*range(2), *(pytest.param(seed, marks=pytest.mark.extended) for seed in range(2, 40))]
)
def test_replies_are_consistent_and_every_request_survives(seed, monkeypatch):
    run_history(seed, monkeypatch)

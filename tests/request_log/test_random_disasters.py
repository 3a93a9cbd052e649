"""Seeded histories with restores of any disks from any age, reboots of all nodes, and `forget` at any time.

A client may then see two histories. Once all stores have met, whatever a remaining disk had must be in effect.
"""

import asyncio
import math
from contextlib import suppress

import msgspec
import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log import view_change, views
from stagewire.entry.request_log.interface import Content
from stagewire.entry.request_log.registers import Register, RowState, Value
from stagewire.errors import UsageError
from stagewire.testing.simulation.disk import SimulatedDisk
from stagewire.testing.simulation.links import LinkConditions
from tests.support.request_log import LogCluster, create_content, generate_keys

FAULT_DURATION_S = 70.0
FAULTS = (
    *("split", "split", "heal", "stop", "reboot", "start", "start", "join", "drain", "fill_disk", "fail_fsync"),
    *("restore", "restore", "destroy", "forget", "forget", "forget", "fail_reads"),
)


class DisasterHistory:
    def __init__(self, cluster):
        self.cluster, self.world = cluster, cluster.world
        self.random = cluster.world.create_random()
        self.keys = [generate_keys(shard) for shard in range(2)]
        self.request_ids = {}  # By nonce.
        self.facts = set()  # Each nonce with what was confirmed: "accepted", "ended", "cancelled" or "deleted".
        self.erasable_times = {}
        self.machines, self.backups, self.views = {}, [], []
        for node in cluster.nodes:
            self.add_node(node)

    def add_node(self, node):
        self.machines[node.host] = node
        node.log.context.views.subscribers.append(self.views.append)

    def is_dropped_by_lost_history(self, request, final_view):
        """A closed history cannot always tell that from a missed row, which test_history_merge.py shows."""
        created_at_ms = Value(request.nonce, b"").created_at_ms
        return self.erasable_times.get(request.nonce, math.inf) <= self.world.now and any(
            view.group_id == request.group_id
            and view.clock_id != final_view.clock_id
            and view.watermark_ms >= created_at_ms > view.dropped_until_ms
            for view in self.views
        )

    async def submit_request(self, log):
        location = await log.locate_request(next(self.random.choice(self.keys)), is_idempotent=False)
        request = await log.create_request(location, b"prompt")
        self.request_ids[request.nonce] = request.request_id
        self.facts.add((request.nonce, "accepted"))
        if self.random.random() < 0.6:
            await asyncio.sleep(5 * self.random.random())
            await self.decide_request(log, request, "completed")

    async def decide_request(self, log, request, status):
        self.erasable_times.setdefault(request.nonce, self.world.now + self.cluster.retention_s)
        decided = await log.decide_request(request, create_content(status), self.cluster.retention_s)
        if decided and decided.status == "decided":
            self.facts |= {(request.nonce, "ended"), (request.nonce, decided.content.outcome.status)}
        return decided

    async def use_request(self, log):
        request = await log.read_request(self.random.choice(list(self.request_ids.values())))
        if request and request.status == "running":
            request = await self.decide_request(log, request, self.random.choice(("cancelled", "completed")))
        if request and request.status == "decided" and self.random.random() < 0.3:
            self.erasable_times[request.nonce] = 0.0
            await log.erase_request(request)
            self.facts.add((request.nonce, "deleted"))

    async def ignore_refusal(self, function, *arguments):
        with suppress(UnavailableError, UsageError):
            await function(*arguments)

    def list_held_facts(self):
        """Only a decided row counts for an outcome: a proposed one does not tell whether it was chosen."""
        facts = set()
        for disk in (node.disk for node in self.machines.values()):
            if not disk.query_durable_rows("SELECT 1 FROM sqlite_master WHERE name = 'registers'"):
                continue
            query = f"SELECT header, body FROM registers WHERE state != {RowState.ABSENT} AND staged_for = 0"
            for header, body in disk.query_durable_rows(query):
                register = msgspec.msgpack.decode(header, type=Register)
                names = ["accepted", *["ended"] * register.is_decided, register.value.erasure_reason]
                if register.state == RowState.DECIDED:
                    names.append(msgspec.msgpack.decode(body, type=Content).outcome.status)
                facts.update((register.value.nonce, name) for name in names)
        return facts

    async def drain_node(self, node):
        node.log.begin_drain()
        for _ in range(100):
            if await node.log.describe_handover() is None:
                break
            await asyncio.sleep(0.1)
        node.process.kill()

    def start_node(self, node, disk=None):
        node.disk.is_full, node.disk.is_unreadable, node.disk.failing_fsync_count = False, False, 0
        self.add_node(self.cluster.restart_node(node, disk))

    def inject_fault(self, fault):
        cluster, random = self.cluster, self.random
        nodes = list(self.machines.values())
        subset = random.sample(nodes, min(len(nodes), random.choice((1, 1, 2, 3, 9))))
        self.world.write_event("fault", fault=fault, hosts=[node.host for node in subset])
        if fault in ("stop", "reboot", "restore", "destroy"):
            for node in subset:
                node.lose_power()
        match fault:
            case "split":
                cluster.network.heal()
                cluster.isolate_nodes(*random.sample(nodes, len(nodes) // 2))
            case "heal":
                cluster.network.heal()
            case "reboot" | "start":
                for node in (node for node in (subset if fault == "reboot" else nodes) if not node.process.is_alive):
                    self.start_node(node)
            case "join" if len(nodes) < 7:
                self.add_node(cluster.start_node())
            case "restore" | "destroy":
                for node in subset:
                    backups = [disk for host, disk in self.backups if host == node.host and fault == "restore"]
                    self.start_node(
                        node, random.choice(backups).create_snapshot() if backups else SimulatedDisk(self.world)
                    )
                self.facts &= self.list_held_facts()
            case "drain" if (node := subset[0]).is_started and node.process.is_alive:
                node.process.spawn(self.drain_node(node))
            case "fill_disk":
                subset[0].disk.is_full = True
            case "fail_fsync":
                subset[0].disk.failing_fsync_count = random.randint(1, 3)
            case "fail_reads":
                for node in (node for node in subset if node.is_started):
                    node.disk.is_unreadable = True
                    self.world.call_later(random.uniform(0.5, 10), setattr, node.disk, "is_unreadable", False)
            case "forget" if (node := subset[0]).is_started and node.process.is_alive:
                for other in nodes:
                    node.process.spawn(self.ignore_refusal(node.log.forget_store, other.address))

    def run_faults(self):
        random, end_time = self.random, self.world.now + FAULT_DURATION_S
        fault_rate = random.choice((0.03, 0.06, 0.12))
        while self.world.now < end_time:
            self.world.run_for(random.uniform(0, 0.6))
            if nodes := [node for node in self.cluster.nodes if node.is_started]:
                node, is_new = random.choice(nodes), not self.request_ids or random.random() < 0.5
                node.process.spawn(self.ignore_refusal(self.submit_request if is_new else self.use_request, node.log))
                if random.random() < 0.1:
                    self.backups.append((node.host, node.disk.create_snapshot()))
            if random.random() < fault_rate:
                self.inject_fault(random.choice(FAULTS))

    def is_merged(self):
        logs = [node.log for node in self.cluster.nodes]
        return self.cluster.is_stable() and not any(
            log.context.pending_imports.is_pending(group_id) for log in logs for group_id in log.context.views.views
        )

    def repair_cluster(self):
        """Start every machine, and forget only the stores that no longer exist."""
        self.inject_fault("heal")
        for node in self.machines.values():
            node.disk.is_full, node.disk.failing_fsync_count = False, 0
        self.world.run_for(11)  # Drains end.
        self.inject_fault("start")
        self.world.run_for(12)
        node = self.cluster.nodes[0]
        for _ in range(3):
            if self.world.run_until(self.is_merged, 8, 0.2):
                return
            store_ids = {
                each.store_id for view in node.log.context.views.active_views.values() for each in view.members
            }
            for store_id in sorted(store_ids - {each.log.store_id for each in self.cluster.nodes}):
                node.run(node.log.forget_store(store_id))
        self.cluster.wait_until(self.is_merged)

    def check_requests(self):
        withheld_ids = {event["request_id"] for event in self.world.get_events("request_log_row_withheld")}
        for nonce, request_id in self.request_ids.items():
            node, request = self.random.choice(self.cluster.nodes), None
            with suppress(UnavailableError):  # Its disks are lost.
                request = node.run(node.log.read_request(request_id))
            if request is None or request.status == "erased":
                is_erasable = self.erasable_times.get(nonce, math.inf) <= self.world.now or request_id in withheld_ids
                assert is_erasable or (nonce, "accepted") not in self.facts, f"{request_id} was lost"
                continue
            if self.is_dropped_by_lost_history(request, node.get_view(request)):
                continue
            assert (nonce, "deleted") not in self.facts, f"{request_id} was served after its DELETE"
            assert (nonce, "ended") not in self.facts or request.status == "decided", f"{request_id} lost its outcome"
            if (nonce, "cancelled") in self.facts:
                assert request.content.outcome.status == "cancelled", f"{request_id} lost its cancel"

    async def cancel_request(self, log, request_id):
        if (request := await log.read_request(request_id)) and request.status == "running":
            await log.decide_request(request, create_content("cancelled"), 1.0)

    def check_erasure(self):
        """No answer outlasts its retention on any disk, whichever clock it came from."""
        for request_id in self.request_ids.values():
            node = self.cluster.nodes[0]
            node.run(self.ignore_refusal(self.cancel_request, node.log, request_id))
        self.world.run_for(self.cluster.retention_s + 25)
        query = f"SELECT key FROM registers WHERE state = {RowState.DECIDED}"
        assert not [row for node in self.cluster.nodes for row in node.disk.query_durable_rows(query)]
        assert not any(
            state.old_segments for node in self.cluster.nodes for state in node.log.context.rows.groups.values()
        )


def run_history(seed, monkeypatch):
    if seed % 2:
        for name, duration_s in {"MAX_VIEW_AGE_S": 12.0, "TOMBSTONE_MARGIN_S": 5.0, "SHRINK_DELAY_S": 6.0}.items():
            monkeypatch.setattr(view_change, name, duration_s)
        monkeypatch.setattr(views, "MIN_BUCKET_S", 4.0)
    with LogCluster(seed, retention_s=150.0 if seed % 4 == 3 else 15.0 if seed % 2 else 60.0) as cluster:
        random = cluster.world.create_random()
        delay_s = random.choice((0.0, 0.02, 0.15))
        cluster.network.add_conditions(LinkConditions(delay_s=delay_s, jitter_s=delay_s / 2))
        history = DisasterHistory(cluster.start(random.choice((2, 3, 4, 4, 5, 6))))
        history.run_faults()
        history.repair_cluster()
        history.check_requests()
        history.check_erasure()


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.extended) for seed in range(1, 60))])
def test_merged_history_has_everything_that_a_remaining_disk_had(seed, monkeypatch):
    run_history(seed, monkeypatch)

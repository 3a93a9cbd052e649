"""Inject faults into a local cluster, and record them for the history."""

import contextlib
import itertools
import os
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import psutil

from stagewire.errors import UsageError
from stagewire.launcher.local_cluster import DiskState, LocalCluster
from stagewire.launcher.node_process import Host, NodeProcess
from stagewire.pipeline.names import ENTRY_ROLE
from stagewire.testing.delay_relay import LinkConditions
from stagewire.testing.history import FaultRecord
from stagewire.testing.namespace_network import RELAY_LINK, NamespaceNetwork

BUSY_LOOP_COUNT = 2
DRAIN_TIMEOUT_S = 30.0


@dataclass
class ActiveFault:
    record: FaultRecord
    undo: Callable[[], object]

    def heal(self) -> None:
        """Undo the fault, or start the lost node's replacement. A second call does nothing."""
        if self.record.ended_at is None:
            self.undo()
            self.record.ended_at = time.time()


class FaultInjector:
    """A lost stage is replaced at a new address. An entry node keeps its address, which clients know."""

    def __init__(self, cluster: LocalCluster, network: NamespaceNetwork | None = None) -> None:
        self.cluster = cluster
        self.records: list[FaultRecord] = []
        self._network = network
        self._core_indexes = itertools.count(os.getpid())  # Concurrent runs start at different cores.

    @property
    def network(self) -> NamespaceNetwork:
        if self._network is None:
            raise UsageError("this fault needs a cluster on a NamespaceNetwork")
        return self._network

    def kill_node(self, node: NodeProcess) -> ActiveFault:
        record = self._record_node_fault("kill", node)
        node.kill()
        return ActiveFault(record, lambda: self._replace_node(node))

    def lose_node_silently(self, node: NodeProcess) -> ActiveFault:
        """Kill `node` so that no peer receives a TCP reset or an ICMP error, as when a machine loses power."""
        record = self._record_node_fault("silent-loss", node)
        reconnect_host = self.network.isolate_host(node.spec.host)
        node.kill()

        def replace_node() -> None:
            if node.spec.role == ENTRY_ROLE:
                reconnect_host()
            self._replace_node(node)

        return ActiveFault(record, replace_node)

    def pause_node(self, node: NodeProcess) -> ActiveFault:
        record = self._record_node_fault("pause", node)
        node.pause()
        return ActiveFault(record, node.resume)

    def drain_node(self, node: NodeProcess) -> ActiveFault:
        record = self._record_node_fault("drain", node)
        node.drain()

        def replace_node() -> None:
            self.cluster.wait_until(lambda: not node.is_running, f"{node.log_path.stem} to drain", DRAIN_TIMEOUT_S)
            self._replace_node(node)

        return ActiveFault(record, replace_node)

    def restart_node(self, node: NodeProcess, disk: DiskState = "same") -> ActiveFault:
        """Kill `node`. Healing starts a process at its address. An old disk needs `LocalCluster.snapshot_disk`."""
        record = self.record_fault(f"restart-{disk}-disk" if node.spec.role == ENTRY_ROLE else "restart", [node])
        node.kill()
        return ActiveFault(record, lambda: self.cluster.restart_node(node, disk=disk))

    def partition_nodes(self, nodes: Sequence[NodeProcess], *, is_one_way: bool = False) -> ActiveFault:
        """Cut `nodes` off from the other nodes, or drop only what they send to them. Clients reach both sides."""
        record = self.record_fault("one-way-partition" if is_one_way else "partition", nodes)
        return ActiveFault(record, self.network.partition_hosts(_get_hosts(nodes), is_one_way=is_one_way))

    def block_tcp(self, first: NodeProcess, second: NodeProcess) -> ActiveFault:
        record = self.record_fault("tcp-block", [first, second])
        return ActiveFault(record, self.network.block_tcp(first.spec.host, second.spec.host))

    def delay_nodes(
        self, nodes: Sequence[NodeProcess], conditions: LinkConditions = RELAY_LINK, *, is_one_site: bool = False
    ) -> ActiveFault:
        """Put each of `nodes` behind a slow link. If `is_one_site`, the links among them stay fast."""
        record = self.record_fault("delay", nodes)
        return ActiveFault(record, self.network.delay_hosts(_get_hosts(nodes), conditions, is_one_site=is_one_site))

    def saturate_cpu(self, node: NodeProcess) -> ActiveFault:
        """Confine `node` to one core, which it shares with `BUSY_LOOP_COUNT` busy loops."""
        if not hasattr(os, "sched_setaffinity"):
            raise UsageError("the cpu-saturation fault needs Linux")
        record = self.record_fault("cpu-saturation", [node])
        all_cores = sorted(os.sched_getaffinity(0))
        core = all_cores[next(self._core_indexes) % len(all_cores)]
        command = ["/bin/sh", "-c", "while :; do :; done"]
        busy_loops = [self.cluster.process_group.start_process(command) for _ in range(BUSY_LOOP_COUNT)]
        for process in (node.process, *busy_loops):
            _set_affinity(process.pid, [core])

        def release_core() -> None:
            for process in busy_loops:
                process.kill()
                process.wait()
            if node.is_running:
                _set_affinity(node.process.pid, all_cores)

        return ActiveFault(record, release_core)

    def record_fault(self, kind: str, nodes: Sequence[NodeProcess]) -> FaultRecord:
        """Record a fault that starts now."""
        labels = [node.node_id or node.spec.address for node in nodes]
        labels += [node.url for node in nodes if node.spec.role == ENTRY_ROLE]
        description = ", ".join(node.log_path.stem for node in nodes)
        self.records.append(record := FaultRecord(time.time(), kind, labels, description=description))
        return record

    def _record_node_fault(self, kind: str, node: NodeProcess) -> FaultRecord:
        return self.record_fault(f"entry-{kind}" if node.spec.role == ENTRY_ROLE else kind, [node])

    def _replace_node(self, node: NodeProcess) -> None:
        self.cluster.restart_node(node, disk="empty", is_same_address=node.spec.role == ENTRY_ROLE)


def _get_hosts(nodes: Sequence[NodeProcess]) -> list[Host]:
    return [node.spec.host for node in nodes]


def _set_affinity(pid: int, cores: Sequence[int]) -> None:
    for thread in psutil.Process(pid).threads():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, cores)

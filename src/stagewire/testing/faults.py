"""Inject faults into a local cluster, and record them for the history."""

import contextlib
import itertools
import os
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import psutil

from stagewire.errors import UsageError
from stagewire.launcher.local_cluster import DiskState, LocalCluster
from stagewire.launcher.node_process import Host, NodeProcess
from stagewire.pipeline.names import ENTRY_ROLE
from stagewire.testing.backend_faults import BackendFaults
from stagewire.testing.degradation import SLOWDOWN_FACTOR, DutyCycle
from stagewire.testing.delay_relay import LinkConditions
from stagewire.testing.history import FaultRecord
from stagewire.testing.namespace_network import RELAY_LINK, NamespaceNetwork
from stagewire.testing.recording import send_requests

FAILING_PROMPT_TOKENS = 9000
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

    def __init__(
        self,
        cluster: LocalCluster,
        network: NamespaceNetwork | None = None,
        backend_faults: BackendFaults | None = None,
    ) -> None:
        self.cluster = cluster
        self.records: list[FaultRecord] = []
        self.slowdown_factor = SLOWDOWN_FACTOR
        self._network = network
        self._backend_faults = backend_faults
        self._core_indexes = itertools.count(os.getpid())  # Concurrent runs start at different cores.

    @property
    def network(self) -> NamespaceNetwork:
        if self._network is None:
            raise UsageError("this fault needs a cluster on a NamespaceNetwork")
        return self._network

    @property
    def backend_faults(self) -> BackendFaults:
        if self._backend_faults is None:
            raise UsageError("this fault needs a scenario with has_faulty_backend")
        return self._backend_faults

    def kill_node(self, node: NodeProcess) -> ActiveFault:
        record = self._record_node_fault("kill", node)
        node.kill()
        return ActiveFault(record, lambda: self._replace_node(node))

    def lose_node_silently(self, node: NodeProcess) -> ActiveFault:
        """Kill `node` so that no peer receives a TCP reset or an ICMP error, as when a machine loses power."""
        return self._lose_nodes(self._record_node_fault("silent-loss", node), [node])

    def lose_nodes_silently(self, nodes: Sequence[NodeProcess]) -> ActiveFault:
        """Lose all of `nodes` at the same instant."""
        return self._lose_nodes(self.record_fault("mass-loss", nodes), nodes)

    def fail_forward(self, node: NodeProcess) -> ActiveFault:
        record = self.record_fault("forward-error", [node])
        self.backend_faults.fail_forward(node)
        return ActiveFault(record, lambda: self.backend_faults.clear_fault(node))

    def hang_forward(self, node: NodeProcess) -> ActiveFault:
        record = self.record_fault("forward-hang", [node])
        self.backend_faults.hang_forward(node)
        return ActiveFault(record, lambda: self.backend_faults.clear_fault(node))

    def slow_forward(self, node: NodeProcess) -> ActiveFault:
        """Make the stage `slowdown_factor` times slower."""
        record = self.record_fault("slow", [node])
        self.backend_faults.slow_forward(node, self.slowdown_factor)
        return ActiveFault(record, lambda: self.backend_faults.clear_fault(node))

    def hang_load(self, node: NodeProcess) -> ActiveFault:
        """Restart `node` as a process that never finishes loading its stage."""
        record = self.record_fault("load-hang", [node])
        node.kill()
        loading_node = self.cluster.start_node(node.spec, config=self.backend_faults.hanging_load_config)

        def replace_node() -> None:
            record.node = [*record.nodes, *filter(None, [loading_node.node_id])]
            self._replace_node(loading_node)

        return ActiveFault(record, replace_node)

    def send_failing_request(self) -> ActiveFault:
        """Send a prompt that is longer than any in `chat`, while sequences of that length fail on every stage."""
        cluster, stages = self.cluster, self.cluster.stages
        prompt_tokens = min(FAILING_PROMPT_TOKENS, cluster.config.model.max_context_tokens - 1)
        record = self.record_fault("failing-request", [])
        for node in stages:
            self.backend_faults.fail_forward(node, prompt_tokens - 1)
        body = {"prompt": " ".join([secrets.token_urlsafe(6)] * prompt_tokens), "max_tokens": 1}
        executor = ThreadPoolExecutor(1)
        future = executor.submit(send_requests, cluster.entry_urls, cluster.api_key, [body])
        executor.shutdown(wait=False)

        def clear_faults() -> None:
            record.description = f"ended with {future.result()[0].error_code}" if future.done() else "still running"
            for node in stages:
                self.backend_faults.clear_fault(node)

        return ActiveFault(record, clear_faults)

    def roll_node(self, node: NodeProcess) -> ActiveFault:
        """Replace `node` on purpose: start the new process, then drain the old one."""
        cluster, spec = self.cluster, node.spec
        record = self.record_fault("rolling", [node])
        replacement = cluster.start_node(cluster.create_stage_spec(spec.stage_index, spec.pipeline, spec.site))
        cluster.wait_until(lambda: replacement.node_id, f"{replacement.log_path.stem} to start")
        node.drain()
        return ActiveFault(record, lambda: self._wait_for_exit(node))

    def pause_node(self, node: NodeProcess) -> ActiveFault:
        record = self._record_node_fault("pause", node)
        node.pause()
        return ActiveFault(record, node.resume)

    def pause_repeatedly(self, kind: str, node: NodeProcess, cycles: Iterable[DutyCycle]) -> ActiveFault:
        record, is_healed = self.record_fault(kind, [node]), threading.Event()

        def run_cycles() -> None:
            for cycle in cycles:
                node.pause()
                is_healed.wait(cycle.stopped_s)
                node.resume()
                if is_healed.wait(cycle.running_s) or node.is_exit_expected:
                    return

        def stop_cycles() -> None:
            is_healed.set()
            thread.join()

        thread = threading.Thread(target=run_cycles, daemon=True)
        thread.start()
        return ActiveFault(record, stop_cycles)

    def drain_node(self, node: NodeProcess) -> ActiveFault:
        record = self._record_node_fault("drain", node)
        node.drain()

        def replace_node() -> None:
            self._wait_for_exit(node)
            self._replace_node(node)

        return ActiveFault(record, replace_node)

    def restart_node(self, node: NodeProcess, disk: DiskState = "same") -> ActiveFault:
        """Kill `node`. Healing starts a process at its address. An old disk needs `LocalCluster.snapshot_disk`."""
        record = self.record_fault(f"restart-{disk}-disk" if node.spec.role == ENTRY_ROLE else "restart", [node])
        node.kill()
        return ActiveFault(record, lambda: self.cluster.restart_node(node, disk=disk))

    def partition_nodes(
        self, nodes: Sequence[NodeProcess], *, is_one_way: bool = False, kind: str = "partition"
    ) -> ActiveFault:
        """Cut `nodes` off from the other nodes, or drop only what they send to them. Clients reach both sides."""
        record = self.record_fault(f"one-way-{kind}" if is_one_way else kind, nodes)
        return ActiveFault(record, self.network.partition_hosts(_get_hosts(nodes), is_one_way=is_one_way))

    def cut_one_direction(self, node: NodeProcess, *, is_inbound: bool) -> ActiveFault:
        record = self.record_fault("one-way-cut", [node])
        return ActiveFault(record, self.network.cut_one_direction(node.spec.host, is_inbound=is_inbound))

    def drop_large_packets(self, node: NodeProcess) -> ActiveFault:
        """`node` receives heartbeats and probes, but no activation."""
        record = self.record_fault("large-packet-loss", [node])
        return ActiveFault(record, self.network.drop_large_packets(node.spec.host))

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

    def _lose_nodes(self, record: FaultRecord, nodes: Sequence[NodeProcess]) -> ActiveFault:
        for node in nodes:  # Signals arrive within microseconds of each other, whereas each rule takes milliseconds.
            node.pause()
        reconnect_functions = [self.network.isolate_host(node.spec.host) for node in nodes]
        for node in nodes:
            node.kill()

        def replace_nodes() -> None:
            for node, reconnect_host in zip(nodes, reconnect_functions, strict=True):
                if node.spec.role == ENTRY_ROLE:
                    reconnect_host()
                self._replace_node(node)

        return ActiveFault(record, replace_nodes)

    def _wait_for_exit(self, node: NodeProcess) -> None:
        self.cluster.wait_until(lambda: not node.is_running, f"{node.log_path.stem} to drain", DRAIN_TIMEOUT_S)

    def _replace_node(self, node: NodeProcess) -> None:
        self.cluster.restart_node(node, disk="empty", is_same_address=node.spec.role == ENTRY_ROLE)


def _get_hosts(nodes: Sequence[NodeProcess]) -> list[Host]:
    return [node.spec.host for node in nodes]


def _set_affinity(pid: int, cores: Sequence[int]) -> None:
    for thread in psutil.Process(pid).threads():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, cores)

"""A seeded sequence of faults, and its execution."""

import functools
import itertools
import random
import sched
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

from stagewire.errors import UsageError
from stagewire.launcher.local_cluster import ClusterError
from stagewire.launcher.node_process import NodeProcess
from stagewire.testing.checks import RESUME_DEADLINE_S
from stagewire.testing.degradation import FLAP_CYCLE, STUTTER_CYCLE, DutyCycle
from stagewire.testing.delay_relay import LinkConditions
from stagewire.testing.faults import ActiveFault, FaultInjector
from stagewire.testing.history import FaultRecord

T = TypeVar("T")

MASS_LOSS_SHARE = 0.1
RETRY_INTERVAL_S = 0.25
ENTRY_REPAIR_S = 5.0  # Between entry faults. Losing two disks before a repair is beyond the promise of two copies.


class Target(NamedTuple):
    node: NodeProcess
    successor: NodeProcess  # The next stage of its pipeline.
    minority: list[NodeProcess]  # `node`, and up to a third of the other nodes.
    seed: int


class FaultKind(NamedTuple):
    inject: Callable[[FaultInjector, Target], ActiveFault]
    is_entry_fault: bool = False
    is_mass_fault: bool = False  # It includes stages and entry nodes, and waits until no other fault is active.
    is_relay_fault: bool = False  # Its target is a node that others use as a relay.
    needs_network: bool = False
    needs_faulty_backend: bool = False
    is_loss: bool = False  # It ends with a replacement.
    is_restart: bool = False  # It ends at once.


def _inject_mass_loss(injector: FaultInjector, target: Target) -> ActiveFault:
    cluster, generator = injector.cluster, random.Random(target.seed)
    stages = generator.sample(cluster.stages, max(1, round(MASS_LOSS_SHARE * len(cluster.stages))))
    return injector.lose_nodes_silently([*stages, generator.choice(cluster.entries)])


def _inject_pipeline_partition(injector: FaultInjector, target: Target) -> ActiveFault:
    """Cut off every third pipeline and entry node, which is one whole site of a cluster with three."""
    cluster, first_index = injector.cluster, target.seed % 3
    pipelines = [nodes for _, nodes in sorted(cluster.get_ready_pipelines().items())]
    entries = sorted(cluster.entries, key=lambda entry: str(entry.spec.data_directory))
    stages = itertools.chain.from_iterable(pipelines[first_index % max(1, len(pipelines)) :: 3])
    return injector.partition_nodes([*stages, *entries[first_index::3]] or [target.node], kind="pipeline-partition")


def _inject_random_partition(injector: FaultInjector, target: Target) -> ActiveFault:
    cluster, generator = injector.cluster, random.Random(target.seed)
    samples = (generator.sample(nodes, round(len(nodes) / 3)) for nodes in (cluster.stages, cluster.entries))
    return injector.partition_nodes(list(itertools.chain.from_iterable(samples)), kind="random-partition")


def _create_cyclic_fault(kind: str, cycle: DutyCycle) -> FaultKind:
    return FaultKind(lambda injector, target: injector.pause_repeatedly(kind, target.node, itertools.repeat(cycle)))


_NODE_FAULT_KINDS = {
    "kill": FaultKind(lambda injector, target: injector.kill_node(target.node), is_loss=True),
    "silent-loss": FaultKind(
        lambda injector, target: injector.lose_node_silently(target.node), needs_network=True, is_loss=True
    ),
    "pause": FaultKind(lambda injector, target: injector.pause_node(target.node)),
    "drain": FaultKind(lambda injector, target: injector.drain_node(target.node), is_loss=True),
}
_DEGRADATION_KINDS = {
    "slow": FaultKind(lambda injector, target: injector.slow_forward(target.node), needs_faulty_backend=True),
    "stutter": _create_cyclic_fault("stutter", STUTTER_CYCLE),
    "flap": _create_cyclic_fault("flap", FLAP_CYCLE),
}
_create_entry_restart = functools.partial(FaultKind, is_entry_fault=True, is_restart=True)
_create_network_fault = functools.partial(FaultKind, needs_network=True)
_create_backend_fault = functools.partial(FaultKind, needs_faulty_backend=True)
_create_mass_fault = functools.partial(FaultKind, needs_network=True, is_mass_fault=True)
FAULT_KINDS = {
    **_NODE_FAULT_KINDS,
    "restart": FaultKind(lambda injector, target: injector.restart_node(target.node), is_restart=True),
    "rolling": FaultKind(lambda injector, target: injector.roll_node(target.node)),
    **{f"entry-{name}": kind._replace(is_entry_fault=True) for name, kind in _NODE_FAULT_KINDS.items()},
    **{
        f"relay-{name}": kind._replace(is_relay_fault=True, needs_network=True)
        for name, kind in _NODE_FAULT_KINDS.items()
    },
    "restart-same-disk": _create_entry_restart(lambda injector, target: injector.restart_node(target.node, "same")),
    "restart-old-disk": _create_entry_restart(lambda injector, target: injector.restart_node(target.node, "old")),
    "restart-empty-disk": _create_entry_restart(lambda injector, target: injector.restart_node(target.node, "empty")),
    "partition": _create_network_fault(lambda injector, target: injector.partition_nodes(target.minority)),
    "one-way-partition": _create_network_fault(
        lambda injector, target: injector.partition_nodes(target.minority, is_one_way=True)
    ),
    "one-way-cut": _create_network_fault(
        lambda injector, target: injector.cut_one_direction(target.node, is_inbound=bool(target.seed % 2))
    ),
    "large-packet-loss": _create_network_fault(lambda injector, target: injector.drop_large_packets(target.node)),
    "tcp-block": _create_network_fault(lambda injector, target: injector.block_tcp(target.node, target.successor)),
    "delay": _create_network_fault(
        lambda injector, target: injector.delay_nodes([target.node], LinkConditions(seed=target.seed))
    ),
    "cpu-saturation": FaultKind(lambda injector, target: injector.saturate_cpu(target.node)),
    "forward-error": _create_backend_fault(lambda injector, target: injector.fail_forward(target.node)),
    "forward-hang": _create_backend_fault(lambda injector, target: injector.hang_forward(target.node)),
    "load-hang": _create_backend_fault(lambda injector, target: injector.hang_load(target.node)),
    "failing-request": _create_backend_fault(lambda injector, target: injector.send_failing_request()),
    "mass-loss": _create_mass_fault(_inject_mass_loss, is_loss=True),
    "pipeline-partition": _create_mass_fault(_inject_pipeline_partition),
    "random-partition": _create_mass_fault(_inject_random_partition),
    **_DEGRADATION_KINDS,
}
FAULT_GROUPS = {
    "none": [],
    "process": [
        name
        for name, kind in FAULT_KINDS.items()
        if not kind.needs_network
        and not kind.needs_faulty_backend
        and name not in ("cpu-saturation", *_DEGRADATION_KINDS)
    ],
    "model": [name for name, kind in FAULT_KINDS.items() if kind.needs_faulty_backend and name != "slow"],
    "degraded": list(_DEGRADATION_KINDS),
    "mass": [name for name, kind in FAULT_KINDS.items() if kind.is_mass_fault],
    "churn": ["kill", "silent-loss", "pause", "drain", "partition"],
    "relay": [name for name, kind in FAULT_KINDS.items() if kind.is_relay_fault],
    "all": [name for name, kind in FAULT_KINDS.items() if not kind.is_relay_fault],
}


class PlannedFault(NamedTuple):
    kind: str
    stage_index: int
    seed: int  # Selects the pipeline or the entry node, among those that are ready when the fault is due.


@dataclass(frozen=True)
class FaultTiming:
    interval_s: float = 5.0
    duration_s: float = 10.0  # Of a fault that loses no node.
    replacement_delay_s: float = 40.0

    def get_duration_s(self, kind: FaultKind) -> float:
        return 0.0 if kind.is_restart else self.replacement_delay_s if kind.is_loss else self.duration_s

    def estimate_total_s(self, plan: Sequence[PlannedFault]) -> float:
        durations = (self.get_duration_s(FAULT_KINDS[fault.kind]) for fault in plan)
        return max((number * self.interval_s + duration_s for number, duration_s in enumerate(durations, 1)), default=0)


def parse_fault_kinds(text: str) -> list[str]:
    """Expand a comma-separated list of kinds and groups."""
    names = [name.strip() for name in text.split(",") if name.strip()]
    kinds = [kind for name in names for kind in FAULT_GROUPS.get(name, [name])]
    if unknown := [kind for kind in kinds if kind not in FAULT_KINDS]:
        raise UsageError(f"unknown fault kind {unknown[0]!r}; choose from {', '.join([*FAULT_GROUPS, *FAULT_KINDS])}")
    return kinds


def plan_faults(kinds: Sequence[str], fault_count: int, stage_count: int, seed: int) -> list[PlannedFault]:
    """Spread the faults evenly over `kinds`, and those of each kind evenly over the stage indexes."""
    generator = random.Random(seed)

    def cycle_shuffled(items: Sequence[T]) -> Iterator[T]:
        while items:
            yield from generator.sample(items, len(items))

    stage_indexes = {kind: cycle_shuffled(range(stage_count)) for kind in kinds}
    return [
        PlannedFault(kind, next(stage_indexes[kind]), generator.getrandbits(32))
        for kind in itertools.islice(cycle_shuffled(kinds), fault_count)
    ]


class ScheduleRunner:
    """A fault that has no target when it is due waits for one, and postpones those after it."""

    def __init__(
        self,
        injector: FaultInjector,
        plan: Sequence[PlannedFault],
        timing: FaultTiming,
        report_fault: Callable[[FaultRecord], None] = lambda record: None,
    ) -> None:
        self._injector = injector
        self._cluster = injector.cluster
        self._plan = plan
        self._timing = timing
        self._report_fault = report_fault
        self._scheduler = sched.scheduler()
        self._records: list[FaultRecord] = []
        self._entry_urls = set(self._cluster.entry_urls)

    def run(self) -> None:
        """Return once every fault has been injected and healed."""
        if any(fault.kind == "restart-old-disk" for fault in self._plan):
            for entry in self._cluster.entries:
                self._cluster.snapshot_disk(entry)
        if self._plan:
            self._scheduler.enter(self._timing.interval_s, 1, self._inject_fault, (0,))
        self._scheduler.run()

    def _inject_fault(self, index: int) -> None:
        planned = self._plan[index]
        kind = FAULT_KINDS[planned.kind]
        if (target := self._select_target(planned)) is None:
            if self._records and not self._get_faulty_labels(RESUME_DEADLINE_S):
                raise ClusterError(f"the cluster is not ready {RESUME_DEADLINE_S:g} s after the last fault ended")
            self._scheduler.enter(RETRY_INTERVAL_S, 1, self._inject_fault, (index,))
            return
        fault = kind.inject(self._injector, target)
        if fault.record.nodes and not (kind.is_entry_fault or kind.is_mass_fault or kind.is_relay_fault):
            fault.record.description = f"stage index {planned.stage_index}: {fault.record.description}"
        self._records.append(fault.record)
        self._report_fault(fault.record)
        self._scheduler.enter(self._timing.get_duration_s(kind), 0, fault.heal)
        if index + 1 < len(self._plan):
            self._scheduler.enter(self._timing.interval_s, 1, self._inject_fault, (index + 1,))

    def _get_faulty_labels(self, age_s: float) -> set[str]:
        """Return the node ids and URLs of the faults that are active, or ended less than `age_s` ago."""
        recent = [record for record in self._records if not record.ended_at or time.time() - record.ended_at < age_s]
        return {label for record in recent for label in record.nodes}

    def _select_target(self, planned: PlannedFault) -> Target | None:
        cluster, generator = self._cluster, random.Random(planned.seed)
        entries = cluster.entries
        are_entries_intact = self._entry_urls.isdisjoint(self._get_faulty_labels(ENTRY_REPAIR_S))
        if FAULT_KINDS[planned.kind].is_entry_fault:
            if not are_entries_intact or not entries or not all(entry.node_id for entry in entries):
                return None
            entry = generator.choice(entries)
            return Target(entry, entry, [entry], planned.seed)
        faulty_labels = self._get_faulty_labels(0.0)
        if FAULT_KINDS[planned.kind].is_relay_fault:
            relays = [node for node in cluster.list_used_relays() if node.node_id not in faulty_labels]
            if not (relays := [node for node in relays if are_entries_intact or node not in entries]):
                return None
            relay = generator.choice(relays)
            return Target(relay, relay, [relay], planned.seed)
        if FAULT_KINDS[planned.kind].is_mass_fault and (faulty_labels or not are_entries_intact):
            return None
        observer = next((entry for entry in entries if entry.url not in faulty_labels), None)
        pipelines = [
            nodes
            for _, nodes in sorted(cluster.get_ready_pipelines(observer).items())
            if faulty_labels.isdisjoint(node.node_id for node in nodes)
        ]
        if not pipelines:
            return None
        nodes = generator.choice(pipelines)
        node = nodes[planned.stage_index]
        others = [stage for stage in cluster.stages if stage is not node]
        minority = [node, *generator.sample(others, generator.randint(0, len(others) // 3))]
        if are_entries_intact and len(entries) > 2 and generator.random() < 0.5:
            minority.append(generator.choice(entries))
        return Target(node, nodes[(planned.stage_index + 1) % len(nodes)], minority, planned.seed)

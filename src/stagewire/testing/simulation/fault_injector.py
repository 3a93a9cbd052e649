"""Injects a run's faults at random, and undoes each after a random time or when the run heals."""

import itertools
import math
from collections.abc import Callable, Sequence
from functools import partial

from stagewire.launcher.event_logs import Event
from stagewire.testing.degradation import FLAP_CYCLE, STUTTER_CYCLE
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.disk import SimulatedDisk
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.machine import EntryMachine, Machine, StageMachine
from stagewire.testing.simulation.shape import RunShape
from stagewire.testing.simulation.sites import SiteTable
from stagewire.testing.simulation.storage_checks import can_lose_stores, read_durable_rows
from stagewire.transport.interface import NodeId

Undo = Callable[[], object]

_STAGE_KINDS = ("forward_error", "forward_hang", "load_hang", "payload_cut", "slow_stage")
_SINGLE_PROCESS_KINDS = ("kill", "silent_loss", "pause", "drain", "cpu_saturation", "stutter", *_STAGE_KINDS)
_TRIGGER_EVENTS = (
    "name_claimed",
    "epoch_aborted",
    "epoch_started",
    "attempt_started",
    "client_attached",
    "client_cancelled",
    "request_taken_over",
    "store_lost",
    "store_retired",
)
_MAX_TRIGGERED_FAULTS = 10
_MAX_STAGE_NODES = 12
_MAX_DELAY_BEFORE_SLOWDOWN_MS = 101
_MIN_UNIQUE_BYTES = 16  # A shorter stored value may also occur elsewhere in the database file.
DRAIN_TIMEOUT_S = 25.0
MIN_DISK_LOSS_INTERVAL_S = 15.0  # Longer than an acknowledgement from the lost disk can be in flight.


def _read_stored_values(disk: SimulatedDisk) -> list[bytes]:
    return [row.body for row in read_durable_rows(disk) if len(row.body) >= _MIN_UNIQUE_BYTES]


class FaultInjector:
    """`_inject_KIND` returns the function that undoes the fault, or None if the fault does not apply now."""

    def __init__(self, cluster: SimulatedCluster, shape: RunShape, sites: SiteTable, violations: list[str]) -> None:
        self.fault_count = 0
        self.lost_addresses: set[str] = set()  # Of the entry nodes whose disks were destroyed.
        self._cluster = cluster
        self._world = cluster.world
        self._network = cluster.network
        self._shape = shape
        self._sites = sites
        self._violations = violations
        self._random = cluster.world.create_random()
        self._undo_functions: dict[int, Undo] = {}
        self._entry_fault_numbers: list[int] = []
        self._snapshots: dict[SimulatedDisk, list[SimulatedDisk]] = {}
        self._disk_lost_at = float("-inf")
        self._changed_at = 0.0  # When a fault last ended, or a node last started.
        self._abandoned_entries: list[EntryMachine] = []  # An empty disk has replaced each one's.
        self._discarded_disks: list[SimulatedDisk] = []
        self._damaged_values: set[bytes] = set()
        self._displaced_stages: dict[int, StageMachine] = {}  # By pipeline.
        self._timer = self._world.call_later(shape.start_spread_s + self._random.uniform(0.1, 6), self._handle_timer)
        self._remaining_trigger_count = _MAX_TRIGGERED_FAULTS
        self._world.event_callbacks.append(self._handle_event)

    def has_entry_fault(self) -> bool:
        """Return whether an active fault can affect an entry node."""
        return any(number in self._undo_functions for number in self._entry_fault_numbers)

    def has_entry_fault_after(self, fault_number: int) -> bool:
        return any(number > fault_number for number in self._entry_fault_numbers)

    def has_recent_fault(self) -> bool:
        """Return whether the cluster may still be recovering from a fault, or from the start of its nodes."""
        is_active = self._undo_functions or any(machine.is_draining for machine in self._cluster.live_machines)
        return bool(is_active) or self._world.now < self._changed_at + MIN_DISK_LOSS_INTERVAL_S

    def find_damaged_copies(self) -> list[str]:
        return [
            f"I7: {entry.host} has not repaired a damaged copy"
            for entry in self._cluster.entries
            if self._damaged_values and not self._damaged_values.isdisjoint(_read_stored_values(entry.disk))
        ]

    def heal(self) -> None:
        """Undo every fault, and wait for the drains in progress."""
        self._timer.cancel()
        self._remaining_trigger_count = 0
        for number in list(self._undo_functions):
            self._undo_fault(number)
        self._world.run_until(
            lambda: not any(machine.is_draining for machine in self._cluster.live_machines), DRAIN_TIMEOUT_S + 1, 0.1
        )

    def _handle_event(self, event: Event) -> None:
        if event["event"] == "node_started":
            self._changed_at = self._world.now
        if event["event"] == "epoch_started" and (stage := self._displaced_stages.pop(event["pipeline"], None)):
            self._world.call_later(0, stage.process.resume)
        if event["event"] in _TRIGGER_EVENTS and self._random.random() < self._shape.trigger_probability:
            node_id = self._random.choice((event["node_id"], None))
            self._world.call_later(10 ** self._random.uniform(-4, -0.5), self._inject_triggered_fault, node_id)

    def _inject_triggered_fault(self, node_id: NodeId | None) -> None:
        if self._remaining_trigger_count:
            fault_count = self.fault_count
            self._inject_fault(node_id)
            if self.fault_count > fault_count or not self._shape.targets_stores:
                self._remaining_trigger_count -= 1

    def _handle_timer(self) -> None:
        random, shape = self._random, self._shape
        # A fault that follows another at once hits the recovery from the first.
        delay_s = (
            random.uniform(0, 0.03) if random.random() < 0.15 else random.expovariate(1 / shape.mean_fault_interval_s)
        )
        self._timer = self._world.call_later(delay_s, self._handle_timer)
        self._inject_fault(None)

    def _inject_fault(self, preferred_id: NodeId | None) -> None:
        random, shape = self._random, self._shape
        for entry in self._cluster.entries:
            self._snapshots.setdefault(entry.disk, []).append(entry.disk.create_snapshot())
        kind = random.choices(list(shape.fault_weights), list(shape.fault_weights.values()))[0]
        machines: Sequence[Machine] = self._cluster.live_machines
        if kind in _STAGE_KINDS:
            machines = self._cluster.stages
        elif shape.targets_stores or kind.endswith("_disk") or kind in ("clock_step", "clock_ahead", "drain_command"):
            machines = self._cluster.entries
        targets = [machine for machine in machines if machine.is_started and not machine.is_draining]
        if not targets:
            return
        target = random.choice([machine for machine in targets if machine.node_id == preferred_id] or targets)
        if undo := getattr(self, f"_inject_{kind}")(target):
            self.fault_count += 1
            self._world.write_event("fault_injected", number=self.fault_count, kind=kind, host=target.host)
            self._undo_functions[self.fault_count] = undo
            if isinstance(target, EntryMachine) or kind not in _SINGLE_PROCESS_KINDS:
                self._entry_fault_numbers.append(self.fault_count)
            duration_s = shape.max_fault_duration_s * random.random() ** 2
            self._world.call_later(duration_s, self._undo_fault, self.fault_count)

    def _undo_fault(self, number: int) -> None:
        if undo := self._undo_functions.pop(number, None):
            self._world.write_event("fault_undone", number=number)
            self._changed_at = self._world.now
            undo()

    def _inject_kill(self, target: Machine) -> Undo:
        target.process.kill()
        return self._plan_replacement(target)

    def _inject_silent_loss(self, target: Machine) -> Undo:
        if isinstance(target, EntryMachine):
            target.lose_power()
        else:
            target.process.kill(silent=True)
        return self._plan_replacement(target)

    def _inject_drain(self, target: Machine) -> Undo | None:
        if target.process.is_paused:
            return None
        target.drain()
        self._world.call_later(DRAIN_TIMEOUT_S, self._check_exit, target)
        return self._plan_replacement(target)

    def _inject_mass_drain(self, target: Machine) -> Undo:
        entries = self._sample_machines(self._cluster.entries, self._random.randint(2, 8))
        undo_functions = list(filter(None, map(self._inject_drain, entries)))
        return lambda: [undo() for undo in undo_functions]

    def _inject_drain_command(self, target: EntryMachine) -> Undo | None:
        """The operator discards the disk once `stagewire drain` has succeeded, unless it is the last running store.

        That store may have the only tombstone of a request that a stopped node still stores.
        """
        if target.process.is_paused or any(entry.is_draining for entry in self._cluster.entries):
            return None
        target.drain(is_command=True)
        if len(self._cluster.entries) == 1:
            return self._plan_replacement(target)
        self._discarded_disks.append(target.disk)
        return self._plan_replacement(target, SimulatedDisk(self._world))

    def _check_exit(self, target: Machine) -> None:
        if target.process.is_alive:
            self._violations.append(f"drain: {target.host} did not exit within {DRAIN_TIMEOUT_S:g} s")

    def _inject_pause(self, target: Machine) -> Undo:
        target.process.pause()
        return target.process.resume

    def _inject_cpu_saturation(self, target: Machine) -> Undo:
        durations_s = (self._random.uniform(0, max_s) for max_s in itertools.cycle((0.3, 0.1)))
        return self._cluster.pause_repeatedly(target, durations_s)

    def _inject_stutter(self, target: Machine) -> Undo:
        return self._cluster.pause_repeatedly(target, itertools.cycle(STUTTER_CYCLE))

    def _inject_flap(self, target: Machine) -> Undo:
        durations_s = (self._random.uniform(0, 2 * mean_s) for mean_s in itertools.cycle(FLAP_CYCLE))
        return self._cluster.cut_repeatedly(target.host, durations_s)

    def _inject_slow_stage(self, target: StageMachine) -> Undo | None:
        if target.compute.delay_ms > _MAX_DELAY_BEFORE_SLOWDOWN_MS:
            return None  # The factors of several faults multiply.
        return target.slow_down(self._random.choice((2, 10, 20)))

    def _inject_forward_error(self, target: StageMachine) -> Undo:
        target.set_failing(True)
        return partial(target.set_failing, False)

    def _inject_forward_hang(self, target: StageMachine) -> Undo:
        target.set_hung(True)
        return partial(target.set_hung, False)

    def _inject_load_hang(self, target: StageMachine) -> Undo:
        target.process.kill()
        stage = self._cluster.start_stage(target.stage_index, target.pipeline, host=target.host, site=target.site)
        return self._inject_forward_hang(stage)

    def _inject_payload_cut(self, target: StageMachine) -> Undo:
        return partial(self._network.remove_rule, self._cluster.block_payloads(target.host))

    def _inject_mass_loss(self, target: Machine) -> Undo:
        """A tenth of the stages, at least two, and one entry node vanish at once."""
        stages = self._cluster.stages
        victims = [*self._sample_machines(stages, max(2, len(stages) // 10))]
        victims += self._sample_machines(self._cluster.entries, 1)
        undo_functions = [self._inject_silent_loss(victim) for victim in victims]
        return lambda: [undo() for undo in undo_functions]

    def _inject_clock_step(self, target: EntryMachine) -> Undo:
        """The wall clock jumps, by up to twice the retention period, and later jumps back."""
        clock, step_s = target.process.clock, self._random.choice((-1, 1)) * self._random.choice((90, 7200))
        clock.unix_offset_s += step_s
        return lambda: setattr(clock, "unix_offset_s", clock.unix_offset_s - step_s)

    def _inject_clock_ahead(self, target: EntryMachine) -> Undo:
        """The node restarts with a wall clock that is ahead by almost the retention period."""
        target.process.kill()
        return self._plan_replacement(target, clock_offset_s=self._shape.config.entry.retention_s - 10)

    def _inject_address_reuse(self, target: Machine) -> Undo | None:
        """A new process takes the stage's address, while the old one keeps its lease and its buffered input.

        The old one resumes at the latest when its pipeline starts another epoch, which its lease must not outlast.
        """
        if not isinstance(target, StageMachine):
            return None
        target.process.pause()
        target.process.endpoint.release_address(silent=True)
        self._cluster.start_stage(target.stage_index, target.pipeline, host=target.host, site=target.site)
        self._world.call_later(self._random.uniform(0, 8), target.process.resume)
        for start in self._world.get_events("epoch_started"):
            if target.node_id in start["members"]:
                self._displaced_stages[start["pipeline"]] = target
        return target.process.kill

    def _inject_duplicate_stage(self, target: Machine) -> Undo | None:
        """A second node starts with the stage's options, cut off from some or all of the cluster."""
        if not isinstance(target, StageMachine) or len(self._cluster.stages) >= _MAX_STAGE_NODES:
            return None
        host = self._sites.add_host("stage", target.site)
        self._cluster.start_stage(target.stage_index, target.pipeline, host=host, site=target.site)
        return self._inject_partition(self._cluster.machines[-1])

    def _inject_power_loss(self, target: Machine) -> Undo:
        entries = self._cluster.entries
        for entry in entries:
            entry.lose_power()
        undo_functions = [self._plan_replacement(entry) for entry in entries if not entry.is_draining]
        return lambda: [undo() for undo in undo_functions]

    def _inject_empty_disk(self, target: EntryMachine) -> Undo | None:
        return self._replace_disk(target, SimulatedDisk(self._world))

    def _inject_old_disk(self, target: EntryMachine) -> Undo | None:
        return self._replace_disk(target, self._random.choice(self._snapshots[target.disk]))

    def _replace_disk(self, target: EntryMachine, disk: SimulatedDisk) -> Undo | None:
        if not self._can_lose_copies(target):
            return None
        self._disk_lost_at = self._world.now
        target.process.kill(silent=self._random.random() < 0.5)
        return self._plan_replacement(target, disk)

    def _inject_damaged_disk(self, target: EntryMachine) -> Undo | None:
        """One bit of a stored request or output flips while the node is down."""
        values = [value for value in _read_stored_values(target.disk) if value in target.disk.image]
        if not values or not self._can_lose_copies(target):
            return None
        self._disk_lost_at = self._world.now
        target.process.kill()
        value = self._random.choice(values)
        index = self._random.randrange(len(value))
        target.disk.flip_bit(value, index)
        self._damaged_values.add(value[:index] + bytes([value[index] ^ 1]) + value[index + 1 :])
        return self._plan_replacement(target)

    def _can_lose_copies(self, *targets: EntryMachine) -> bool:
        """Answers are exact only while a majority of each group keeps its rows, so each loss must be repaired first."""
        is_due = self._world.now - self._disk_lost_at >= MIN_DISK_LOSS_INTERVAL_S
        return is_due and can_lose_stores(self._cluster, targets) and not self.find_damaged_copies()

    def _inject_double_loss(self, target: EntryMachine) -> Undo | None:
        others = [entry for entry in self._cluster.entries if entry is not target]
        if len(others) < 4:
            return None
        victims = [target, self._random.choice(others)]
        return self._destroy_machines(victims) if self._can_lose_copies(*victims) else None

    def _inject_site_loss(self, target: EntryMachine) -> Undo | None:
        """Only in a cluster with no recent fault, because an acknowledgement does not wait for silent sites."""
        entries = [entry for entry in self._cluster.entries if entry.site == target.site]
        if len(self._sites.hosts) < 3 or self.has_recent_fault() or not self._can_lose_copies(*entries):
            return None
        return self._destroy_machines([each for each in self._cluster.live_machines if each.site == target.site])

    def _destroy_machines(self, machines: Sequence[Machine]) -> Undo:
        """Their disks and their packets in flight are lost too."""
        self._disk_lost_at = self._world.now
        for machine in machines:
            machine.process.kill(silent=True)
        node_ids = {machine.node_id for machine in machines}
        for other in self._cluster.live_machines:
            for connection in other.process.endpoint.connections:
                if connection.peer_id in node_ids:
                    connection.reset()
        undo_functions = [self._plan_replacement(machine, SimulatedDisk(self._world)) for machine in machines]
        return lambda: [undo() for undo in undo_functions]

    def _inject_returning_disk(self, target: EntryMachine) -> Undo | None:
        """A disk that was drained or given up as lost starts again, at a new address."""
        if not self._abandoned_entries or not self._can_lose_copies():
            return None
        entry = self._abandoned_entries.pop(self._random.randrange(len(self._abandoned_entries)))
        entry.disk.lose_power()
        entry.disk.is_unreadable = False
        self._disk_lost_at = self._world.now
        self._discarded_disks = [disk for disk in self._discarded_disks if disk is not entry.disk]
        self._cluster.start_entry(entry.disk, host=self._sites.add_host("entry", entry.site), site=entry.site)
        return lambda: None

    def _inject_failing_disk(self, target: EntryMachine) -> Undo:
        target.disk.failing_fsync_count = self._random.choice((1, 1, 3, 20))
        return partial(setattr, target.disk, "failing_fsync_count", 0)

    def _inject_full_disk(self, target: EntryMachine) -> Undo:
        target.disk.is_full = True
        return partial(setattr, target.disk, "is_full", False)

    def _inject_slow_disk(self, target: EntryMachine) -> Undo:
        target.disk.fsync_latency_s = self._random.choice((0.1, 1.0, 4.0))
        return partial(setattr, target.disk, "fsync_latency_s", 0.002)

    def _inject_hung_disk(self, target: EntryMachine) -> Undo:
        target.disk.is_hung = True
        return partial(setattr, target.disk, "is_hung", False)

    def _inject_unreadable_disk(self, target: EntryMachine) -> Undo:
        """Every read fails on some or all disks, although their files are intact."""
        entries = [entry for entry in self._cluster.entries if entry.is_started]
        disks = [entry.disk for entry in entries if entry is target or self._random.random() < 0.5]
        for disk in disks:
            disk.is_unreadable = True
        undo_functions = [partial(setattr, disk, "is_unreadable", False) for disk in disks]
        return lambda: [undo() for undo in undo_functions]

    def _inject_forget(self, target: EntryMachine) -> Undo | None:
        """The operator forgets the destroyed machines in the middle of the other faults."""
        entries = (each for each in self._cluster.machines if isinstance(each, EntryMachine))
        last_entries = {entry.process.address: entry for entry in entries}  # An address may have been used again.
        if not (
            addresses := sorted(each for each in self.lost_addresses if last_entries[each] in self._abandoned_entries)
        ):
            return None
        target.process.spawn(target.node.forget_stores(addresses))
        return lambda: None

    def _inject_entry_partition(self, target: Machine) -> Undo:
        """Each side has half of the entry nodes."""
        stages = self._sample_machines(self._cluster.stages, self._random.randint(0, len(self._cluster.stages)))
        return self._cut_off_with_entries(stages, divisor=2)

    def _inject_partition(self, target: Machine) -> Undo:
        return self._cut_links(*self._split_hosts(target))

    def _inject_pipeline_partition(self, target: Machine) -> Undo | None:
        """One whole pipeline and a third of the entry nodes are cut off."""
        if not (starts := self._world.get_events("epoch_started")):
            return None
        member_ids = self._random.choice(list({start["pipeline"]: start for start in starts}.values()))["members"]
        return self._cut_off_with_entries([stage for stage in self._cluster.stages if stage.node_id in member_ids])

    def _inject_random_partition(self, target: Machine) -> Undo:
        stages = self._cluster.stages
        return self._cut_off_with_entries(self._sample_machines(stages, math.ceil(len(stages) / 3)))

    def _cut_off_with_entries(self, stages: Sequence[Machine], divisor: int = 3) -> Undo:
        entries = self._sample_machines(self._cluster.entries, math.ceil(len(self._cluster.entries) / divisor))
        side = [machine.host for machine in (*stages, *entries)]
        return self._cut_links(side, [machine.host for machine in self._cluster.machines if machine.host not in side])

    def _sample_machines(self, machines: Sequence[Machine], count: int) -> list[Machine]:
        candidates = [machine for machine in machines if machine.is_started and not machine.is_draining]
        return self._random.sample(candidates, min(count, len(candidates)))

    def _inject_one_way_cut(self, target: Machine) -> Undo:
        sources, destinations = self._random.sample(self._split_hosts(target), 2)
        return self._cut_links(sources, destinations, one_way=True)

    def _inject_tcp_cut(self, target: Machine) -> Undo:
        others = [machine.host for machine in self._cluster.live_machines if machine is not target]
        count = min(self._random.choice((1, 2, len(others))), len(others))
        return self._cut_links([target.host], self._random.sample(others, count), udp=False)

    def _inject_tcp_reject(self, target: Machine) -> Undo | None:
        """A firewall resets the connections to some entry nodes."""
        if not (others := [entry.host for entry in self._cluster.entries if entry is not target]):
            return None
        hosts = self._random.sample(others, self._random.randint(1, len(others)))
        self._world.write_event("links_rejected", sources=[target.host], destinations=hosts)
        return partial(self._network.remove_rule, self._network.reject_connections(target.host, hosts))

    def _inject_connection_reset(self, target: Machine) -> Undo:
        probability = self._random.choice((0.2, 1.0))
        for connection in list(target.process.endpoint.connections):
            if self._random.random() < probability:
                connection.reset()
        return lambda: None

    def _inject_relay_link(self, target: Machine) -> Undo | None:
        if any(
            self._network.get_conditions(target.host, other.host).delay_s > 0.25 for other in self._cluster.machines
        ):
            return None  # The delays of rules add up.
        conditions = LinkConditions(
            delay_s=self._random.uniform(0.1, 0.15),
            jitter_s=0.05,
            loss_rate=self._random.choice((0.0, 0.01, 0.05)),
            duplication_rate=0.01,
            bytes_per_s=self._random.choice((1e6, 1e8)),
        )
        return partial(self._network.remove_rule, self._network.add_conditions(conditions, target.host))

    def _split_hosts(self, target: Machine) -> tuple[list[str], list[str]]:
        share = self._random.choice((0.0, 0.3, 0.5))
        hosts = dict.fromkeys(machine.host for machine in self._cluster.machines)
        side = [host for host in hosts if host == target.host or self._random.random() < share]
        return side, list(itertools.filterfalse(side.__contains__, hosts))

    def _cut_links(self, sources: list[str], destinations: list[str], **options: bool) -> Undo:
        self._world.write_event("links_cut", sources=sources, destinations=destinations, **options)
        return partial(self._network.remove_rule, self._network.cut_links(sources, destinations, **options))

    def _plan_replacement(
        self, target: Machine, disk: SimulatedDisk | None = None, clock_offset_s: float = 0.0
    ) -> Undo:
        """Seeds keep their address. An entry node keeps its disk, unless `disk` replaces it."""
        keeps_address = target.process.address in self._cluster.seeds or self._random.random() < 0.5

        def start_replacement() -> None:
            is_stage = isinstance(target, StageMachine)
            if target.process.is_alive and (keeps_address or not is_stage):
                self._world.call_later(0.05, start_replacement)
                return
            host = target.host if keeps_address else self._sites.add_host("stage" if is_stage else "entry", target.site)
            if isinstance(target, StageMachine):
                self._cluster.start_stage(target.stage_index, target.pipeline, host=host, site=target.site)
            else:
                target.disk.is_full, target.disk.failing_fsync_count = False, 0  # Either makes a start fail.
                target.disk.is_unreadable = False
                if is_interrupted := target.disk in self._discarded_disks and not target.has_drained:
                    self._discarded_disks.remove(target.disk)
                next_disk = target.disk if disk is None or is_interrupted else disk
                if not next_disk.image and next_disk is not target.disk:
                    self._abandoned_entries.append(target)
                    if not target.has_drained:
                        self.lost_addresses.add(target.process.address)
                entry = self._cluster.start_entry(next_disk, host=host, site=target.site)
                entry.process.clock.unix_offset_s += clock_offset_s

        return start_replacement

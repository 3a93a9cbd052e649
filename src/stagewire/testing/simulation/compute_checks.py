"""Observes every forward pass from inside the model, so that I4 to I6 do not rely on what a stage reports."""

from dataclasses import dataclass

from msgspec.structs import replace
from xxhash import xxh3_64

from stagewire.launcher.event_logs import Event
from stagewire.model.synthetic import SyntheticCache, SyntheticStage
from stagewire.testing.simulation.client import SimulatedClient
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.machine import Machine, StageMachine
from stagewire.testing.simulation.world import SimulatedProcess
from stagewire.transport.interface import NodeId


class ComputeChecker:
    """Create it before the first node starts, and pass each new client to `add_reference_states`."""

    def __init__(self, cluster: SimulatedCluster, violations: list[str]) -> None:
        self._cluster = cluster
        self._violations = violations
        model = cluster.config.model
        self._stages = [SyntheticStage(model, stage_index) for stage_index in range(model.stage_count)]
        self._reference_states: set[tuple[int, int]] = set()  # Stage index and digest of the KV cache.
        self._current_epochs: dict[NodeId, Event] = {}
        self._started_epochs: dict[tuple[int, int], Event] = {}
        self._superseded_epochs: set[tuple[int, int]] = set()
        cluster.world.event_callbacks.append(self._handle_event)
        cluster.start_callbacks.append(self._observe_passes)

    def add_reference_states(self, client: SimulatedClient) -> None:
        prompt_ids = client.record.prompt_ids
        # Stages know nothing of stop strings, so they may run past one.
        output = self._cluster.reference.generate(prompt_ids, replace(client.record.sampling, stop=()))
        caches = [stage.create_cache(()) for stage in self._stages]
        for token_id in prompt_ids + output.token_ids:
            activation = self._stages[0].embed_tokens([token_id])
            for stage_index, cache in enumerate(caches):
                self._stages[stage_index].forward([cache], [1], activation)
                self._reference_states.add((stage_index, cache.digest.intdigest()))

    def is_reference_state(self, stage_index: int, cache: SyntheticCache, row_count: int) -> bool:
        """Return whether the first `row_count` rows of `cache` are those of a reference run."""
        digest = cache.digest
        if row_count != cache.row_count:
            rows = b"".join([*(memoryview(block) for block in cache.blocks), *cache.open_rows])
            digest = xxh3_64(rows[: row_count * self._cluster.config.model.kv_bytes_per_token])
        return (stage_index, digest.intdigest()) in self._reference_states

    def check_epoch(self, process: SimulatedProcess) -> None:
        start = self._current_epochs.get(process.node_id)
        if start is None:
            self.add_violation("I4", process, "computed outside any epoch")
        elif (start["pipeline"], start["epoch"]) in self._superseded_epochs:
            self.add_violation("I4", process, f"computed in the superseded epoch {start['epoch']}")

    def add_violation(self, invariant: str, process: SimulatedProcess, description: str) -> None:
        self._violations.append(f"{invariant}: at {self._cluster.world.now:.3f} s, {process.host} {description}")

    def _observe_passes(self, machine: Machine) -> None:
        if isinstance(machine, StageMachine):
            has_drafts = self._cluster.config.model.draft_acceptance is not None
            machine.backend.observer = _StageObserver(self, machine, has_drafts)

    def _handle_event(self, event: Event) -> None:
        if event["event"] == "epoch_ended":
            del self._current_epochs[event["node_id"]]
        elif event["event"] == "epoch_started":
            self._current_epochs[event["node_id"]] = event
            self._add_epoch(event)

    def _add_epoch(self, start: Event) -> None:
        if self._started_epochs.setdefault((start["pipeline"], start["epoch"]), start) is not start:
            return
        for (pipeline, epoch), other in self._started_epochs.items():
            if other is not start and pipeline == start["pipeline"] and set(other["members"]) & set(start["members"]):
                self._superseded_epochs.add((pipeline, min(epoch, start["epoch"])))


@dataclass(frozen=True, slots=True)
class _StageObserver:
    checker: ComputeChecker
    machine: StageMachine
    has_drafts: bool

    def check_pass(self, stage_index: int, cache: SyntheticCache, position_count: int) -> None:
        """Only the first position of a segment is never a draft. The next segment's check covers those that remain."""
        if not self._is_probing():
            self.checker.check_epoch(self.machine.process)
            row_count = cache.row_count - (position_count - 1 if self.has_drafts else 0)
            if not self.checker.is_reference_state(stage_index, cache, row_count):
                self._add_violation("I5", f"reached a KV state of {row_count} rows that no reference run has")

    def check_read(self, stage_index: int, cache: SyntheticCache, row_count: int) -> None:
        is_checked = self.has_drafts and not self._is_probing()  # Otherwise `check_pass` has covered every row.
        if is_checked and not self.checker.is_reference_state(stage_index, cache, row_count):
            self._add_violation("I6", f"stored a KV state of {row_count} rows that no reference run has")

    def check_truncation(self, row_count: int, shared_count: int) -> None:
        if row_count < shared_count:
            self._add_violation("I6", f"rewound to {row_count} rows, after it had shared {shared_count}")

    def _is_probing(self) -> bool:
        """A probe belongs to no request and no epoch."""
        return self.machine.node.stage.worker.is_probing

    def _add_violation(self, invariant: str, description: str) -> None:
        self.checker.add_violation(invariant, self.machine.process, description)

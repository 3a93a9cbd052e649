"""Observes every forward pass from inside the model, so that I4 to I6 do not rely on what a stage reports."""

from functools import partial

from msgspec.structs import replace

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

    def _observe_passes(self, machine: Machine) -> None:
        if isinstance(machine, StageMachine):
            machine.backend.handle_pass = partial(self._check_pass, machine)

    def _check_pass(self, machine: StageMachine, stage_index: int, cache: SyntheticCache) -> None:
        if machine.node.stage.worker.is_probing:  # A probe belongs to no request and no epoch.
            return
        process = machine.process
        start = self._current_epochs.get(process.node_id)
        if start is None:
            self._add_violation("I4", process, "computed outside any epoch")
        elif (start["pipeline"], start["epoch"]) in self._superseded_epochs:
            self._add_violation("I4", process, f"computed in the superseded epoch {start['epoch']}")
        if (stage_index, cache.digest.intdigest()) not in self._reference_states:
            self._add_violation(
                "I5", process, f"reached a KV state of {cache.row_count} rows that no reference run has"
            )

    def _add_violation(self, invariant: str, process: SimulatedProcess, description: str) -> None:
        self._violations.append(f"{invariant}: at {self._cluster.world.now:.3f} s, {process.host} {description}")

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

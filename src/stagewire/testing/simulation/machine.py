"""One simulated process that runs a production node."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

from msgspec.structs import force_setattr

from stagewire.config import ComputeConfig
from stagewire.node.base import Node
from stagewire.node.entry_node import EntryNode
from stagewire.node.stage_node import StageNode
from stagewire.testing.simulation.backend import SimulatedBackend
from stagewire.testing.simulation.disk import SimulatedDisk
from stagewire.testing.simulation.world import SimulatedProcess
from stagewire.transport.interface import NodeId

N = TypeVar("N", bound=Node)


@dataclass(eq=False, kw_only=True)
class _Machine(Generic[N]):
    process: SimulatedProcess
    node: N
    site: str
    is_started: bool = False
    is_draining: bool = False
    has_drained: bool = False

    @property
    def host(self) -> str:
        return self.process.host

    @property
    def node_id(self) -> NodeId:
        return self.process.node_id

    async def start(self) -> None:
        role = self.node.membership.local_record.role
        self.process.write_event("node_started", address=self.process.address, role=role)
        await self.node.start()
        self.is_started = True

    def drain(self, *, is_command: bool = False) -> None:
        """Do what SIGTERM or `stagewire drain` does: hand over the node's work in the background, then exit."""
        self.is_draining = True
        self.process.spawn(self._drain_and_exit(is_command))

    async def _drain_and_exit(self, is_command: bool) -> None:
        if is_command:
            await self.node.prepare_drain(lambda reason: None)
        await self.node.drain()
        self.has_drained = True
        self.process.write_event("node_stopped")
        self.process.kill()


@dataclass(eq=False, kw_only=True)
class StageMachine(_Machine[StageNode]):
    stage_index: int | None
    pipeline: int | None
    compute: ComputeConfig  # The instance that the node's device reads. No other node shares it.

    @property
    def backend(self) -> SimulatedBackend:
        assert isinstance(self.node.backend, SimulatedBackend), "the cluster's create_backend was replaced"
        return self.node.backend

    def set_failing(self, is_failing: bool) -> None:
        """While true, every forward pass raises."""
        self.backend.is_failing = is_failing

    def slow_down(self, factor: float) -> Callable[[], None]:
        """Multiply the delays of later passes by `factor`. Return the function that undoes it."""

        def multiply_delays(multiplier: float) -> None:
            for name in ("delay_ms", "prefill_delay_ms", "batch_delay_ms"):
                force_setattr(self.compute, name, getattr(self.compute, name) * multiplier)

        multiply_delays(factor)
        return lambda: multiply_delays(1 / factor)

    def set_hung(self, is_hung: bool) -> None:
        """While true, no forward pass ends. Set directly after `start_stage`, it keeps the load from finishing."""
        self.process.run(setattr, self.node.stage.worker.device, "is_suspended", is_hung)


@dataclass(eq=False, kw_only=True)
class EntryMachine(_Machine[EntryNode]):
    disk: SimulatedDisk

    def lose_power(self) -> None:
        self.process.kill(silent=True)
        self.disk.lose_power()


Machine = StageMachine | EntryMachine

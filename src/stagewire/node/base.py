"""The runtime that stage nodes and entry nodes have in common."""

import abc
from collections.abc import Callable, Sequence
from pathlib import Path

from stagewire import VERSION_TAG, __version__
from stagewire.actor import ActorSystem
from stagewire.actor.supervisor import Supervisor
from stagewire.api.health import build_health_body
from stagewire.config import Config
from stagewire.membership import Membership, MembershipSettings
from stagewire.model.backends import create_backend
from stagewire.model.interface import ModelBackend
from stagewire.node.control import ControlServer
from stagewire.node.join_monitor import JoinMonitor
from stagewire.node.seed_file import SeedFile, get_default_state_directory
from stagewire.registry import Registry
from stagewire.transport.interface import Address, Environment


class Node(abc.ABC):
    def __init__(
        self,
        environment: Environment,
        config: Config,
        role: str,
        seeds: Sequence[Address],
        site: str,
        membership_settings: MembershipSettings | None,
        backend: ModelBackend | None,
    ) -> None:
        self.environment = environment
        self.config = config
        self.incomplete_drain_reason: str | None = None  # Set by `_hand_over_work`. It fails `stagewire drain`.
        self.backend = backend or create_backend(config.model)
        self.previous_backend: ModelBackend | None = None  # That of `previous_model`, on an entry node.
        settings = membership_settings or MembershipSettings()
        tags = {VERSION_TAG: __version__}
        self.membership = Membership(environment, role=role, seeds=seeds, site=site, tags=tags, settings=settings)
        self.system = ActorSystem(self.membership)
        self.supervisor = Supervisor(environment, "node", lambda error: None, self.system.failure)  # It never stops.
        self.registry = Registry(self.membership)
        self.control = ControlServer(self.membership, self.registry, self.prepare_drain)
        self.join_monitor = JoinMonitor(self.membership)

    def remember_seeds(self, directory: Path | None) -> None:
        """Keep the entry nodes' addresses in `directory`, and use those of an earlier run. Call before `start`."""
        seeds, directory = self.membership.discovery.configured_seeds, directory or get_default_state_directory()
        self.join_monitor.use_seed_file(SeedFile(directory, seeds, self.environment.log))

    @abc.abstractmethod
    async def start(self) -> None:
        """Begin to join the cluster. Returns without waiting for any peer."""

    async def prepare_drain(self, report_delay: Callable[[str], None]) -> None:  # noqa: B027
        """Wait, with no time limit, until `drain` would fail no request. Call `report_delay(reason)` meanwhile."""

    async def drain(self) -> None:
        await self.stop_after_handover()
        self.control.report_drain_finished(self.incomplete_drain_reason)

    async def stop_after_handover(self) -> None:
        """Hand over this node's work, leave the cluster and stop every actor."""
        self.control.cancel_drain_preparation()
        try:
            await self._hand_over_work()
        finally:
            await self.stop()

    async def stop(self) -> None:
        """Leave the cluster and stop every actor, without a handover."""
        self.join_monitor.stop()
        try:
            await self.membership.leave()
        finally:
            self.system.stop()

    def check_health(self) -> str | None:
        """Return why this node cannot work, or None."""
        return "draining" if self.control.drain_requested.is_set() else self.join_monitor.check_health()

    def describe_health(self) -> dict[str, str]:
        """Return the body of `GET /health`."""
        body = build_health_body(reason := self.check_health())
        if reason is not None and reason == self.join_monitor.check_health():
            body["detail"] = self.join_monitor.describe_failure()
        return body

    def get_statistics(self) -> dict[str, float]:
        statistics = self.membership.get_statistics() | self.system.get_statistics() | self.registry.get_statistics()
        return statistics | {"is_healthy": float(self.check_health() is None)}

    @abc.abstractmethod
    async def _hand_over_work(self) -> None: ...

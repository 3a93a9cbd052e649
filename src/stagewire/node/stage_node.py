"""Assembles a stage node."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence

from stagewire.config import Config
from stagewire.membership import MembershipSettings
from stagewire.model.interface import ModelBackend
from stagewire.model.weight_sharing import WeightSharer
from stagewire.node.base import Node
from stagewire.pipeline.host import Host, SystemHost
from stagewire.pipeline.names import STAGE_ROLE
from stagewire.pipeline.stage import StageActor
from stagewire.placement.claimant import Claimant
from stagewire.placement.drain import DRAIN_TIMEOUT_S
from stagewire.placement.link_prober import LinkProber
from stagewire.placement.weight_exchange import WeightExchange
from stagewire.transport.interface import Address, Environment


class StageNode(Node):
    def __init__(
        self,
        environment: Environment,
        config: Config,
        *,
        seeds: Sequence[Address],
        site: str = "",
        stage_index: int | None = None,
        pipeline: int | None = None,
        membership_settings: MembershipSettings | None = None,
        backend: ModelBackend | None = None,
        host: Host | None = None,
    ) -> None:
        super().__init__(environment, config, STAGE_ROLE, seeds, site, membership_settings, backend)
        host = host or SystemHost(config.stage.kv_disk_directory)
        self.stage = StageActor(self.system, self.registry, self.backend, config, host)
        sharer = self.backend if isinstance(self.backend, WeightSharer) else None
        self.weight_exchange = WeightExchange(self.system, sharer, self.backend.fingerprint) if sharer else None
        self.claimant = Claimant(
            self.system,
            self.registry,
            self.stage,
            config,
            fingerprint=self.backend.fingerprint,
            stage_index=stage_index,
            pipeline=pipeline,
            get_load_progress=sharer.get_load_progress if sharer else lambda: None,
        )
        self.link_prober = LinkProber(self.system, self.backend.activation_bytes)

    async def start(self) -> None:
        self.membership.start()
        self.claimant.start()

    async def prepare_drain(self, report_delay: Callable[[str], None]) -> None:
        await self.claimant.complete_succession(report_delay)
        self.claimant.begin_drain()
        await self.claimant.wait_until_dispensable(report_delay)

    def check_health(self) -> str | None:
        """Return why this node could serve no name, or None."""
        reason = super().check_health()
        return reason if reason == "draining" else self.claimant.check_health() or reason

    def get_statistics(self) -> dict[str, float]:
        return super().get_statistics() | self.claimant.get_statistics() | self.stage.get_statistics()

    async def _hand_over_work(self) -> None:
        def record_delay(reason: str) -> None:
            self.incomplete_drain_reason = reason

        self.claimant.drain_gate.awaits_stopped_entries = False
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(DRAIN_TIMEOUT_S):
                await self.prepare_drain(record_delay)
                self.incomplete_drain_reason = None
                await self.stage.drain(self.claimant.release_name)
        self.claimant.begin_drain()  # The timeout may have preceded it.
        self.claimant.release_name()

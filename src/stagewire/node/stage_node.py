"""Assembles a stage node."""

from collections.abc import Sequence

from stagewire.config import Config
from stagewire.membership import MembershipSettings
from stagewire.model.interface import ModelBackend
from stagewire.node.base import Node
from stagewire.pipeline.names import STAGE_ROLE
from stagewire.pipeline.stage import StageActor
from stagewire.placement.claimant import Claimant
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
    ) -> None:
        super().__init__(environment, config, STAGE_ROLE, seeds, site, membership_settings, backend)
        self.stage = StageActor(self.system, self.registry, self.backend, config)
        self.claimant = Claimant(
            self.system,
            self.registry,
            self.stage,
            config,
            fingerprint=self.backend.fingerprint,
            stage_index=stage_index,
            pipeline=pipeline,
        )

    async def start(self) -> None:
        self.membership.start()
        self.claimant.start()

    def check_health(self) -> str | None:
        """Return why this node could serve no name, or None."""
        return self.claimant.check_health()

    def get_statistics(self) -> dict[str, float]:
        return super().get_statistics() | self.claimant.get_statistics() | self.stage.get_statistics()

    async def _hand_over_work(self) -> None:
        self.claimant.begin_drain()
        await self.stage.drain()
        self.claimant.release_name()
